#include "sql/definitions/range_names.h"

#include <algorithm>

#include "sql/analysis/resolved_modification.h"
#include "sql/analysis/statement_limits.h"
#include "sql/analysis/tree_equality.h"
#include "sql/analysis/tree_traversal.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

std::string make_unique_name(const std::string& preferred_name,
                             absl::FunctionRef<bool(const std::string&)> is_taken) {
  constexpr std::size_t max_name_size = 63;
  std::string name = preferred_name;
  for (int number = 1; is_taken(name); ++number) {
    const std::string suffix = fmt::format("_{}", number);
    name = std::string(truncate_text(preferred_name, max_name_size - suffix.size())) + suffix;
  }
  return name;
}

// Only the range and index of a column count, because list_source_columns() sets no type.
bool is_same_column(const ResolvedExpression& left, const ResolvedExpression& right) {
  return left.kind == ResolvedKind::column
             ? right.kind == left.kind && left.range == right.range && left.index == right.index
             : are_equivalent(left, right);
}

const std::string* find_name(const std::vector<NamedValue>& columns, const ResolvedPtr& value) {
  const auto column = std::ranges::find_if(
      columns, [&](const NamedValue& other) { return is_same_column(*other.value, *value); });
  return column != columns.end() ? &column->name : nullptr;
}

bool has_name(const std::vector<NamedValue>& columns, const std::string& name) {
  return std::ranges::count(columns, name, &NamedValue::name) > 0;
}

bool is_anonymous_row(const ResolvedExpression& node) {
  return node.kind == ResolvedKind::whole_row && node.relation_oid == 0 &&
         !is_composite_type(node.type);
}

// For each range whose anonymous whole row `root` reads: the indexes of the referenced columns.
std::map<RangeId, std::set<std::uint32_t>> collect_row_columns(const ResolvedQuery& root) {
  struct Collector final : TreeVisitor {
    bool visit_expression(const ResolvedExpression& node, std::size_t /*depth*/) override {
      if (is_anonymous_row(node)) {
        row_ranges.insert(node.range);
      } else if (node.kind == ResolvedKind::column) {
        columns[node.range].insert(node.index);
      }
      return true;
    }
    void visit_query(const ResolvedQuery& query) override { walk_actions(query, *this); }

    std::set<RangeId> row_ranges;
    std::map<RangeId, std::set<std::uint32_t>> columns;
  } collector;
  walk_tree(root, collector);
  std::erase_if(collector.columns,
                [&](const auto& entry) { return !collector.row_ranges.contains(entry.first); });
  return std::move(collector.columns);
}

}  // namespace

RangeNames::RangeNames(const ResolvedQuery& root, const Catalog& catalog)
    : catalog_(catalog), row_columns_(collect_row_columns(root)) {
  walk_expressions(root, [&](const ResolvedExpression& node, std::size_t) {
    if (is_anonymous_row(node)) {
      whole_row_ranges_.insert(node.range);
    }
    return true;
  });
}

void RangeNames::open_level(const ResolvedQuery& query) {
  aliases_.emplace_back();
  if (query.modification != nullptr) {
    name_target(*query.modification);
  }
  for (const FromItem& item : query.from) {
    name_item(item, {});
  }
  if (!query.values.empty()) {
    publish_columns({.columns = {query.get_columns().begin(), query.get_columns().end()}});
  }
}

void RangeNames::close_level() {
  aliases_.pop_back();
}

void RangeNames::hide_join_inputs(const FromItem& join) {
  publish_columns(items_.at(join.range));
}

std::optional<std::string> RangeNames::find_reference(const ResolvedExpression& expression) const {
  const auto format_column = [](const QualifiedColumn& column) {
    return (column.alias.empty() ? "" : quote_identifier(column.alias) + ".") +
           quote_identifier(column.name);
  };
  if (expression.kind == ResolvedKind::column) {
    // A system column with its former type has the name of its predecessor.
    const bool is_named = columns_.contains({expression.range, expression.index});
    return format_column(columns_.at({expression.range, expression.index - (is_named ? 0 : 1)}));
  }
  if (expression.reads_range()) {
    return quote_identifier(items_.at(expression.range).alias) +
           (expression.kind == ResolvedKind::whole_row ? ".*" : ".tableoid");
  }
  for (std::size_t index = merged_columns_.size(); index-- > 0;) {
    if (are_equivalent(*merged_columns_[index].first, expression)) {
      return format_column(merged_columns_[index].second);
    }
  }
  return std::nullopt;
}

bool RangeNames::has_alias(const std::string& alias) const {
  return std::ranges::any_of(aliases_, [&](const std::set<std::string>& level) {
    return alias.empty() ? !level.empty() : level.contains(alias);
  });
}

void RangeNames::name_target(const Modification& modification) {
  const auto name_row = [&](RangeId range, const std::string& alias) {
    publish_columns(
        items_[range] = {alias,
                         list_source_columns({range, RelationSource{modification.target->oid}})});
  };
  if (modification.conflict) {
    name_row(modification.excluded_range, *aliases_.back().insert("excluded").first);
  }
  const std::string alias = reserve_alias(modification.alias);
  name_row(modification.old_range, alias);
  name_row(modification.new_range, alias);
}

std::string RangeNames::reserve_alias(const std::string& preferred_name) {
  std::string alias =
      make_unique_name(preferred_name, [&](const std::string& name) { return has_alias(name); });
  aliases_.back().insert(alias);
  return alias;
}

std::vector<NamedValue> RangeNames::name_item(const FromItem& item,
                                              const std::vector<NamedValue>& required_names) {
  check_stack_space();
  ItemNames& names = items_[item.range] = {};
  const auto* join = item.find_source<JoinSource>();
  if (join != nullptr && item.alias.empty()) {
    return name_join_inputs(*join, required_names, names);
  }
  names.columns = join != nullptr ? name_join_inputs(*join, {}, names) : list_source_columns(item);
  if (item.find_source<FunctionSource>() != nullptr && row_columns_.contains(item.range)) {
    names.omits_columns = std::erase_if(names.columns, [&](const NamedValue& column) {
                            return !row_columns_.at(item.range).contains(column.value->index);
                          }) > 0;
  }
  names.alias = reserve_alias(
      item.alias.empty() ? catalog_.get_relation(item.find_source<RelationSource>()->oid).name
                         : item.alias);
  name_columns(item, required_names, names);
  if (join == nullptr) {
    publish_columns(names);
  }
  return names.columns;
}

std::vector<NamedValue> RangeNames::list_source_columns(const FromItem& item) const {
  std::vector<NamedValue> columns;
  if (const auto* source = item.find_source<RelationSource>()) {
    for (std::size_t index = 0; const Column& column : catalog_.get_relation(source->oid).columns) {
      if (column.is_visible()) {
        columns.push_back({column.name, make_resolved_column(item.range, index, {})});
      }
      ++index;
    }
  }
  for (const std::string& name : item.column_names) {
    columns.push_back({name, make_resolved_column(item.range, columns.size(), {})});
  }
  return columns;
}

std::vector<NamedValue> RangeNames::name_join_inputs(const JoinSource& join,
                                                     std::vector<NamedValue> required_names,
                                                     ItemNames& names) {
  std::vector<NamedValue> columns;
  std::vector<NamedValue> merged_inputs;
  for (const MergedColumn& merged : join.merged_columns) {
    const std::string* required_name = find_name(required_names, merged.value);
    const std::string& name = names.using_names.emplace_back(
        required_name != nullptr ? *required_name
                                 : make_unique_name(merged.name, [&](const std::string& candidate) {
                                     return has_name(required_names, candidate) ||
                                            has_name(columns, candidate);
                                   }));
    columns.push_back({name, merged.value});
    merged_inputs.insert(merged_inputs.end(), {{name, merged.left}, {name, merged.right}});
  }
  required_names.insert(required_names.end(), merged_inputs.begin(), merged_inputs.end());
  for (const FromItem& input : join.inputs) {
    std::ranges::copy_if(name_item(input, required_names), std::back_inserter(columns),
                         [&](const NamedValue& column) {
                           return find_name(merged_inputs, column.value) == nullptr;
                         });
  }
  if (!join.using_alias.empty()) {
    items_[join.using_range].alias = reserve_alias(join.using_alias);
  }
  return columns;
}

void RangeNames::name_columns(const FromItem& item, const std::vector<NamedValue>& required_names,
                              ItemNames& names) const {
  // The names in a whole row are part of its value.
  const bool keeps_duplicates = whole_row_ranges_.contains(item.range);
  std::set<std::string> used_names;
  const auto is_taken = [&](const std::string& name) {
    return has_name(required_names, name) || (!keeps_duplicates && used_names.contains(name));
  };
  for (NamedValue& column : names.columns) {
    const std::string* required_name = find_name(required_names, column.value);
    const std::string* alias = find_name(item.renamed_columns, column.value);
    const std::string name =
        required_name != nullptr
            ? *required_name
            : make_unique_name(alias != nullptr ? *alias : column.name, is_taken);
    names.has_renamed_column |= name != column.name;
    used_names.insert(name);
    column.name = name;
  }
}

void RangeNames::publish_columns(const ItemNames& names) {
  for (const NamedValue& column : names.columns) {
    if (column.value->kind == ResolvedKind::column) {
      columns_[{column.value->range, column.value->index}] = {names.alias, column.name};
    } else {
      merged_columns_.emplace_back(column.value, QualifiedColumn{names.alias, column.name});
    }
  }
}

}  // namespace quorate::sql

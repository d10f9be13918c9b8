#include "sql/analysis/grouping.h"

#include <algorithm>

#include "sql/analysis/statement_limits.h"
#include "sql/analysis/tree_traversal.h"
#include "sql/types/row_locator.h"

namespace quorate::sql {
namespace {

void check_grouping_set_count(std::size_t set_count) {
  if (set_count > max_grouping_set_count) {
    throw_sql_error(SqlState::statement_too_complex, "too many grouping sets present (maximum {})",
                    max_grouping_set_count);
  }
}

// Every union of a set of `left` with a set of `right`.
GroupingSets multiply_sets(const GroupingSets& left, const GroupingSets& right) {
  check_grouping_set_count(left.size() * right.size());
  GroupingSets product;
  for (const std::vector<std::size_t>& first : left) {
    for (const std::vector<std::size_t>& second : right) {
      std::ranges::set_union(first, second, std::back_inserter(product.emplace_back()));
    }
  }
  return product;
}

}  // namespace

Grouping::Grouping(const ResolvedQuery& query, const Catalog& catalog) : query_(query) {
  relations_.emplace(query.result_range, nullptr);
  for (const FromItem& root : query.from) {
    visit_from_items(root, [&](const FromItem& item) {
      if (const auto* source = item.find_source<RelationSource>()) {
        relations_.emplace(item.range, &catalog.get_relation(source->oid));
      } else {
        relations_.emplace(item.range, nullptr);
      }
    });
  }
  std::set<std::vector<std::size_t>> seen_sets;
  for (std::vector<std::size_t>& set :
       expand_element({.kind = GroupingElement::Kind::list, .elements = query.group_by})) {
    if (!query.is_group_distinct || seen_sets.insert(set).second) {
      sets_.push_back(std::move(set));
    }
  }
}

GroupingSets Grouping::expand_element(const GroupingElement& element) {
  using Kind = GroupingElement::Kind;
  if (element.kind == Kind::key) {
    const auto position = static_cast<std::size_t>(
        std::ranges::find(target_indexes_, element.target_index) - target_indexes_.begin());
    if (position == target_indexes_.size()) {
      target_indexes_.push_back(element.target_index);
    }
    return {{position}};
  }
  GroupingSets sets(element.kind == Kind::sets ? 0 : 1);
  for (const GroupingElement& part : element.elements) {
    GroupingSets part_sets = expand_element(part);
    if (element.kind == Kind::rollup) {
      sets.insert(sets.begin(), multiply_sets({sets[0]}, part_sets)[0]);
    } else if (element.kind == Kind::sets) {
      sets.insert(sets.end(), part_sets.begin(), part_sets.end());
    } else {
      part_sets.resize(part_sets.size() + (element.kind == Kind::cube ? 1 : 0));
      sets = multiply_sets(sets, part_sets);
    }
    check_grouping_set_count(sets.size());
  }
  return sets;
}

bool Grouping::is_in_every_set(std::size_t position) const {
  return std::ranges::all_of(sets_, [&](const std::vector<std::size_t>& set) {
    return std::ranges::binary_search(set, position);
  });
}

std::optional<std::size_t> Grouping::find_key(const ResolvedExpression& expression,
                                              Equivalence equivalence) const {
  std::optional<std::size_t> result;
  for (std::size_t position = 0; position < target_indexes_.size(); ++position) {
    if ((!result || target_indexes_[position] < target_indexes_[*result]) &&
        are_equivalent(get_key(position), expression, equivalence)) {
      result = position;
    }
  }
  return result;
}

bool Grouping::is_common_key(RangeId range, const Relation& table, ColumnIndex column) const {
  const std::optional<std::size_t> position = find_key(
      *make_resolved_column(range, column, table.columns[column].type), Equivalence::exact);
  return position && is_in_every_set(*position);
}

Oid Grouping::find_determining_index(RangeId range) const {
  const Relation* table = relations_.at(range);
  const Constraint* primary_key = table != nullptr ? table->find_primary_key() : nullptr;
  return primary_key != nullptr && !table->has_pending_primary_key() &&
                 std::ranges::all_of(
                     primary_key->columns,
                     [&](ColumnIndex column) { return is_common_key(range, *table, column); })
             ? primary_key->index_oid
             : 0;
}

void Grouping::visit_ungrouped_reads(
    const ResolvedExpression& expression, absl::FunctionRef<bool(const ResolvedExpression&)> is_key,
    absl::FunctionRef<void(const ResolvedExpression&)> visitor) const {
  walk_expressions(expression, [&](const ResolvedExpression& node, std::size_t depth) {
    // A subquery can read only those keys that are plain columns.
    if ((node.is_aggregate() && node.index >= depth) ||
        ((depth == 0 || node.kind == ResolvedKind::column) && is_key(node))) {
      return false;
    }
    const auto relation = node.reads_range() ? relations_.find(node.range) : relations_.end();
    if (relation == relations_.end()) {
      return true;
    }
    if (node.kind == ResolvedKind::column) {
      visitor(node);
    } else if (node.kind == ResolvedKind::table_oid && node.type.is(types::tid)) {
      throw_sql_error(SqlState::grouping_error,
                      "column \"{}.ctid\" must appear in the GROUP BY clause or be used in an "
                      "aggregate function",
                      relation->second->name);
    } else if (node.relation_oid != 0) {
      for (std::size_t index = 0; const Column& column : relation->second->columns) {
        const ResolvedPtr field = make_resolved_column(node.range, index++, column.type);
        if (column.is_visible() && !is_key(*field)) {
          visitor(*field);
        }
      }
    }
    return true;
  });
}

}  // namespace quorate::sql

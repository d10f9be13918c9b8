#include "sql/analysis/grouping_check.h"

#include <algorithm>

#include "sql/analysis/grouping.h"
#include "sql/analysis/tree_traversal.h"

namespace quorate::sql {
namespace {

void visit_grouped_values(ResolvedQuery& query, absl::FunctionRef<void(ResolvedPtr&)> visitor) {
  std::ranges::for_each(query.targets, visitor, &NamedValue::value);
  for (WindowDefinition& window : query.windows) {
    std::ranges::for_each(window.partition_keys, visitor);
    std::ranges::for_each(window.order_keys, visitor, &ResolvedSortKey::value);
  }
  if (query.having != nullptr) {
    visitor(query.having);
  }
}

ResolvedList list_grouped_values(ResolvedQuery& query) {
  ResolvedList values;
  visit_grouped_values(query, [&](const ResolvedPtr& value) { values.push_back(value); });
  return values;
}

// The arguments of GROUPING() that are not keys.
ResolvedList list_unmatched_arguments(const ResolvedExpression& value, const Grouping& grouping) {
  ResolvedList arguments;
  walk_expressions(value, [&](const ResolvedExpression& node, std::size_t depth) {
    if (node.kind == ResolvedKind::grouping_call && node.index == depth) {
      std::ranges::copy_if(node.arguments, std::back_inserter(arguments),
                           [&](const ResolvedPtr& argument) {
                             return !grouping.find_key(*argument, Equivalence::exact);
                           });
    }
    return true;
  });
  return arguments;
}

void visit_reads_outside_keys(const ResolvedExpression& value, const Grouping& grouping,
                              absl::FunctionRef<void(const ResolvedExpression&)> visitor) {
  const auto is_key = [&](const ResolvedExpression& node) {
    return grouping.find_key(node, Equivalence::exact).has_value();
  };
  grouping.visit_ungrouped_reads(value, is_key, visitor);
}

bool is_determined(const ResolvedExpression& value, const Grouping& grouping) {
  bool result = true;
  visit_reads_outside_keys(value, grouping, [&](const ResolvedExpression& column) {
    result &= grouping.find_determining_index(column.range) != 0;
  });
  return result;
}

std::string describe_column(const ResolvedExpression& column, const ResolvedQuery& query,
                            const Catalog& catalog) {
  std::string name = column.range == query.result_range ? query.targets[column.index].name : "";
  const auto describe_in_item = [&](const FromItem& item) {
    if (item.range != column.range) {
      return;
    }
    if (const auto* source = item.find_source<RelationSource>()) {
      const Relation& relation = catalog.get_relation(source->oid);
      name = fmt::format("{}.{}", item.alias.empty() ? relation.name : item.alias,
                         relation.columns[column.index].name);
    } else {
      name = fmt::format("{}.{}", item.alias, item.column_names[column.index]);
    }
  };
  for (const FromItem& item : query.from) {
    visit_from_items(item, describe_in_item);
  }
  return name;
}

// In `SELECT a x, a y ... GROUP BY x, ROLLUP (y)`, the column that PostgreSQL 15 sets to NULL
// depends on its plan.
bool has_ambiguous_keys(const Grouping& grouping) {
  for (std::size_t position = 0; position < grouping.get_target_indexes().size(); ++position) {
    const std::size_t first = *grouping.find_key(grouping.get_key(position), Equivalence::exact);
    const auto has_only_one = [&](const std::vector<std::size_t>& set) {
      return std::ranges::binary_search(set, first) != std::ranges::binary_search(set, position);
    };
    if (first != position && std::ranges::any_of(grouping.get_sets(), has_only_one)) {
      return true;
    }
  }
  return false;
}

// Returns an expression that has the value of a key and that `value` needs as a key, or null.
ResolvedPtr find_implied_key(const ResolvedExpression& value, const Grouping& grouping) {
  const auto is_implied = [&](const ResolvedExpression& node) {
    return grouping.find_key(node, Equivalence::same_value) &&
           !grouping.find_key(node, Equivalence::exact);
  };
  for (const ResolvedPtr& argument : list_unmatched_arguments(value, grouping)) {
    if (is_implied(*argument)) {
      return argument;
    }
  }
  if (is_determined(value, grouping)) {
    return nullptr;
  }
  const ResolvedExpression* key = nullptr;
  walk_expressions(value, [&](const ResolvedExpression& node, std::size_t depth) {
    if (key == nullptr && (depth == 0 || node.kind == ResolvedKind::column) && is_implied(node) &&
        !is_determined(node, grouping)) {
      key = &node;
    }
    return key == nullptr && (depth > 0 || !is_determined(node, grouping));
  });
  // Otherwise a cast may hide a column of a primary key.
  for (std::size_t position = 0; position < grouping.get_target_indexes().size(); ++position) {
    const ResolvedExpression& operand = skip_identity_casts(grouping.get_key(position));
    if (key == nullptr && grouping.is_in_every_set(position) &&
        operand.kind == ResolvedKind::column && is_implied(operand)) {
      key = &operand;
    }
  }
  return key != nullptr ? std::make_shared<const ResolvedExpression>(*key) : nullptr;
}

// Writes the conversions of domains to the operand types of calls as nodes, where those are keys.
ResolvedPtr convert_domain_operands(const ResolvedPtr& value, const Grouping& grouping) {
  if (is_determined(*value, grouping)) {
    return value;
  }
  ResolvedExpression node = *value;
  for (std::size_t index = 0; index < node.arguments.size(); ++index) {
    ResolvedPtr& operand = node.arguments[index];
    if (node.call != nullptr && index < node.call->function.argument_types.size() &&
        node.call->function.argument_types[index].domain_oid == 0 &&
        is_domain_type(operand->type)) {
      ResolvedPtr cast = make_resolved({.kind = ResolvedKind::cast,
                                        .notation = Notation::implicit,
                                        .type = operand->type.drop_typmod(),
                                        .arguments = {operand}});
      if (grouping.find_key(*cast, Equivalence::exact)) {
        operand = std::move(cast);
      }
    }
    operand = convert_domain_operands(operand, grouping);
  }
  return make_resolved(std::move(node));
}

void add_key_beside(std::vector<GroupingElement>& elements, std::size_t target_index,
                    const GroupingElement& new_key, bool is_list) {
  using Kind = GroupingElement::Kind;
  bool has_key = false;
  for (GroupingElement& element : elements) {
    if (element.kind != Kind::key) {
      add_key_beside(element.elements, target_index, new_key, element.kind == Kind::list);
    } else if (element.target_index == target_index && is_list) {
      has_key = true;
    } else if (element.target_index == target_index) {
      element = {.kind = Kind::list, .elements = {element, new_key}};
    }
  }
  if (has_key) {
    elements.push_back(new_key);
  }
}

}  // namespace

void check_grouped_query(ResolvedQuery& query, const Catalog& catalog) {
  const Grouping grouping(query, catalog);
  if (grouping.get_sets().size() > 1 && has_ambiguous_keys(grouping)) {
    throw_unsupported("a grouping set with only one of two equal output columns");
  }
  visit_grouped_values(
      query, [&](ResolvedPtr& value) { value = convert_domain_operands(value, grouping); });
  std::set<Oid> index_oids;
  for (const ResolvedPtr& value : list_grouped_values(query)) {
    if (!list_unmatched_arguments(*value, grouping).empty()) {
      throw SqlError(
          SqlState::grouping_error,
          "arguments to GROUPING must be grouping expressions of the associated query level");
    }
    visit_reads_outside_keys(*value, grouping, [&](const ResolvedExpression& column) {
      const Oid index_oid = grouping.find_determining_index(column.range);
      if (index_oid == 0) {
        throw_ungrouped_column(describe_column(column, query, catalog));
      }
      index_oids.insert(index_oid);
    });
  }
  query.grouping_index_oids.assign(index_oids.begin(), index_oids.end());
}

void add_implied_keys(ResolvedQuery& query, const Catalog& catalog) {
  for (const ResolvedPtr& value : list_grouped_values(query)) {
    while (true) {
      const Grouping grouping(query, catalog);
      const ResolvedPtr key = find_implied_key(*value, grouping);
      if (key == nullptr) {
        break;
      }
      const auto target = std::ranges::find_if(query.targets, [&](const NamedValue& candidate) {
        return are_equivalent(*candidate.value, *key);
      });
      add_key_beside(
          query.group_by,
          grouping.get_target_indexes()[*grouping.find_key(*key, Equivalence::same_value)],
          {.target_index = static_cast<std::size_t>(target - query.targets.begin())},
          /*is_list=*/true);
      if (target == query.targets.end()) {
        query.targets.push_back({.value = key});
      }
    }
  }
}

void throw_ungrouped_column(std::string_view qualified_name) {
  throw_sql_error(
      SqlState::grouping_error,
      "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function",
      qualified_name);
}

}  // namespace quorate::sql

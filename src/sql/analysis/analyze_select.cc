#include <algorithm>
#include <array>
#include <numeric>

#include "sql/analysis/grouping_check.h"
#include "sql/analysis/query_analyzer.h"
#include "sql/analysis/statement_limits.h"
#include "sql/analysis/tree_traversal.h"

namespace quorate::sql {
namespace {

constexpr Clause make_output_clause(std::string_view name) {
  return {name, /*allows_aggregates=*/true, /*allows_windows=*/true, /*allows_set_functions=*/true};
}

// Whether ORDER BY has the keys that DISTINCT requires.
bool is_order_compatible(const ResolvedQuery& query) {
  const auto first_other = std::ranges::find_if(query.order_by, [&](const TargetOrder& order) {
    return std::ranges::count(query.distinct_indexes, order.target_index) == 0;
  });
  const auto is_leading_key = [&](std::size_t index) {
    return query.distinctness == Distinctness::distinct_on &&
           std::ranges::count(query.order_by.begin(), first_other, index,
                              &TargetOrder::target_index) > 0;
  };
  return first_other == query.order_by.end() ||
         std::ranges::all_of(query.distinct_indexes, is_leading_key);
}

// Makes DISTINCT and ORDER BY use the same one of several targets that have the same value.
void unify_distinct_keys(ResolvedQuery& query) {
  const auto select_equal_key = [&](std::size_t& index) {
    const auto key = std::ranges::find_if(query.distinct_indexes, [&](std::size_t key_index) {
      return are_equivalent(*query.targets[key_index].value, *query.targets[index].value,
                            Equivalence::same_value);
    });
    index = key != query.distinct_indexes.end() ? *key : index;
  };
  if (query.distinctness == Distinctness::distinct_on) {
    std::ranges::for_each(query.distinct_indexes, select_equal_key);
  }
  for (TargetOrder& order : query.order_by) {
    if (std::ranges::count(query.distinct_indexes, order.target_index) == 0) {
      select_equal_key(order.target_index);
    }
  }
}

GroupingElement::Kind get_grouping_kind(const PgQuery__GroupingSet& set) {
  constexpr std::size_t max_cube_element_count = 12;
  switch (set.kind) {
    case PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_ROLLUP:
      return GroupingElement::Kind::rollup;
    case PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_CUBE:
      if (set.n_content > max_cube_element_count) {
        throw_sql_error(SqlState::too_many_columns, "CUBE is limited to {} elements",
                        max_cube_element_count);
      }
      return GroupingElement::Kind::cube;
    case PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_SETS:
      return GroupingElement::Kind::sets;
    default:
      return GroupingElement::Kind::list;
  }
}

}  // namespace

AnalyzedStatement QueryAnalyzer::analyze_root(const Node& statement) {
  if (statement.node_case == PG_QUERY__NODE__NODE_CALL_STMT) {
    return analyze_call_statement(*statement.call_stmt->funccall);
  }
  return coercer_.finish_statement(analyze_any_statement(statement));
}

QueryPtr QueryAnalyzer::analyze_any_statement(const Node& statement) {
  if (statement.node_case == PG_QUERY__NODE__NODE_SELECT_STMT) {
    return analyze_select(*statement.select_stmt);
  }
  return analyze_modification(statement);
}

QueryPtr QueryAnalyzer::analyze_subquery_body(const Node& select) {
  const ScopedAssignment depth(subquery_depth_, subquery_depth_ + 1);
  return analyze_select(*select.select_stmt);
}

QueryAnalyzer::MutableQuery QueryAnalyzer::analyze_select(const PgQuery__SelectStmt& select,
                                                          UnknownTypes unknown_types) {
  check_stack_space();
  if (select.into_clause != nullptr && names_.has_scope()) {
    throw SqlError(SqlState::syntax_error, "SELECT ... INTO is not allowed here");
  }
  const NestedScope scope(names_);
  ResolvedQuery& query = *scope->query;
  scope->window_definitions = QUORATE_NODES(select, window_clause);
  analyze_with_clause(select.with_clause);
  if (select.op != PG_QUERY__SET_OPERATION__SETOP_NONE) {
    const MutableQuery left = analyze_select(*select.larg, UnknownTypes::keep);
    combine_queries(select, left, analyze_select(*select.rarg, UnknownTypes::keep));
  } else if (select.n_values_lists > 0) {
    analyze_values(QUORATE_NODES(select, values_lists));
  } else {
    analyze_from_clause(QUORATE_NODES(select, from_clause));
    analyze_targets(QUORATE_NODES(select, target_list), make_output_clause("SELECT"));
    query.where = analyze_condition(select.where_clause, {.name = "WHERE"});
  }
  query.having =
      analyze_condition(select.having_clause, {.name = "HAVING", .allows_aggregates = true});
  analyze_order_by(select);
  for (const Node* item : QUORATE_NODES(select, group_clause)) {
    append_grouping_element(query.group_by, *item, /*is_in_list=*/true);
  }
  query.is_group_distinct = select.group_distinct != 0;
  analyze_distinct_clause(QUORATE_NODES(select, distinct_clause));
  if (select.op != PG_QUERY__SET_OPERATION__SETOP_NONE) {
    // Only ORDER BY sees the output columns.
    scope->entries.clear();
  }
  query.offset = analyze_row_count(select.limit_offset, "OFFSET");
  query.limit = analyze_row_count(select.limit_count, "LIMIT");
  query.includes_ties = select.limit_option == PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_WITH_TIES;
  if (query.includes_ties && select.limit_count->node_case == PG_QUERY__NODE__NODE_A_CONST &&
      select.limit_count->a_const->isnull != 0) {
    throw SqlError(SqlState::invalid_row_count_in_limit_clause,
                   "the row count of FETCH FIRST ... WITH TIES must not be NULL");
  }
  analyze_named_windows();
  for (NamedValue& target : query.targets) {
    if (unknown_types == UnknownTypes::resolve || target.value->kind > ResolvedKind::parameter) {
      target.value = coercer_.resolve_unknown_type(target.value);
    }
  }

  if (scope->has_recursive_reference && query.has_aggregates) {
    throw SqlError(SqlState::invalid_recursion,
                   "aggregate functions are not allowed in a recursive query's recursive term");
  }
  if (query.is_grouped()) {
    if (options_.stored_text_rules != nullptr) {
      add_implied_keys(query, *context_.catalog);
    }
    check_grouped_query(query, *context_.catalog);
  }
  analyze_locking_clauses(QUORATE_NODES(select, locking_clause));
  return scope->query;
}

ResolvedList QueryAnalyzer::analyze_row_values(NodeList nodes, bool allows_default) {
  ResolvedList values;
  values.reserve(nodes.size());
  for (const Node* node : nodes) {
    if (node->node_case == PG_QUERY__NODE__NODE_COLUMN_REF ||
        node->node_case == PG_QUERY__NODE__NODE_A_INDIRECTION) {
      std::vector<NamedValue> fields;
      append_expanded_columns(fields, *node);
      std::ranges::transform(fields, std::back_inserter(values), &NamedValue::value);
    } else if (allows_default && node->node_case == PG_QUERY__NODE__NODE_SET_TO_DEFAULT) {
      values.emplace_back();
    } else {
      values.push_back(analyze_expression(*node));
    }
  }
  return values;
}

void QueryAnalyzer::analyze_values(NodeList row_nodes) {
  const ScopedAssignment clause(get_scope().clause, {.name = "VALUES"});
  std::vector<ResolvedList>& rows = get_query().values;
  for (const Node* node : row_nodes) {
    rows.push_back(analyze_row_values(get_list_items(*node), /*allows_default=*/false));
    if (rows.back().size() != rows[0].size()) {
      throw SqlError(SqlState::syntax_error, "VALUES lists must all be the same length");
    }
  }
  std::vector<RecordField> columns;
  ResolvedList column(rows.size());
  for (std::size_t index = 0; index < rows[0].size(); ++index) {
    const auto swap_column = [&] {
      for (std::size_t row_index = 0; row_index < rows.size(); ++row_index) {
        column[row_index].swap(rows[row_index][index]);
      }
    };
    swap_column();
    columns.push_back(
        {fmt::format("column{}", index + 1), coercer_.coerce_to_common_type(column, "VALUES")});
    swap_column();
  }
  define_result_columns(columns);
}

void QueryAnalyzer::define_result_columns(const std::vector<RecordField>& columns) {
  ResolvedQuery& query = get_query();
  query.result_range = names_.allocate_range();
  RangeEntry& entry = get_scope().entries.emplace_back(RangeEntry{.range = query.result_range});
  for (const RecordField& column : columns) {
    entry.add_column(column.name, column.type);
    query.targets.push_back(entry.columns.back().make_named_reference());
  }
  query.column_count = columns.size();
}

void QueryAnalyzer::analyze_targets(NodeList targets, Clause clause) {
  const ScopedAssignment current_clause(get_scope().clause, clause);
  std::vector<NamedValue>& columns = get_query().targets;
  columns.reserve(targets.size());
  for (const Node* node : targets) {
    const std::size_t previous_count = columns.size();
    append_expanded_columns(columns, *node->res_target->val, StarPosition::select_list);
    if (*node->res_target->name != '\0' && columns.size() == previous_count + 1) {
      columns.back().name = node->res_target->name;
    }
    if (columns.size() > max_result_column_count) {
      throw_sql_error(SqlState::too_many_columns, "target lists can have at most {} entries",
                      max_result_column_count);
    }
  }
  get_query().column_count = columns.size();
}

std::optional<std::size_t> QueryAnalyzer::find_result_column(const Node& node,
                                                             Clause clause) const {
  const std::span<const NamedValue> columns = get_query().get_columns();
  if (node.node_case == PG_QUERY__NODE__NODE_A_CONST) {
    if (node.a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL) {
      throw_sql_error(SqlState::syntax_error, "non-integer constant in {}", clause.name);
    }
    const int position = node.a_const->ival->ival;
    if (position < 1 || static_cast<std::size_t>(position) > columns.size()) {
      throw_sql_error(SqlState::invalid_column_reference, "{} position {} is not in select list",
                      clause.name, position);
    }
    return position - 1;
  }
  if (node.node_case != PG_QUERY__NODE__NODE_COLUMN_REF || node.column_ref->n_fields != 1) {
    return std::nullopt;
  }
  const std::string_view name = get_string(*node.column_ref->fields[0]);
  // GROUP BY prefers an input column; the other clauses prefer an output column.
  if (!clause.allows_aggregates && get_scope().find_column(name) != nullptr) {
    return std::nullopt;
  }
  std::optional<std::size_t> result;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    if (columns[index].name != name) {
      continue;
    }
    if (result &&
        !are_equivalent(*columns[*result].value, *columns[index].value, get_clause_equivalence())) {
      throw_sql_error(SqlState::ambiguous_column, "{} \"{}\" is ambiguous", clause.name, name);
    }
    result = result.value_or(index);
  }
  return result;
}

std::size_t QueryAnalyzer::resolve_target(const Node& node, Clause clause) {
  std::vector<NamedValue>& targets = get_query().targets;
  std::optional<std::size_t> index;
  try {
    index = find_result_column(node, clause);
  } catch (SqlError& error) {
    coercer_.set_error_position(error, get_node_location(node));
    throw;
  }
  if (!index) {
    ResolvedPtr value = coercer_.resolve_unknown_type(analyze_in_clause(node, clause));
    const auto match = std::ranges::find_if(
        targets, [&](const NamedValue& target) { return are_equivalent(*target.value, *value); });
    index = match - targets.begin();
    if (match == targets.end()) {
      targets.push_back({.value = std::move(value)});
    }
  }
  targets[*index].value = coercer_.resolve_unknown_type(targets[*index].value);
  return *index;
}

void QueryAnalyzer::analyze_order_by(const PgQuery__SelectStmt& select) {
  ResolvedQuery& query = get_query();
  for (const Node* node : QUORATE_NODES(select, sort_clause)) {
    const std::size_t index = resolve_target(*node->sort_by->node, make_output_clause("ORDER BY"));
    query.order_by.push_back(
        {index, analyze_key_order(*node->sort_by, query.targets[index].value->type)});
    if (query.set_operation && index >= query.column_count) {
      throw SqlError(SqlState::feature_not_supported,
                     "invalid UNION/INTERSECT/EXCEPT ORDER BY clause")
          .with_detail("Only result column names can be used, not expressions or functions.");
    }
  }
}

void QueryAnalyzer::append_grouping_element(std::vector<GroupingElement>& elements,
                                            const Node& item, bool is_in_list) {
  if (item.node_case == PG_QUERY__NODE__NODE_GROUPING_SET) {
    GroupingElement set{.kind = get_grouping_kind(*item.grouping_set)};
    for (const Node* part : QUORATE_NODES(*item.grouping_set, content)) {
      append_grouping_element(set.elements, *part, /*is_in_list=*/false);
    }
    elements.push_back(std::move(set));
    return;
  }
  if (item.node_case == PG_QUERY__NODE__NODE_ROW_EXPR &&
      item.row_expr->row_format == PG_QUERY__COERCION_FORM__COERCE_IMPLICIT_CAST) {
    std::vector<GroupingElement>& list =
        is_in_list ? elements
                   : elements.emplace_back(GroupingElement{GroupingElement::Kind::list}).elements;
    for (const Node* part : QUORATE_NODES(*item.row_expr, args)) {
      append_grouping_element(list, *part, /*is_in_list=*/true);
    }
    return;
  }
  const std::size_t index =
      resolve_target(item, {.name = "GROUP BY", .allows_set_functions = true});
  const ResolvedExpression& key = *get_query().targets[index].value;
  if (contains_aggregate(key)) {
    throw SqlError(SqlState::grouping_error, "aggregate functions are not allowed in GROUP BY");
  }
  if (contains_kind(key, ResolvedKind::window_call)) {
    throw SqlError(SqlState::windowing_error, "window functions are not allowed in GROUP BY");
  }
  coercer_.require_comparable_type(key.type, "equality");
  elements.push_back({.target_index = index});
}

void QueryAnalyzer::analyze_distinct_clause(NodeList nodes) {
  if (nodes.empty()) {
    return;
  }
  ResolvedQuery& query = get_query();
  const bool is_distinct_on = is_present(nodes[0]);
  query.distinctness = is_distinct_on ? Distinctness::distinct_on : Distinctness::distinct;
  if (is_distinct_on) {
    for (const Node* node : nodes) {
      query.distinct_indexes.push_back(resolve_target(*node, make_output_clause("DISTINCT ON")));
    }
  } else {
    query.distinct_indexes.resize(query.column_count);
    std::iota(query.distinct_indexes.begin(), query.distinct_indexes.end(), 0);
  }
  if (options_.stored_text_rules != nullptr && !is_order_compatible(query)) {
    unify_distinct_keys(query);
  }
  if (!is_order_compatible(query)) {
    throw SqlError(SqlState::invalid_column_reference,
                   is_distinct_on
                       ? "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"
                       : "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
  }
  for (const std::size_t index : query.distinct_indexes) {
    ResolvedPtr& key = query.targets[index].value;
    key = coercer_.resolve_unknown_type(key);
    coercer_.require_comparable_type(key->type, "equality");
  }
}

void QueryAnalyzer::analyze_locking_clauses(NodeList clauses) {
  constexpr std::array modes = {LockMode::row_share, LockMode::share, LockMode::share_row_exclusive,
                                LockMode::exclusive};
  for (const Node* node : clauses) {
    require_lockable_query(get_query());
    const PgQuery__LockingClause& syntax = *node->locking_clause;
    LockingClause& clause = get_query().locking_clauses.emplace_back();
    clause.lock = {modes.at(syntax.strength - PG_QUERY__LOCK_CLAUSE_STRENGTH__LCS_FORKEYSHARE),
                   static_cast<LockWaitPolicy>(syntax.wait_policy -
                                               PG_QUERY__LOCK_WAIT_POLICY__LockWaitBlock)};
    for (const Node* relation : QUORATE_NODES(syntax, locked_rels)) {
      const RangeEntry* entry = get_scope().find_entry(relation->range_var->relname);
      if (entry == nullptr) {
        throw_sql_error(SqlState::undefined_table,
                        "relation \"{}\" in FOR UPDATE clause not found in FROM clause",
                        relation->range_var->relname);
      }
      if (entry->relation == nullptr && !entry->is_subquery) {
        throw SqlError(SqlState::feature_not_supported,
                       "FOR UPDATE cannot be applied to a join, a function or a WITH query");
      }
      clause.ranges.push_back(entry->range);
    }
  }
}

}  // namespace quorate::sql

#include <algorithm>

#include "sql/planner/binder.h"

namespace quorate::sql {
namespace {

constexpr Clause make_output_clause(std::string_view name) {
  return {name, /*allows_aggregates=*/true, /*allows_windows=*/true, /*allows_set_functions=*/true};
}

bool is_set_operation(const PgQuery__SelectStmt& select) {
  return select.op != PG_QUERY__SET_OPERATION__SETOP_NONE;
}

bool have_same_value(const ScopeColumn& left, const ScopeColumn& right) {
  return are_expressions_equal(*normalize_casts(left.expression),
                               *normalize_casts(right.expression));
}

}  // namespace

BoundQuery Binder::bind_query(const PgQuery__SelectStmt& select, QueryOptions options) {
  check_stack_space();
  if (select.into_clause != nullptr && scope_ != nullptr) {
    throw SqlError(SqlState::syntax_error, "SELECT ... INTO is not allowed here");
  }
  const NestedScope nested_scope(*this, scope_);
  Scope& scope = *scope_;
  scope.locking_clauses = QUORATE_NODES(select, locking_clause);
  scope.inherited_lock = options.inherited_lock;
  scope.rescans_input = options.is_rescanned &&
                        (select.n_from_clause == 1 ||
                         std::ranges::count(QUORATE_NODES(select, from_clause),
                                            PG_QUERY__NODE__NODE_JOIN_EXPR, &Node::node_case) == 0);
  scope.window_definitions = QUORATE_NODES(select, window_clause);
  bind_with_clause(select.with_clause);

  PlanNodePtr root;
  TargetList targets;
  if (is_set_operation(select) || select.n_values_lists > 0) {
    BoundQuery query = is_set_operation(select) ? bind_set_operation(select)
                                                : bind_values(QUORATE_NODES(select, values_lists));
    root = query.root;
    scope.input_slots = root->produced_slots;
    scope.entries.push_back({.columns = query.columns});
    targets.columns = std::move(query.columns);
  } else {
    root = bind_from_clause(QUORATE_NODES(select, from_clause));
    scope.shares_subqueries = select.n_group_clause + select.n_distinct_clause > 0;
    scope.keeps_identity_casts =
        std::ranges::count(QUORATE_NODES(select, group_clause), PG_QUERY__NODE__NODE_GROUPING_SET,
                           &Node::node_case) > 0;
    targets.columns =
        bind_targets(QUORATE_NODES(select, target_list), make_output_clause("SELECT"));
    for (const ScopeColumn& column : targets.columns) {
      record_constant_parts(column.expression);
    }
    const ScopedAssignment unshared(scope.shares_subqueries, false);
    const ScopedAssignment relabeled(scope.keeps_identity_casts, false);
    root = add_filter(root, select.where_clause);
  }
  targets.visible_count = targets.columns.size();

  const ExpressionPtr having =
      select.having_clause != nullptr
          ? bind_condition(*select.having_clause, {.name = "HAVING", .allows_aggregates = true})
          : nullptr;
  std::vector<TargetOrder> orders;
  for (const Node* node : QUORATE_NODES(select, sort_clause)) {
    const std::size_t index =
        find_target(targets, *node->sort_by->node, make_output_clause("ORDER BY"));
    orders.push_back(
        {index, bind_key_order(*node->sort_by, targets.columns[index].expression->type)});
    if (is_set_operation(select) && index >= targets.visible_count) {
      throw SqlError(SqlState::feature_not_supported,
                     "invalid UNION/INTERSECT/EXCEPT ORDER BY clause")
          .with_detail("Only result column names can be used, not expressions or functions.");
    }
  }
  const Grouping grouping = bind_group_clause(select, targets);

  const NodeList distinct_nodes = QUORATE_NODES(select, distinct_clause);
  const bool is_distinct_on = !distinct_nodes.empty() && is_present(distinct_nodes[0]);
  std::vector<std::size_t> distinct_indexes;
  if (is_distinct_on) {
    for (const Node* node : distinct_nodes) {
      distinct_indexes.push_back(find_target(targets, *node, make_output_clause("DISTINCT ON")));
    }
  } else if (!distinct_nodes.empty()) {
    for (std::size_t index = 0; index < targets.visible_count; ++index) {
      distinct_indexes.push_back(index);
    }
  }
  match_distinct_keys(targets, orders, distinct_indexes, is_distinct_on);
  LimitNode limit{.offset = bind_row_count(select.limit_offset, "OFFSET")};
  limit.count = bind_row_count(select.limit_count, "LIMIT");
  check_window_definitions();
  for (ScopeColumn& column : targets.columns) {
    if (!options.keeps_unknown_types || !distinct_nodes.empty() || !column.expression->is_leaf()) {
      column.expression = resolve_unknown_type(column.expression);
    }
  }

  const bool is_grouped = !grouping.sets.empty() || !scope.aggregates.empty() ||
                          !scope.grouping_calls.empty() || having != nullptr;
  if (is_grouped) {
    root = add_aggregation(root, grouping, targets, having);
  }
  root = add_window_nodes(root);
  // As in PostgreSQL, set-returning functions that no key reads run after ORDER BY and DISTINCT ON.
  const auto reads_set_function = [&](std::size_t index) {
    return scope.reads_set_function(targets.columns[index].expression->slots);
  };
  const bool orders_first =
      !orders.empty() && std::ranges::none_of(distinct_indexes, reads_set_function) &&
      std::ranges::none_of(orders, reads_set_function, &TargetOrder::target_index);
  if (!orders_first) {
    root = add_set_function_nodes(root, scope.set_functions);
  }
  root = add_ordering(root, targets, orders, distinct_indexes, is_distinct_on);
  if (orders_first) {
    root = add_set_function_nodes(root, scope.set_functions);
  }
  root = add_lock(root, select, is_grouped);
  if (limit.count != nullptr || limit.offset != nullptr) {
    if (select.limit_option == PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_WITH_TIES) {
      for (const TargetOrder& order : orders) {
        limit.tie_keys.push_back(targets.columns[order.target_index].expression);
      }
    }
    limit.bound_slot = allocate_slot();
    root = make_node(std::move(limit), {root});
  }
  targets.columns.resize(targets.visible_count);
  return {root, std::move(targets.columns)};
}

BoundQuery Binder::bind_values(NodeList row_nodes) {
  const ScopedAssignment clause(scope_->clause, {.name = "VALUES"});
  std::vector<ExpressionList> rows;
  for (const Node* node : row_nodes) {
    rows.push_back(bind_row_values(get_list_items(*node), /*allows_default=*/false));
    if (rows.back().size() != rows[0].size()) {
      throw SqlError(SqlState::syntax_error, "VALUES lists must all be the same length");
    }
  }
  ExpressionList column(rows.size());
  for (std::size_t column_index = 0; column_index < rows[0].size(); ++column_index) {
    for (std::size_t row_index = 0; row_index < rows.size(); ++row_index) {
      column[row_index] = rows[row_index][column_index];
    }
    const Type type = coerce_to_common_type(column, "VALUES");
    for (std::size_t row_index = 0; row_index < rows.size(); ++row_index) {
      rows[row_index][column_index] = relabel_expression(column[row_index], type);
    }
  }
  return make_values(std::move(rows));
}

BoundQuery Binder::make_values(std::vector<ExpressionList> rows) {
  ValuesNode values;
  BoundQuery query;
  for (const ExpressionPtr& expression : rows[0]) {
    std::string name = fmt::format("column{}", values.slots.size() + 1);
    values.slots.push_back(allocate_slot(name));
    query.columns.push_back(
        {std::move(name), make_slot_reference(values.slots.back(), expression->type)});
  }
  values.rows = std::move(rows);
  query.root = make_node(std::move(values));
  return query;
}

std::vector<ScopeColumn> Binder::bind_targets(NodeList targets, Clause clause) {
  const ScopedAssignment current_clause(scope_->clause, clause);
  std::vector<ScopeColumn> columns;
  for (const Node* node : targets) {
    const std::size_t previous_count = columns.size();
    append_expanded_columns(columns, *node->res_target->val);
    if (*node->res_target->name != '\0' && columns.size() == previous_count + 1) {
      columns.back().name = node->res_target->name;
    }
    if (columns.size() > max_result_column_count) {
      throw_sql_error(SqlState::too_many_columns, "target lists can have at most {} entries",
                      max_result_column_count);
    }
  }
  return columns;
}

std::size_t Binder::find_target(TargetList& targets, const Node& node, Clause clause) {
  std::optional<std::size_t> result;
  try {
    if (node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF && node.column_ref->n_fields == 1) {
      const std::string_view name = get_string(*node.column_ref->fields[0]);
      // GROUP BY prefers an input column; the other clauses prefer an output column.
      const bool is_input_column =
          !clause.allows_aggregates && scope_->find_column(name) != nullptr;
      for (std::size_t index = 0; index < targets.visible_count && !is_input_column; ++index) {
        if (targets.columns[index].name != name) {
          continue;
        }
        if (result && !have_same_value(targets.columns[*result], targets.columns[index])) {
          throw_sql_error(SqlState::ambiguous_column, "{} \"{}\" is ambiguous", clause.name, name);
        }
        result = result.value_or(index);
      }
    } else if (node.node_case == PG_QUERY__NODE__NODE_A_CONST) {
      if (node.a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL) {
        throw_sql_error(SqlState::syntax_error, "non-integer constant in {}", clause.name);
      }
      const int position = node.a_const->ival->ival;
      if (position < 1 || static_cast<std::size_t>(position) > targets.visible_count) {
        throw_sql_error(SqlState::invalid_column_reference, "{} position {} is not in select list",
                        clause.name, position);
      }
      result = position - 1;
    }
  } catch (SqlError& error) {
    set_error_position(error, get_node_location(node));
    throw;
  }
  if (!result) {
    const ExpressionPtr expression = resolve_unknown_type(bind_in_clause(node, clause));
    const auto match = std::ranges::find_if(targets.columns, [&](const ScopeColumn& column) {
      return column.expression->type.is(expression->type) &&
             are_expressions_equal(*column.expression, *expression);
    });
    result = match - targets.columns.begin();
    if (match == targets.columns.end()) {
      targets.columns.push_back({.expression = expression});
    }
  }
  ExpressionPtr& expression = targets.columns[*result].expression;
  expression = resolve_unknown_type(expression);
  return *result;
}

KeyOrder Binder::bind_key_order(const PgQuery__SortBy& sort, Type type) {
  require_comparable_type(type, "ordering");
  bool is_descending = sort.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_DESC;
  if (sort.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_USING) {
    const std::string_view name = get_unqualified_name(QUORATE_NODES(sort, use_op), catalog_);
    if (name != "<" && name != ">") {
      throw_sql_error(SqlState::wrong_object_type, "operator {} is not a valid ordering operator",
                      name);
    }
    is_descending = name == ">";
  }
  return {.is_descending = is_descending,
          .nulls_first = sort.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT
                             ? is_descending
                             : sort.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_FIRST};
}

std::vector<SortKey> Binder::bind_sort_keys(NodeList nodes) {
  std::vector<SortKey> keys;
  for (const Node* node : nodes) {
    const ExpressionPtr expression = resolve_unknown_type(bind_expression(*node->sort_by->node));
    keys.push_back({expression, bind_key_order(*node->sort_by, expression->type)});
  }
  return keys;
}

bool Binder::is_order_compatible(const std::vector<TargetOrder>& orders,
                                 const std::vector<std::size_t>& distinct_indexes,
                                 bool is_distinct_on) {
  const auto first_other = std::ranges::find_if(orders, [&](const TargetOrder& order) {
    return std::ranges::count(distinct_indexes, order.target_index) == 0;
  });
  const auto is_leading_key = [&](std::size_t index) {
    return is_distinct_on &&
           std::ranges::count(orders.begin(), first_other, index, &TargetOrder::target_index) > 0;
  };
  return first_other == orders.end() || std::ranges::all_of(distinct_indexes, is_leading_key);
}

void Binder::match_distinct_keys(const TargetList& targets, std::vector<TargetOrder>& orders,
                                 std::vector<std::size_t>& distinct_indexes,
                                 bool is_distinct_on) const {
  if (is_order_compatible(orders, distinct_indexes, is_distinct_on)) {
    return;
  }
  // Only grouping sets tell an identity cast from its operand. Views of earlier releases rely on
  // their equality here.
  const auto select_equal_key = [&](std::size_t& index) {
    const auto key = std::ranges::find_if(distinct_indexes, [&](std::size_t key_index) {
      return scope_->keeps_identity_casts &&
             targets.columns[key_index].expression->type.is(
                 targets.columns[index].expression->type) &&
             have_same_value(targets.columns[key_index], targets.columns[index]);
    });
    index = key != distinct_indexes.end() ? *key : index;
  };
  if (is_distinct_on) {
    std::ranges::for_each(distinct_indexes, select_equal_key);
  }
  for (TargetOrder& order : orders) {
    if (std::ranges::count(distinct_indexes, order.target_index) == 0) {
      select_equal_key(order.target_index);
    }
  }
  if (!is_order_compatible(orders, distinct_indexes, is_distinct_on)) {
    throw SqlError(SqlState::invalid_column_reference,
                   is_distinct_on
                       ? "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"
                       : "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
  }
}

PlanNodePtr Binder::add_ordering(PlanNodePtr input, TargetList& targets,
                                 const std::vector<TargetOrder>& orders,
                                 const std::vector<std::size_t>& distinct_indexes,
                                 bool is_distinct_on) {
  std::vector<TargetOrder> keys = orders;
  if (is_distinct_on) {
    // The leading sort keys are distinct keys; the missing ones are appended.
    for (const std::size_t index : distinct_indexes) {
      require_comparable_type(targets.columns[index].expression->type, "equality");
      if (std::ranges::count(orders, index, &TargetOrder::target_index) == 0) {
        keys.push_back({index});
      }
    }
  } else if (!distinct_indexes.empty()) {
    input = add_distinct(input, std::span(targets.columns).first(targets.visible_count));
  }
  if (keys.empty()) {
    return input;
  }

  // Keys are computed once, below the sort; the other columns are computed after any LIMIT.
  ProjectNode projection;
  SortNode sort;
  for (const TargetOrder& key : keys) {
    ExpressionPtr& expression = targets.columns[key.target_index].expression;
    if (!expression->is_leaf()) {
      expression = assign_to_new_slot(expression, projection.assignments);
    }
    sort.keys.push_back({expression, key.order});
  }
  if (!projection.assignments.empty()) {
    input = make_node(std::move(projection), {input});
  }
  input = make_node(std::move(sort), {input});
  if (!is_distinct_on) {
    return input;
  }
  UniqueNode unique;
  for (const std::size_t index : distinct_indexes) {
    unique.keys.push_back(targets.columns[index].expression);
  }
  return make_node(std::move(unique), {input});
}

PlanNodePtr Binder::add_distinct(PlanNodePtr input, std::span<ScopeColumn> columns) {
  AggregateNode distinct;
  for (ScopeColumn& column : columns) {
    require_comparable_type(column.expression->type, "equality");
    column.expression = add_group_key(distinct, column.expression, *input);
  }
  return make_node(std::move(distinct), {std::move(input)});
}

PlanNodePtr Binder::add_lock(PlanNodePtr input, const PgQuery__SelectStmt& select,
                             bool is_grouped) {
  if (scope_->locking_clauses.empty() && !scope_->inherited_lock) {
    return input;
  }
  const std::string_view obstacle = is_set_operation(select)       ? "UNION/INTERSECT/EXCEPT"
                                    : select.n_distinct_clause > 0 ? "DISTINCT clause"
                                    : select.n_group_clause > 0    ? "GROUP BY clause"
                                    : is_grouped                   ? "aggregate functions"
                                    : !scope_->windows.empty()     ? "window functions"
                                    : !scope_->set_functions.empty()
                                        ? "set-returning functions in the target list"
                                        : "";
  if (!obstacle.empty()) {
    throw_sql_error(SqlState::feature_not_supported, "FOR UPDATE is not allowed with {}", obstacle);
  }
  for (const Node* clause : scope_->locking_clauses) {
    for (const Node* relation : QUORATE_NODES(*clause->locking_clause, locked_rels)) {
      const RangeEntry* entry = scope_->find_entry(relation->range_var->relname);
      if (entry != nullptr && entry->relation == nullptr && !entry->is_subquery) {
        throw SqlError(SqlState::feature_not_supported,
                       "FOR UPDATE cannot be applied to a join, a function or a WITH query");
      }
      if (entry == nullptr) {
        throw_sql_error(SqlState::undefined_table,
                        "relation \"{}\" in FOR UPDATE clause not found in FROM clause",
                        relation->range_var->relname);
      }
    }
  }
  if (scope_->locked_tables.empty()) {
    return input;
  }
  is_writing_ = true;
  return make_node(LockNode{scope_->locked_tables}, {std::move(input)});
}

ExpressionPtr Binder::bind_row_count(const Node* node, std::string_view clause_name) {
  if (node == nullptr) {
    return nullptr;
  }
  ExpressionPtr count =
      coerce_argument(bind_in_clause(*node, {.name = clause_name}), types::int8, clause_name);
  if (count->slots.intersects(scope_->input_slots)) {
    throw_sql_error(SqlState::invalid_column_reference, "argument of {} must not contain variables",
                    clause_name);
  }
  return count;
}

PlanNodePtr Binder::add_filter(PlanNodePtr input, const Node* condition) {
  if (condition == nullptr) {
    return input;
  }
  FilterNode filter;
  append_conjuncts(filter.conditions, bind_condition(*condition, {.name = "WHERE"}));
  return make_node(std::move(filter), {std::move(input)});
}

}  // namespace quorate::sql

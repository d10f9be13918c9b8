#include <algorithm>

#include "sql/planner/query_lowering.h"

namespace quorate::sql {

LoweredQuery QueryLowering::lower_select(const ResolvedQuery& query) {
  LoweredQuery source;
  if (query.set_operation) {
    source = lower_set_operation(query);
  } else if (!query.values.empty()) {
    std::vector<ExpressionList> rows;
    rows.reserve(query.values.size());
    for (const ResolvedList& row : query.values) {
      rows.push_back(lower_expressions(row));
    }
    source = make_values(std::move(rows));
  } else {
    source.root = lower_from_clause();
  }
  if (!source.columns.empty()) {
    ranges_[query.result_range] = {.columns = std::move(source.columns)};
  }

  PlanNodePtr root = std::move(source.root);
  const auto add_filter = [&] {
    if (query.where != nullptr) {
      root = make_node(FilterNode{lower_conjuncts(query.where)}, {root});
    }
  };
  if (query.is_grouped()) {
    add_filter();
    root = begin_grouping(root);
  }
  ExpressionList targets;
  targets.reserve(query.targets.size());
  for (std::size_t index = 0; index < query.targets.size(); ++index) {
    const ScopedAssignment definitions(level_->uses_definitions, !query.is_grouped());
    const ExpressionPtr key =
        level_->grouped != nullptr ? level_->grouped->find_target_key(index) : nullptr;
    targets.push_back(key != nullptr ? key : lower_clause(query.targets[index].value));
  }
  if (query.is_grouped()) {
    root = add_aggregation(root, targets);
  } else {
    // PostgreSQL reports the error of a constant in the select list before one in WHERE.
    add_filter();
  }
  root = add_window_nodes(root);

  // As in PostgreSQL, set-returning functions that no key reads run after ORDER BY and DISTINCT ON.
  const auto reads_set_function = [&](std::size_t index) {
    return std::ranges::any_of(level_->set_functions, [&](const PendingSetFunction& function) {
      return function.is_read_by(targets[index]->slots);
    });
  };
  if (query.order_by.empty() || std::ranges::any_of(query.distinct_indexes, reads_set_function) ||
      std::ranges::any_of(query.order_by, reads_set_function, &TargetOrder::target_index)) {
    root = add_set_function_nodes(root);
  }
  root = add_lock(add_set_function_nodes(add_ordering(root, targets)));
  root = add_limit(root, targets);
  targets.resize(query.column_count);
  return {root, std::move(targets)};
}

LoweredQuery QueryLowering::make_values(std::vector<ExpressionList> rows) {
  ValuesNode values;
  LoweredQuery query;
  for (const ExpressionPtr& expression : rows[0]) {
    values.slots.push_back(allocate_slot(fmt::format("column{}", values.slots.size() + 1)));
    query.columns.push_back(make_slot_reference(values.slots.back(), expression->type));
  }
  values.rows = std::move(rows);
  query.root = make_node(std::move(values));
  return query;
}

PlanNodePtr QueryLowering::add_ordering(PlanNodePtr input, ExpressionList& targets) {
  const ResolvedQuery& query = level_->query;
  const bool is_distinct_on = query.distinctness == Distinctness::distinct_on;
  std::vector<TargetOrder> keys = query.order_by;
  if (is_distinct_on) {
    // The leading sort keys are distinct keys; the missing ones are appended.
    for (const std::size_t index : query.distinct_indexes) {
      if (std::ranges::count(keys, index, &TargetOrder::target_index) == 0) {
        keys.push_back({index});
      }
    }
  } else if (!query.distinct_indexes.empty()) {
    input = add_distinct(input, std::span(targets).first(query.column_count));
  }
  if (keys.empty()) {
    return input;
  }

  // Keys are computed once, below the sort; the other columns are computed after any LIMIT.
  ProjectNode projection;
  SortNode sort;
  for (const TargetOrder& key : keys) {
    ExpressionPtr& expression = targets[key.target_index];
    if (!expression->is_leaf()) {
      expression = assign_to_new_slot(expression, projection.assignments);
    }
    sort.keys.push_back(
        {expression, lower_key_order(key.order, *query.targets[key.target_index].value)});
  }
  if (!projection.assignments.empty()) {
    input = make_node(std::move(projection), {input});
  }
  input = make_node(std::move(sort), {input});
  if (!is_distinct_on) {
    return input;
  }
  UniqueNode unique;
  for (const std::size_t index : query.distinct_indexes) {
    unique.keys.push_back(targets[index]);
  }
  return make_node(std::move(unique), {input});
}

PlanNodePtr QueryLowering::add_distinct(PlanNodePtr input, std::span<ExpressionPtr> columns) {
  AggregateNode distinct;
  for (ExpressionPtr& column : columns) {
    column = add_group_key(distinct, column, *input);
  }
  return make_node(std::move(distinct), {std::move(input)});
}

PlanNodePtr QueryLowering::add_lock(PlanNodePtr input) {
  if (level_->inherited_lock) {
    require_lockable_query(level_->query);
  }
  if (level_->locked_tables.empty()) {
    return input;
  }
  is_writing_ = true;
  return make_node(LockNode{level_->locked_tables}, {std::move(input)});
}

PlanNodePtr QueryLowering::add_limit(PlanNodePtr input, ExpressionList& targets) {
  const ResolvedQuery& query = level_->query;
  if (!query.is_limited()) {
    return input;
  }
  LimitNode limit{.offset = lower_clause(query.offset)};
  limit.count = lower_clause(query.limit);
  // The rows that OFFSET skips make their volatile calls too.
  ProjectNode projection;
  for (ExpressionPtr& target : targets) {
    if (limit.offset != nullptr && target->has_volatile_call) {
      target = assign_to_new_slot(target, projection.assignments);
    }
  }
  if (!projection.assignments.empty()) {
    input = make_node(std::move(projection), {std::move(input)});
  }
  if (query.includes_ties) {
    for (const TargetOrder& order : query.order_by) {
      limit.tie_keys.push_back(targets[order.target_index]);
    }
  }
  limit.bound_slot = allocate_slot();
  return make_node(std::move(limit), {std::move(input)});
}

ExpressionPtr QueryLowering::lower_set_call(const ResolvedExpression& call) {
  const ResolvedFunction function = lower_function(call);
  ExpressionList arguments = lower_arguments(call);
  const SlotSet argument_slots = collect_slots(arguments);
  // As in PostgreSQL, equal calls within expressions share their rows, as those of `(f()).*` must.
  const bool is_target = std::ranges::any_of(
      level_->query.targets, [&](const NamedValue& target) { return target.value.get() == &call; });
  const bool is_volatile =
      std::ranges::any_of(arguments, &Expression::is_volatile) ||
      (is_target && function.definition->options.volatility == Volatility::volatile_call);
  std::optional<Slot> first_slot;
  std::size_t level = 0;
  for (const PendingSetFunction& pending : level_->set_functions) {
    if (!is_volatile && pending.call.function.definition == function.definition &&
        pending.call.function.collation == function.collation &&
        pending.call.function.argument_types == function.argument_types &&
        are_expression_lists_equal(pending.call.arguments, arguments)) {
      first_slot = pending.call.first_slot;
    }
    if (pending.is_read_by(argument_slots)) {
      level = std::max(level, pending.level + 1);
    }
  }
  ExpressionList columns;
  for (const RecordField& field : function.output_columns) {
    const Slot slot = first_slot ? *first_slot + static_cast<Slot>(columns.size())
                                 : allocate_slot(function.definition->name);
    columns.push_back(make_slot_reference(slot, field.type));
  }
  if (!first_slot) {
    level_->set_functions.push_back({{.first_slot = columns[0]->index,
                                      .column_count = static_cast<std::uint32_t>(columns.size()),
                                      .function = function,
                                      .arguments = std::move(arguments)},
                                     level});
  }
  return columns.size() == 1
             ? columns[0]
             : make_row(std::move(columns),
                        std::make_shared<const std::vector<RecordField>>(function.output_columns));
}

PlanNodePtr QueryLowering::add_set_function_nodes(PlanNodePtr input) {
  std::vector<PendingSetFunction> functions = std::exchange(level_->set_functions, {});
  std::ranges::sort(functions, {}, [](const PendingSetFunction& function) {
    return std::pair(function.level, function.call.first_slot);
  });
  SetFunctionNode node;
  for (std::size_t index = 0; index < functions.size(); ++index) {
    node.calls.push_back(std::move(functions[index].call));
    if (index + 1 == functions.size() || functions[index + 1].level != functions[index].level) {
      input = make_node(std::exchange(node, {}), {input});
    }
  }
  return input;
}

}  // namespace quorate::sql

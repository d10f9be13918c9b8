// Grouping, and the aggregates that an index order answers.

#include <algorithm>

#include "sql/planner/optimizer.h"
#include "sql/planner/substitution.h"

namespace quorate::sql {
namespace {

constexpr double assumed_rows_per_group = 10;

// The parent's order over the aggregate's input. Empty unless its keys are constant in each group.
std::vector<SortKey> find_group_ordering(const AggregateNode& aggregate, const ExpressionList& keys,
                                         const std::vector<SortKey>& parent_ordering) {
  std::vector<SortKey> ordering = substitute_ordering(parent_ordering, aggregate.keys);
  const auto is_constant_in_group = [&](const SortKey& key) {
    return find_expression(keys, *key.expression) ||
           (key.expression->is_slot() &&
            std::ranges::count(aggregate.dependent_slots, key.expression->index) != 0);
  };
  return std::ranges::all_of(ordering, is_constant_in_group) ? ordering : std::vector<SortKey>();
}

}  // namespace

PlannedNode Optimizer::optimize_aggregate(const PlanNode& node, ExpressionList conditions,
                                          const Request& request) {
  AggregateNode aggregate = std::get<AggregateNode>(node.details);
  SlotSet result_slots;
  for (const AggregateCall& call : aggregate.calls) {
    result_slots.insert(call.slot);
  }
  for (const GroupingCall& call : aggregate.grouping_calls) {
    result_slots.insert(call.slot);
  }
  Request child_request = request.keep_starts_only();
  ExpressionList pushed;
  ExpressionList keys;
  std::ranges::transform(aggregate.keys, std::back_inserter(keys), &Assignment::expression);
  bool follows_requested_order = false;
  if (!aggregate.keys.empty() && aggregate.grouping_sets.empty()) {
    pushed = push_conditions(conditions, aggregate.keys, result_slots);
    // Any order of the keys groups the input, so the parent's order is tried first.
    child_request.ordering = find_group_ordering(aggregate, keys, request.ordering);
    follows_requested_order = !child_request.ordering.empty();
    const ExpressionList ordered_keys = get_key_expressions(child_request.ordering);
    for (const ExpressionPtr& key : keys) {
      if (!find_expression(ordered_keys, *key)) {
        child_request.ordering.push_back({key});
      }
    }
    if (request.row_limit && (follows_requested_order || request.ordering.empty())) {
      child_request.row_limit = *request.row_limit * assumed_rows_per_group;
    }
  }

  PlannedNode input{plan_extreme_values(aggregate, node.children[0], request)};
  if (input.node == nullptr) {
    input = plan_grouping_input(node.children[0], pushed, child_request);
  }
  aggregate.is_input_grouped =
      aggregate.grouping_sets.empty() && (aggregate.keys.empty() || input.is_ordered);
  Estimate estimate = input.node->estimate;
  estimate.cost += estimate.row_count * (aggregate.is_input_grouped ? 1 : hash_row_cost);
  estimate.row_count =
      !aggregate.grouping_sets.empty()
          ? scale_row_count(estimate.row_count, static_cast<double>(aggregate.grouping_sets.size()))
      : aggregate.keys.empty() ? 1
                               : estimator_.estimate_group_count(keys, estimate.row_count);
  if (aggregate.keys.empty() || (!aggregate.is_input_grouped && !aggregate.calls.empty())) {
    estimate.startup_cost = estimate.cost;
  }
  return {
      add_filter(make_node(std::move(aggregate), {input.node}, estimate), std::move(conditions)),
      follows_requested_order && input.is_ordered};
}

PlannedNode Optimizer::plan_grouping_input(const PlanNodePtr& input,
                                           const ExpressionList& conditions,
                                           const Request& request) {
  const auto is_volatile = [](const SortKey& key) { return key.expression->is_volatile(); };
  if (!request.row_limit || !has_search_budget() ||
      std::ranges::any_of(request.ordering, is_volatile)) {
    return optimize_subtree(input, conditions, request);
  }
  const PlanNodePtr sorted = plan_first_rows(input, conditions, request);
  // Hashing is cheaper than a sort of all rows.
  return is_full_sort(*sorted) ? optimize_subtree(input, conditions, request)
                               : PlannedNode{sorted, true};
}

// min() and max() of indexed values need only the first row of each index direction, and the
// aggregate gives the same results over those rows as over all.
PlanNodePtr Optimizer::plan_extreme_values(const AggregateNode& aggregate, const PlanNodePtr& child,
                                           const Request& request) {
  const auto is_extreme = [](const AggregateCall& call) {
    const std::string& name = call.function.definition->name;
    return (name == "min" || name == "max") && call.filter == nullptr &&
           !call.arguments[0]->is_volatile();
  };
  if (!aggregate.keys.empty() || !aggregate.grouping_sets.empty() || aggregate.calls.empty() ||
      !std::ranges::all_of(aggregate.calls, is_extreme) || !can_stop_early(*child) ||
      !has_search_budget()) {
    return nullptr;
  }
  std::vector<PlanNodePtr> branches;
  Estimate estimate{.row_count = 2};
  for (const AggregateCall& call : aggregate.calls) {
    Request branch_request = request.keep_starts_only();
    branch_request.ordering = {
        {call.arguments[0], {.is_descending = call.function.definition->name == "max"}}};
    branch_request.row_limit = 1;
    branch_request.bound_slot = allocate_slot();
    const PlanNodePtr branch = plan_first_rows(
        child, {make_expression(ExpressionKind::is_not_null, types::boolean, call.arguments)},
        branch_request);
    if (is_full_sort(*branch) ||
        (branch->find_details<SetOperationNode>() != nullptr &&
         std::ranges::all_of(branch->children,
                             [](const PlanNodePtr& input) { return is_full_sort(*input); }))) {
      return nullptr;
    }
    branches.push_back(
        make_node(LimitNode{.count = make_constant(Value::from_integer(1), types::int8),
                            .bound_slot = *branch_request.bound_slot},
                  {branch}, {1, seek_cost}));
    estimate.cost += branch_request.get_cost(branch->estimate, true) / request.start_count;
  }
  if (branches.size() == 1) {
    return make_node(branches[0]->details, branches[0]->children, estimate);
  }
  SetOperationNode append{.inputs = std::vector<ExpressionList>(branches.size())};
  return make_node(std::move(append), std::move(branches), estimate);
}

}  // namespace quorate::sql

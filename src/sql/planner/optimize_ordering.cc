// Sorts, limits and set operations: the plans that can stop after the first rows of an order.

#include <algorithm>

#include "sql/planner/optimizer.h"
#include "sql/planner/predicates.h"
#include "sql/planner/substitution.h"

namespace quorate::sql {
namespace {

constexpr double assumed_row_limit = 100;
constexpr double assumed_iteration_count = 10;
// A cheaper full sort is not worth a search for an incremental one.
constexpr double min_incremental_sort_saving = 200;
constexpr std::size_t max_presorted_key_count = 3;

bool is_ordering_prefix(const std::vector<SortKey>& prefix, const std::vector<SortKey>& ordering) {
  return !prefix.empty() && prefix.size() <= ordering.size() &&
         std::equal(prefix.begin(), prefix.end(), ordering.begin(),
                    [](const SortKey& left, const SortKey& right) {
                      return left.order == right.order &&
                             are_expressions_equal(*left.expression, *right.expression);
                    });
}

// Request::bound_slot cannot serve WITH TIES, because it also reaches sorts by further keys.
PlanNodePtr bound_sort_with_ties(const PlanNodePtr& input, const LimitNode& limit) {
  const auto* sort = std::get_if<SortNode>(&input->details);
  const auto is_same_key = [](const SortKey& key, const ExpressionPtr& tie_key) {
    return are_expressions_equal(*key.expression, *tie_key);
  };
  if (sort == nullptr || sort->bound_slot || sort->presorted_key_count > 0 ||
      !std::ranges::equal(sort->keys, limit.tie_keys, is_same_key)) {
    return input;
  }
  SortNode bounded = *sort;
  bounded.bound_slot = limit.bound_slot;
  bounded.includes_ties = true;
  return make_node(std::move(bounded), input->children, input->estimate);
}

}  // namespace

PlannedNode Optimizer::optimize_sort(const PlanNode& node, const ExpressionList& conditions,
                                     const Request& request) {
  const auto& sort = std::get<SortNode>(node.details);
  const bool is_ordered = is_ordering_prefix(request.ordering, sort.keys);
  Request child_request =
      is_ordered || request.ordering.empty() ? request : request.keep_starts_only();
  child_request.ordering = sort.keys;
  return {plan_sorted_input(node.children[0], conditions, child_request), is_ordered};
}

PlanNodePtr Optimizer::plan_sorted_input(const PlanNodePtr& input, const ExpressionList& conditions,
                                         const Request& request) {
  const PlannedNode planned = optimize(input, conditions, request);
  if (planned.is_ordered || planned.node->is_single_row) {
    return planned.node;
  }
  SortNode sort{.keys = request.ordering, .bound_slot = request.bound_slot};
  Estimate estimate = planned.node->estimate;
  const double row_count = estimate.row_count;
  estimate.startup_cost = estimate.cost += row_count * sort_row_cost;
  PlanNodePtr best = make_node(sort, {planned.node}, estimate);

  Request prefix_request = request.keep_starts_only();
  prefix_request.ordering = request.ordering;
  for (sort.presorted_key_count = std::min(request.ordering.size() - 1, max_presorted_key_count);
       sort.presorted_key_count > 0 && request.row_limit && has_search_budget() &&
       request.get_cost(best->estimate, true) > min_incremental_sort_saving * request.start_count;
       --sort.presorted_key_count) {
    prefix_request.ordering.resize(sort.presorted_key_count);
    const double group_count = std::max(
        estimator_.estimate_group_count(get_key_expressions(prefix_request.ordering), row_count),
        1.0);
    prefix_request.row_limit = *request.row_limit + row_count / group_count;
    const PlannedNode presorted = optimize(input, conditions, prefix_request);
    estimate = presorted.node->estimate;
    estimate.cost += estimate.row_count * sort_row_cost;
    estimate.startup_cost += (estimate.cost - estimate.startup_cost) / group_count;
    if (presorted.is_ordered &&
        request.get_cost(estimate, true) < request.get_cost(best->estimate, true)) {
      best = make_node(sort, {presorted.node}, estimate);
    }
  }
  return best;
}

PlannedNode Optimizer::optimize_limit(const PlanNode& node, ExpressionList conditions,
                                      const Request& request) {
  const auto& limit = std::get<LimitNode>(node.details);
  Request child_request = request.keep_starts_only();
  double count = std::numeric_limits<double>::max();
  if (limit.count != nullptr && !(limit.count->is_constant() && limit.count->value.is_null())) {
    count = std::max(estimator_.estimate_magnitude(limit.count, assumed_row_limit), 1.0);
    child_request.row_limit =
        count + (limit.offset != nullptr ? estimator_.estimate_magnitude(limit.offset, 0) : 0);
    if (limit.tie_keys.empty()) {
      child_request.bound_slot = limit.bound_slot;
    }
  }
  PlanNodePtr input = optimize(node.children[0], {}, child_request).node;
  if (!limit.tie_keys.empty()) {
    input = bound_sort_with_ties(input, limit);
  }
  Estimate estimate = input->estimate;
  estimate.cost =
      estimate.get_partial_cost(child_request.get_read_fraction(estimate.row_count, true));
  estimate.row_count = std::min(estimate.row_count, count);
  return {add_filter(make_node(limit, {input}, estimate), std::move(conditions))};
}

PlannedNode Optimizer::optimize_set_operation(const PlanNode& node, ExpressionList conditions,
                                              const Request& request) {
  auto operation = std::get<SetOperationNode>(node.details);
  const bool is_recursive = operation.kind == SetOperationKind::recursive_union;
  std::vector<ExpressionList> pushed(node.children.size());
  std::vector<std::vector<Assignment>> assignments(node.children.size());
  for (std::size_t child = 0;
       child < node.children.size() && (!conditions.empty() || request.row_limit); ++child) {
    for (std::size_t column = 0; column < operation.slots.size(); ++column) {
      assignments[child].push_back({operation.slots[column], operation.inputs[child][column]});
    }
  }
  const SlotSet inexact_slots = operation.kind == SetOperationKind::append
                                    ? SlotSet()
                                    : collect_inexact_slots(assignments[0]);
  std::erase_if(conditions, [&](const ExpressionPtr& condition) {
    if (can_distinguish_equal_values(*condition, inexact_slots)) {
      return false;
    }
    ExpressionList versions;
    for (std::size_t child = 0; child < node.children.size(); ++child) {
      versions.push_back(is_recursive ? nullptr : substitute_slots(condition, assignments[child]));
      if (versions.back() == nullptr) {
        return false;
      }
    }
    for (std::size_t child = 0; child < node.children.size(); ++child) {
      append_conjuncts(pushed[child], versions[child]);
    }
    return true;
  });

  // Under a limit, each input of UNION ALL is read only as far as the result needs.
  // A merge would not notice that the inputs' anonymous records have different field types.
  bool is_limited = operation.kind == SetOperationKind::append && conditions.empty() &&
                    request.row_limit &&
                    std::ranges::none_of(request.ordering, [](const SortKey& key) {
                      return get_scalar_type(key.expression->type).is(types::record);
                    });
  for (std::size_t child = 0;
       child < node.children.size() && is_limited && !request.ordering.empty(); ++child) {
    is_limited = !operation.merge_keys
                      .emplace_back(substitute_ordering(request.ordering, assignments[child]))
                      .empty();
  }
  if (!is_limited) {
    operation.merge_keys.clear();
  }
  const bool is_merged = !operation.merge_keys.empty();

  std::vector<PlanNodePtr> children;
  Estimate estimate{.row_count = 0};
  for (std::size_t child = 0; child < node.children.size(); ++child) {
    Request child_request = is_limited ? request : request.keep_starts_only();
    if (is_recursive && child == 1) {
      child_request.start_count *= assumed_iteration_count;
      child_request.varying_slots.insert(operation.iteration_slot);
      child_request.correlation_slots.insert(operation.iteration_slot);
    }
    if (is_merged) {
      child_request.ordering = operation.merge_keys[child];
      children.push_back(plan_sorted_input(node.children[child], pushed[child], child_request));
    } else {
      children.push_back(
          optimize(node.children[child], std::move(pushed[child]), child_request).node);
    }
    estimate.startup_cost += children.back()->estimate.startup_cost;
    estimate.row_count += std::max(children.back()->estimate.row_count, 1.0);
    estimate.cost += children.back()->estimate.cost;
    estimate.setup_cost += children.back()->estimate.setup_cost;
  }
  return {add_filter(make_node(operation, std::move(children), estimate), std::move(conditions)),
          is_merged};
}

}  // namespace quorate::sql

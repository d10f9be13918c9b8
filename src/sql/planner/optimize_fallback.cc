// A plan that stops after its first rows is a bet on where the matches lie in an index, which
// statistics often cannot tell. See FallbackNode and journal/planner-statistics.md.

#include <algorithm>

#include "sql/planner/optimizer.h"

namespace quorate::sql {
namespace {

// An ordered scan is tried even if its matches must be this many times denser than estimated.
constexpr double max_density_error = 100;
// A cheaper plan takes less time than considering an alternative.
constexpr double min_speculative_cost = 500;
// The fallback must be this many times cheaper than running the first plan to its end.
constexpr double min_fallback_saving = 2;

// The scan whose end ends the physical plan `node`, and whose rows it processes one at a time.
const ScanNode* find_leading_scan(const PlanNode& node) {
  if (const auto* scan = node.find_details<ScanNode>()) {
    return scan->index != nullptr ? scan : nullptr;
  }
  const bool is_streaming =
      std::visit(Overloaded{
                     [](const FilterNode&) { return true; },
                     [](const ProjectNode&) { return true; },
                     [](const SortNode& sort) { return sort.presorted_key_count > 0; },
                     [](const JoinNode& join) {
                       return join.kind == JoinKind::inner || join.kind == JoinKind::left;
                     },
                     [](const auto&) { return false; },
                 },
                 node.details);
  return is_streaming ? find_leading_scan(*node.children[0]) : nullptr;
}

// Whether the plan may read any number of entries of its leading scan without yielding a row.
bool can_reject_rows(const PlanNode& node) {
  if (const auto* scan = node.find_details<ScanNode>()) {
    return !scan->entry_conditions.empty();
  }
  const auto* filter = node.find_details<FilterNode>();
  const auto* join = node.find_details<JoinNode>();
  return (filter != nullptr && !filter->is_one_time) ||
         (join != nullptr && join->kind == JoinKind::inner) || can_reject_rows(*node.children[0]);
}

PlanNodePtr limit_leading_scan(const PlanNode& node, Slot work_limit_slot) {
  check_stack_space();
  auto copy = std::make_shared<PlanNode>(node);
  if (auto* scan = std::get_if<ScanNode>(&copy->details)) {
    scan->work_limit_slot = work_limit_slot;
  } else {
    copy->children[0] = limit_leading_scan(*node.children[0], work_limit_slot);
  }
  return copy;
}

}  // namespace

bool can_stop_early(const PlanNode& node) {
  check_stack_space();
  const bool is_supported = std::visit(Overloaded{
                                           [](const ScanNode&) { return true; },
                                           [](const ValuesNode&) { return true; },
                                           [](const SingleRowNode&) { return true; },
                                           [](const SetFunctionNode&) { return true; },
                                           [](const FilterNode&) { return true; },
                                           [](const ProjectNode&) { return true; },
                                           [](const JoinNode&) { return true; },
                                           [](const SetOperationNode& operation) {
                                             return operation.kind == SetOperationKind::append;
                                           },
                                           [](const auto&) { return false; },
                                       },
                                       node.details);
  return is_supported && !node.is_volatile &&
         std::ranges::all_of(node.children,
                             [](const PlanNodePtr& input) { return can_stop_early(*input); });
}

PlanNodePtr Optimizer::plan_first_rows(const PlanNodePtr& input, const ExpressionList& conditions,
                                       const Request& request) {
  PlanNodePtr estimated_best = plan_sorted_input(input, conditions, request);
  // A statement that writes would have the reads of both plans certified.
  if (!request.row_limit || request.start_count > 1 || is_writing() || !has_search_budget() ||
      estimated_best->is_single_row || !can_stop_early(*input)) {
    return estimated_best;
  }
  const bool is_speculative = is_full_sort(*estimated_best);
  if (is_speculative
          ? estimated_best->estimate.get_total_cost() < min_speculative_cost
          : find_leading_scan(*estimated_best) == nullptr || !can_reject_rows(*estimated_best)) {
    return estimated_best;
  }
  Request other_request = request;
  other_request.row_limit =
      is_speculative ? std::optional(*request.row_limit / max_density_error) : std::nullopt;
  const PlanNodePtr other = plan_sorted_input(input, conditions, other_request);
  const PlanNodePtr& first = is_speculative ? other : estimated_best;
  const PlanNodePtr& fallback = is_speculative ? estimated_best : other;
  const ScanNode* scan = find_leading_scan(*first);
  if (scan == nullptr || !can_reject_rows(*first) ||
      (!is_speculative && first->estimate.get_total_cost() <
                              min_fallback_saving * fallback->estimate.get_total_cost())) {
    return estimated_best;
  }
  const FallbackNode details{.row_keys = scan->table->indexes[0].keys,
                             .work_limit_slot = allocate_slot(),
                             .row_limit = *request.row_limit,
                             .is_speculative = is_speculative};
  return make_node(details, {limit_leading_scan(*first, details.work_limit_slot), fallback},
                   estimated_best->estimate);
}

}  // namespace quorate::sql

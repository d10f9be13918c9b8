#include "sql/planner/optimizer.h"

#include <algorithm>

#include "sql/planner/predicates.h"
#include "sql/planner/recheck_steps.h"
#include "sql/planner/substitution.h"

namespace quorate::sql {
namespace {

// After this many nodes, the optimizer stops comparing alternatives, which bounds planning time.
constexpr std::size_t max_search_step_count = 20'000;
constexpr double assumed_function_row_count = 20;
// A plan that costs this many times less than reading its whole input uses an index.
constexpr double selective_cost_ratio = 10;
// A smaller hash table is as fast as a merge.
constexpr double min_merged_row_count = 10'000;

SlotSet collect_plain_slots(const ExpressionList& expressions) {
  SlotSet slots;
  for (const ExpressionPtr& expression : expressions) {
    if (expression->is_slot()) {
      slots.insert(expression->index);
    }
  }
  return slots;
}

// For the plan of one table: true if outer columns select its index range.
bool has_correlated_range(const PlanNode& node) {
  return node.children.empty() ? !node.free_slots.empty()
                               : std::ranges::any_of(node.children, [](const PlanNodePtr& child) {
                                   return has_correlated_range(*child);
                                 });
}

const ScanNode* find_filtered_scan(const PlanNode& node) {
  return (node.find_details<FilterNode>() != nullptr ? *node.children[0] : node)
      .find_details<ScanNode>();
}

// Moves the keys by which `input` is sorted to the front, and returns their count.
std::size_t move_sorted_keys_first(LookupNode& lookup, const PlanNode& input) {
  const auto* scan = input.find_details<ScanNode>();
  if (scan == nullptr || scan->is_backward || scan->merges_ranges) {
    return 0;
  }
  std::size_t key_count = 0;
  for (const ExpressionPtr& key : scan->index->keys) {
    const std::optional<std::size_t> position = find_expression(lookup.build_keys, *key);
    if (!position || *position < key_count ||
        scan->index->index->keys[key_count].order != KeyOrder()) {
      break;
    }
    std::swap(lookup.build_keys[key_count], lookup.build_keys[*position]);
    std::swap(lookup.probe_keys[key_count], lookup.probe_keys[*position]);
    ++key_count;
  }
  return key_count;
}

// For a WindowNode that only numbers all its rows: a count of rows after which `conditions` reject
// all, or null.
ExpressionPtr find_row_number_bound(const PlanNode& node, const ExpressionList& conditions) {
  const auto& window = std::get<WindowNode>(node.details);
  if (!window.partition_keys.empty() || window.calls.size() != 1 || node.is_volatile ||
      window.calls[0].function.definition->name != "row_number") {
    return nullptr;
  }
  const ExpressionPtr number = make_slot_reference(window.calls[0].slot, types::int8);
  for (const ExpressionPtr& condition : conditions) {
    const auto bound = match_restriction(*condition, *number, node.produced_slots);
    if (bound && !test_comparison(bound->comparison, 1) && bound->operand->is_leaf() &&
        bound->operand->is_invariant) {
      return make_expression(ExpressionKind::greatest, types::int8,
                             {bound->operand, make_constant(Value::from_integer(0), types::int8)});
    }
  }
  return nullptr;
}

// The result of a CASE whose conditions constants and parameters decide, or null.
ExpressionPtr find_chosen_branch(const Expression& expression, Estimator& estimator) {
  if (expression.kind != ExpressionKind::case_when) {
    return nullptr;
  }
  for (std::size_t index = 0; index + 1 < expression.arguments.size(); index += 2) {
    const std::optional<bool> is_chosen = estimator.decide_condition(expression.arguments[index]);
    if (is_chosen != false) {
      return is_chosen ? expression.arguments[index + 1] : nullptr;
    }
  }
  return expression.arguments.back();
}

// True for a constant, a parameter, a column, and an array of those.
bool is_infallible(const Expression& expression) {
  return expression.is_leaf() || (expression.kind == ExpressionKind::array_constructor &&
                                  std::ranges::all_of(expression.arguments, &Expression::is_leaf));
}

}  // namespace

double scale_row_count(double row_count, double factor) {
  return std::clamp(row_count * factor, 1e-9, 1e18);
}

double estimate_hash_cost(double row_count) {
  // Larger tables miss the processor's caches, and then spill.
  constexpr double max_cached_row_count = 1e5;
  constexpr double max_resident_row_count = 1e6;
  return (row_count + std::max(row_count - max_cached_row_count, 0.0)) * hash_row_cost +
         std::max(row_count - max_resident_row_count, 0.0) * seek_cost;
}

double Request::get_read_fraction(double row_count, bool is_ordered) const {
  // Matching rows are rarely spread evenly, so an early stop is assumed to come twice as late.
  return row_limit && (is_ordered || ordering.empty()) && 2 * *row_limit < row_count
             ? 2 * *row_limit / row_count
             : 1;
}

double Request::get_cost(const Estimate& estimate, bool is_ordered) const {
  const double sort_cost = ordering.empty() || is_ordered ? 0 : estimate.row_count * sort_row_cost;
  return estimate.setup_cost +
         start_count * (sort_cost + estimate.get_partial_cost(
                                        get_read_fraction(estimate.row_count, is_ordered)));
}

Optimizer::Optimizer(PlanBody& body, StatementContext& context, std::span<const Value> parameters)
    : body_(body),
      context_(context),
      estimator_(body, context, parameters, [this](const ExpressionPtr& condition) {
        return estimate_subquery_selectivity(condition);
      }) {}

PlannedNode Optimizer::optimize(const PlanNodePtr& node, ExpressionList conditions,
                                const Request& request) {
  check_stack_space();
  context_.check_interrupts();
  ++step_count_;
  // A filter may hold the conditions of an outer join, which do not correlate its input.
  if (node->is_volatile && node->find_details<FilterNode>() == nullptr &&
      !node->free_slots.is_subset_of(request.correlation_slots)) {
    Request correlated_request = request;
    correlated_request.correlation_slots.insert_all(node->free_slots);
    return optimize(node, std::move(conditions), correlated_request);
  }
  if (const auto* filter = node->find_details<FilterNode>()) {
    const ExpressionList own_conditions = simplify_conditions(filter->conditions);
    conditions.insert(conditions.begin(), own_conditions.begin(), own_conditions.end());
    ExpressionList volatile_conditions = extract_conditions(conditions, &Expression::is_volatile);
    Request child_request = request;
    child_request.bound_slot.reset();
    PlannedNode result = optimize(node->children[0], std::move(conditions), child_request);
    result.node = add_filter(result.node, std::move(volatile_conditions));
    return result;
  }
  ExpressionList one_time_conditions =
      extract_conditions(conditions, [&](const Expression& condition) {
        return !condition.slots.intersects(node->produced_slots);
      });
  PlannedNode result = request.start_count > 1
                           ? optimize_repeated_node(node, std::move(conditions), request)
                           : optimize_node(node, std::move(conditions), request);
  if (!one_time_conditions.empty()) {
    result.node = make_node(FilterNode{std::move(one_time_conditions), /*is_one_time=*/true},
                            {result.node}, result.node->estimate);
  }
  return result;
}

PlannedNode Optimizer::optimize_node(const PlanNodePtr& node, ExpressionList conditions,
                                     const Request& request) {
  const auto optimize_source = [&](double row_count) {
    return PlannedNode{
        add_filter(make_node(node->details, {}, {row_count, row_count}), std::move(conditions))};
  };
  return std::visit(
      Overloaded{
          [&](const SingleRowNode&) { return optimize_source(1); },
          [&](const ValuesNode& values) {
            return optimize_source(static_cast<double>(values.rows.size()));
          },
          [&](const WorkTableScanNode&) { return optimize_source(assumed_function_row_count); },
          [&](const ScanNode& scan) {
            return scan.table->relation->partitioning
                       ? optimize_partitioned_scan(scan, std::move(conditions), request)
                       : optimize_scan(scan, std::move(conditions), request);
          },
          [&](const ProjectNode& projection) {
            return optimize_projection(projection, node->children[0], std::move(conditions),
                                       request);
          },
          [&](const JoinNode&) { return optimize_join(node, std::move(conditions), request); },
          [&](const AggregateNode&) {
            return optimize_aggregate(*node, std::move(conditions), request);
          },
          [&](const SortNode&) { return optimize_sort(*node, conditions, request); },
          [&](const LimitNode&) { return optimize_limit(*node, std::move(conditions), request); },
          [&](const SetOperationNode&) {
            return optimize_set_operation(*node, std::move(conditions), request);
          },
          [&](const CommonTableScanNode&) {
            return optimize_common_table_scan(node, std::move(conditions), request);
          },
          [&](const auto&) { return optimize_row_stream(*node, std::move(conditions), request); },
      },
      node->details);
}

PlannedNode Optimizer::optimize_repeated_node(const PlanNodePtr& node, ExpressionList conditions,
                                              const Request& request) {
  const auto* projection = node->find_details<ProjectNode>();
  const bool follows_correlation =
      node->is_volatile && (projection == nullptr || !projection->runs_once);
  const SlotSet& input_slots = follows_correlation ? request.correlation_slots : node->free_slots;
  if (input_slots.intersects(request.varying_slots) ||
      node->find_details<SingleRowNode>() != nullptr) {
    return optimize_node(node, std::move(conditions), request);
  }
  ExpressionList local_conditions = conditions;
  ExpressionList residual_conditions =
      extract_conditions(local_conditions, [&](const Expression& condition) {
        return !condition.slots.is_subset_of(node->produced_slots);
      });
  // A join key that also equals a constant selects nothing further.
  ExpressionList correlated_conditions = residual_conditions;
  std::erase_if(correlated_conditions, [&](const ExpressionPtr& condition) {
    const std::optional<HashKey> key = match_hash_key(*condition, node->produced_slots);
    return key && find_invariant_operand(local_conditions, *key->inner) != nullptr;
  });
  const bool is_correlated = !residual_conditions.empty();
  LookupNode lookup{.rebuild_slots = follows_correlation ? request.correlation_slots : SlotSet()};
  std::erase_if(residual_conditions, [&](const ExpressionPtr& condition) {
    const std::optional<HashKey> key = match_hash_key(*condition, node->produced_slots);
    if (key) {
      lookup.build_keys.push_back(key->inner);
      lookup.probe_keys.push_back(key->outer);
    }
    return key.has_value();
  });

  const auto* scan = node->find_details<ScanNode>();
  const bool is_table = scan != nullptr && !scan->table->indexes.empty();
  PlanNodePtr build = optimize_node(node, local_conditions, {}).node;
  const Estimate build_estimate = build->estimate;
  PlannedNode direct;
  bool is_direct_selective = false;
  if (is_table || (is_correlated && !node->is_volatile && has_search_budget())) {
    direct = optimize_node(node, std::move(conditions), request);
    const bool is_cheap = request.get_cost(direct.node->estimate, direct.is_ordered) <
                          request.start_count * build_estimate.cost / selective_cost_ratio;
    // A small estimate is no reason to repeat a scan: if it is wrong, the join is quadratic.
    is_direct_selective = is_table ? has_correlated_range(*direct.node) : is_cheap;
    if ((is_direct_selective && (!is_table || direct.is_ordered)) ||
        (lookup.build_keys.empty() && (is_direct_selective || is_cheap))) {
      return direct;
    }
  }

  const double row_count =
      scale_row_count(build_estimate.row_count,
                      estimator_.estimate_selectivity(correlated_conditions, node->produced_slots,
                                                      build_estimate.row_count));
  Estimate estimate{row_count,
                    (lookup.build_keys.empty() ? build_estimate.row_count : row_count) + 1,
                    build_estimate.get_total_cost() + estimate_hash_cost(build_estimate.row_count)};
  // In the order of the direct probes' index, the input can be merged with ascending probes.
  if (const ScanNode* probe = is_direct_selective ? find_filtered_scan(*direct.node) : nullptr;
      probe != nullptr && build_estimate.row_count > min_merged_row_count) {
    const PlanNodePtr sorted =
        optimize_node(node, local_conditions, {.ordering = {{probe->index->keys[0]}}}).node;
    build = sorted->estimate.cost < 1.5 * build_estimate.cost ? sorted : build;
  }
  lookup.build_row_count = build_estimate.row_count;
  std::vector<PlanNodePtr> children = {build};
  if (is_table && (is_direct_selective || request.is_start_count_unknown)) {
    // The operator applies the filter itself, so that it can pause the build after any row.
    if (const auto* filter = build->find_details<FilterNode>();
        filter != nullptr && !filter->is_one_time) {
      lookup.build_conditions = filter->conditions;
      children[0] = build->children[0];
    }
    children.push_back(direct.node);
    lookup.is_direct_selective = is_direct_selective;
    if (is_direct_selective) {
      lookup.sorted_key_count = move_sorted_keys_first(lookup, *children[0]);
      if (lookup.sorted_key_count > 0 &&
          find_expression(request.ascending_keys, *lookup.probe_keys[0])) {
        estimate.setup_cost = build->estimate.get_total_cost() + build_estimate.row_count;
      }
      // The operator ends up on whichever way is cheaper.
      const Estimate& direct_estimate = direct.node->estimate;
      estimate = {direct_estimate.row_count, direct_estimate.row_count + 1, estimate.setup_cost};
      const double saving_ratio = direct_estimate.get_total_cost(request.start_count) /
                                  estimate.get_total_cost(request.start_count);
      if (saving_ratio < 1 || is_writing() || request.is_start_count_unknown) {
        estimate = direct_estimate;
      }
      if (!request.is_start_count_unknown) {
        lookup.expects_build = saving_ratio > 2;
        lookup.expected_direct_cost =
            saving_ratio < 1 ? estimate.get_total_cost(request.start_count) : 0;
      }
    }
  }
  lookup.probe_conditions = std::move(residual_conditions);
  return {make_node(std::move(lookup), std::move(children), estimate)};
}

PlannedNode Optimizer::optimize_projection(const ProjectNode& projection, const PlanNodePtr& child,
                                           ExpressionList conditions, Request request) {
  if (projection.is_security_barrier) {
    return optimize_security_barrier(child, std::move(conditions), request);
  }
  ExpressionList pushed = push_conditions(conditions, projection.assignments, {}, {});
  if (!request.ordering.empty()) {
    request.ordering = substitute_ordering(std::move(request.ordering), projection.assignments);
    if (request.ordering.empty()) {
      request = request.keep_starts_only();
    }
  }
  PlannedNode result = optimize(child, std::move(pushed), request);
  result.node = add_filter(make_node(projection, {result.node}, result.node->estimate),
                           std::move(conditions));
  return result;
}

// A pushed condition may run on hidden rows, which decide whether AND and OR reach an operand. So
// each operand that can fail or have an effect is computed before the scan.
PlannedNode Optimizer::optimize_security_barrier(const PlanNodePtr& child,
                                                 ExpressionList conditions,
                                                 const Request& request) {
  const SlotSet& row_slots = child->produced_slots;
  ExpressionList pushed = extract_conditions(
      conditions, [&](const Expression& condition) { return is_leakproof(condition, row_slots); });
  ProjectNode operands;
  const auto replace_operand = [&](const ExpressionPtr& part) -> ExpressionPtr {
    if (part->slots.intersects(row_slots)) {
      return nullptr;
    }
    if (is_infallible(*part)) {
      return part;
    }
    operands.assignments.push_back({allocate_slot(), part});
    return make_slot_reference(operands.assignments.back().slot, part->type);
  };
  for (ExpressionPtr& condition : pushed) {
    condition = rewrite_expression(condition, replace_operand);
  }
  PlannedNode result = optimize(child, std::move(pushed), request);
  if (!operands.assignments.empty()) {
    const PlanNodePtr operand_row =
        make_node(std::move(operands), {make_node(SingleRowNode{}, {}, {1, 1})}, {1, 1});
    result.node = make_node(JoinNode{}, {operand_row, result.node}, result.node->estimate);
  }
  result.node = add_filter(result.node, std::move(conditions));
  return result;
}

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
    pushed = push_conditions(conditions, aggregate.keys, result_slots,
                             collect_inexact_slots(aggregate.keys));
    // Any order of the keys groups the input, so the parent's order is tried first.
    std::vector<SortKey> ordering = substitute_ordering(request.ordering, aggregate.keys);
    follows_requested_order =
        !ordering.empty() && std::ranges::all_of(ordering, [&](const SortKey& key) {
          return find_expression(keys, *key.expression).has_value();
        });
    if (!follows_requested_order) {
      ordering.clear();
    }
    const ExpressionList ordered_keys = get_key_expressions(ordering);
    for (const ExpressionPtr& key : keys) {
      if (!find_expression(ordered_keys, *key)) {
        ordering.push_back({key});
      }
    }
    child_request.ordering = std::move(ordering);
    if (request.row_limit && (follows_requested_order || request.ordering.empty())) {
      child_request.row_limit = *request.row_limit * selective_cost_ratio;
    }
  }

  PlannedNode input{plan_extreme_values(aggregate, node.children[0], request)};
  if (input.node == nullptr) {
    input = optimize(node.children[0], std::move(pushed), child_request);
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

// min() and max() of indexed values need only the first row of each index direction, and the
// aggregate gives the same results over those rows as over all.
PlanNodePtr Optimizer::plan_extreme_values(const AggregateNode& aggregate, const PlanNodePtr& child,
                                           const Request& request) {
  const PlanNode& source =
      child->find_details<FilterNode>() != nullptr ? *child->children[0] : *child;
  if (!aggregate.keys.empty() || !aggregate.grouping_sets.empty() || aggregate.calls.empty() ||
      child->is_volatile ||
      (source.find_details<ScanNode>() == nullptr &&
       source.find_details<SetOperationNode>() == nullptr) ||
      !has_search_budget()) {
    return nullptr;
  }
  std::vector<PlanNodePtr> branches;
  Estimate estimate{.row_count = 2};
  for (const AggregateCall& call : aggregate.calls) {
    const std::string& name = call.function.definition->name;
    if ((name != "min" && name != "max") || call.function.definition->routine_oid != 0 ||
        call.filter != nullptr || call.arguments[0]->is_volatile()) {
      return nullptr;
    }
    Request branch_request = request.keep_starts_only();
    const CollationId collation = call.function.collation;
    branch_request.ordering = {
        {call.arguments[0],
         {.is_descending = name == "max",
          .collation = collation == collations::c_utf8 ? CollationId() : collation}}};
    branch_request.row_limit = 1;
    const PlannedNode branch = optimize(
        child, {make_expression(ExpressionKind::is_not_null, types::boolean, call.arguments)},
        branch_request);
    if (!branch.is_ordered) {
      return nullptr;
    }
    branches.push_back(make_limit_of_one(branch.node));
    estimate.cost += branch_request.get_cost(branch.node->estimate, true) / request.start_count;
  }
  if (branches.size() == 1) {
    return make_node(branches[0]->details, branches[0]->children, estimate);
  }
  SetOperationNode append{.inputs = std::vector<ExpressionList>(branches.size())};
  return make_node(std::move(append), std::move(branches), estimate);
}

PlannedNode Optimizer::optimize_common_table_scan(const PlanNodePtr& node,
                                                  ExpressionList conditions,
                                                  const Request& request) {
  const auto& scan = std::get<CommonTableScanNode>(node->details);
  const CommonTable& table = *scan.table;
  if (table.is_inlinable && table.reference_count == 1) {
    ProjectNode projection;
    for (std::size_t index = 0; index < scan.slots.size(); ++index) {
      projection.assignments.push_back({scan.slots[index], table.outputs[index]});
    }
    return optimize_projection(projection, prune_columns(*table.root, collect_slots(table.outputs)),
                               std::move(conditions), request);
  }
  const Estimate& source = plan_common_table(table)->estimate;
  const PlanNodePtr result =
      make_node(scan, {}, {source.row_count, source.row_count, source.get_total_cost()});
  result->is_single_row = plan_common_table(table)->is_single_row;
  return {add_filter(result, std::move(conditions))};
}

// Nodes with one child that keep its order.
PlannedNode Optimizer::optimize_row_stream(const PlanNode& node, ExpressionList conditions,
                                           const Request& request) {
  PlanNodePtr child = node.children[0];
  // The slots that a condition may read and still be applied first.
  SlotSet passing_slots;
  SlotSet inexact_slots;
  Request child_request = request;
  child_request.bound_slot.reset();
  double row_count_factor = 1;
  NodeDetails details = node.details;
  std::visit(Overloaded{
                 [&](const UniqueNode& unique) {
                   passing_slots = collect_plain_slots(unique.keys);
                   inexact_slots = collect_inexact_slots(unique.keys);
                 },
                 [&](const WindowNode& window) {
                   passing_slots = collect_plain_slots(window.partition_keys);
                   inexact_slots = collect_inexact_slots(window.partition_keys);
                   if (window.order_keys.empty()) {
                     child_request.row_limit.reset();
                   }
                   if (ExpressionPtr count = find_row_number_bound(node, conditions)) {
                     child = make_node(
                         LimitNode{.count = std::move(count), .bound_slot = allocate_slot()},
                         {child});
                   }
                 },
                 [&](const SetFunctionNode& functions) {
                   passing_slots = child->produced_slots;
                   const bool has_set = std::ranges::any_of(functions.calls, [](const auto& call) {
                     return call.function.definition != nullptr;
                   });
                   row_count_factor = has_set ? assumed_function_row_count : 1;
                 },
                 [&](const LockNode& lock) {
                   passing_slots = child->produced_slots;
                   std::get<LockNode>(details).bound_slot = request.bound_slot;
                   if (std::ranges::none_of(lock.tables, [](const LockedTable& locked) {
                         return locked.clause.policy == LockWaitPolicy::skip_locked;
                       })) {
                     child_request.bound_slot = request.bound_slot;
                   }
                 },
                 [&](const auto&) { child_request = {}; },
             },
             node.details);
  const SlotSet own_slots = node.produced_slots.get_difference(child->produced_slots);
  if (collect_slots(get_key_expressions(child_request.ordering)).intersects(own_slots)) {
    child_request = request.keep_starts_only();
  }
  ExpressionList pushed = extract_conditions(conditions, [&](const Expression& condition) {
    return condition.slots.get_intersection(node.produced_slots).is_subset_of(passing_slots) &&
           !can_distinguish_equal_values(condition, inexact_slots);
  });
  if (auto* lock = std::get_if<LockNode>(&details)) {
    lock->recheck = list_recheck_steps(*lock, *child, pushed);
  } else if (auto* modify = std::get_if<ModifyNode>(&details)) {
    modify->recheck = list_recheck_steps(*modify, *child);
  }
  const PlannedNode input = optimize(child, std::move(pushed), child_request);
  Estimate estimate = input.node->estimate;
  estimate.row_count = scale_row_count(estimate.row_count, row_count_factor);
  estimate.cost += estimate.row_count;
  return {add_filter(make_node(std::move(details), {input.node}, estimate), std::move(conditions)),
          input.is_ordered};
}

ExpressionList Optimizer::simplify_conditions(const ExpressionList& conditions) {
  ExpressionList simplified;
  for (const ExpressionPtr& condition : conditions) {
    if (const ExpressionPtr branch = find_chosen_branch(*condition, estimator_)) {
      ExpressionList conjuncts;
      append_conjuncts(conjuncts, branch);
      std::ranges::copy(simplify_conditions(conjuncts), std::back_inserter(simplified));
      continue;
    }
    if (condition->kind != ExpressionKind::logical_or || condition->is_volatile()) {
      simplified.push_back(condition);
      continue;
    }
    ExpressionList alternatives = condition->arguments;
    bool is_true = false;
    std::erase_if(alternatives, [&](const ExpressionPtr& alternative) {
      const std::optional<bool> outcome = estimator_.decide_condition(alternative);
      is_true |= outcome == true;
      return outcome.has_value();
    });
    if (is_true) {
      continue;
    }
    if (alternatives.empty()) {
      simplified.push_back(condition);
      continue;
    }
    const ExpressionList common_conjuncts = extract_common_conjuncts(alternatives);
    simplified.insert(simplified.end(), common_conjuncts.begin(), common_conjuncts.end());
    if (common_conjuncts.empty() && alternatives.size() == condition->arguments.size()) {
      simplified.push_back(condition);
    } else if (!alternatives.empty()) {
      append_conjuncts(simplified, make_junction(ExpressionKind::logical_or, alternatives));
    }
  }
  return simplified;
}

PlanNodePtr Optimizer::add_filter(PlanNodePtr input, ExpressionList conditions,
                                  double read_fraction) {
  if (conditions.empty()) {
    return input;
  }
  Estimate estimate = input->estimate;
  const auto apply_selectivity = [&](const ExpressionList& applied) {
    estimate.row_count = scale_row_count(
        estimate.row_count,
        estimator_.estimate_selectivity(applied, input->produced_slots, estimate.row_count));
  };
  ExpressionList costly_conditions = extract_conditions(conditions, contains_subquery);
  apply_selectivity(conditions);
  for (ExpressionPtr& condition : costly_conditions) {
    // Probing an index per row beats reading a large IN subquery in full.
    if (const ExpressionPtr probe = convert_any_to_exists(condition)) {
      const double full_cost = plan_subquery(*condition->subquery)->estimate.get_total_cost();
      const PlanNodePtr probe_plan = plan_subquery(*probe->subquery);
      if (probe_plan->estimate.get_total_cost(selective_cost_ratio) < full_cost &&
          probe_plan->estimate.get_total_cost(estimate.row_count * read_fraction) <
              full_cost * hash_row_cost) {
        condition = probe;
      }
    }
    visit_expression(*condition, [&](const Expression& part) {
      if (part.subquery != nullptr) {
        const Estimate subquery_estimate = plan_subquery(*part.subquery)->estimate;
        const bool is_correlated = part.subquery->free_slots.intersects(input->produced_slots);
        estimate.setup_cost += subquery_estimate.get_total_cost(is_correlated ? 0 : 1);
        const double fraction = part.subquery->kind == SubqueryKind::exists
                                    ? 1 / std::max(subquery_estimate.row_count, 1.0)
                                    : 1;
        estimate.cost +=
            estimate.row_count * (is_correlated ? subquery_estimate.get_partial_cost(fraction) : 1);
      }
    });
    apply_selectivity({condition});
    conditions.push_back(condition);
  }
  return make_node(FilterNode{std::move(conditions)}, {std::move(input)}, estimate);
}

Slot Optimizer::allocate_slot() {
  body_.slot_names.emplace_back();
  return static_cast<Slot>(body_.slot_names.size() - 1);
}

PlanNodePtr Optimizer::make_limit_of_one(PlanNodePtr input) {
  return make_node(LimitNode{.count = make_constant(Value::from_integer(1), types::int8),
                             .bound_slot = allocate_slot()},
                   {std::move(input)}, {1, seek_cost});
}

bool Optimizer::has_search_budget() const {
  return step_count_ < max_search_step_count;
}

}  // namespace quorate::sql

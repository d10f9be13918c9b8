// The order of joins. Inner joins are flattened and ordered greedily; an outer join keeps its
// sides.

#include <algorithm>
#include <cmath>
#include <map>

#include "sql/planner/optimizer.h"
#include "sql/planner/predicates.h"

namespace quorate::sql {
namespace {

// With more inputs, only the cheapest one is tried as the first.
constexpr std::size_t max_exhaustive_start_count = 10;

bool rejects_nulls_of(const ExpressionList& conditions, const PlanNode& side) {
  return std::ranges::any_of(conditions, [&](const ExpressionPtr& condition) {
    return is_null_rejecting(*condition, side.produced_slots);
  });
}

// An outer join whose rows of NULLs the conditions above it reject is a simpler join.
PlanNodePtr simplify_outer_join(const PlanNodePtr& node, const ExpressionList& conditions) {
  JoinNode join = std::get<JoinNode>(node->details);
  const bool keeps_left_rows =
      join.kind != JoinKind::inner && !rejects_nulls_of(conditions, *node->children[1]);
  const bool keeps_right_rows =
      join.kind == JoinKind::full && !rejects_nulls_of(conditions, *node->children[0]);
  const JoinKind kind = keeps_left_rows && keeps_right_rows   ? JoinKind::full
                        : keeps_left_rows || keeps_right_rows ? JoinKind::left
                                                              : JoinKind::inner;
  if (kind == std::exchange(join.kind, kind)) {
    return node;
  }
  return keeps_right_rows ? make_node(std::move(join), {node->children[1], node->children[0]})
                          : make_node(std::move(join), node->children);
}

// Expressions by each of which the rows of a physical node ascend.
ExpressionList list_ascending_keys(const PlanNode& node) {
  if (const auto* scan = node.find_details<ScanNode>()) {
    if (scan->index == nullptr || scan->is_backward || scan->key_set != nullptr) {
      return {};
    }
    const ExpressionList& keys = scan->index->keys;
    return {scan->key_prefix.size() < keys.size() ? keys[scan->key_prefix.size()]
                                                  : scan->table->indexes[0].keys[0]};
  }
  if (!is_row_by_row(node)) {
    return {};
  }
  ExpressionList keys = list_ascending_keys(*node.children[0]);
  if (const auto* lookup = node.children.back()->find_details<LookupNode>();
      lookup != nullptr && lookup->sorted_key_count > 0 &&
      find_expression(keys, *lookup->probe_keys[0])) {
    keys.push_back(lookup->build_keys[0]);
  }
  return keys;
}

Estimate estimate_nested_loop(const Estimate& left, const Estimate& right) {
  const double row_count = scale_row_count(left.row_count, right.row_count);
  return {row_count, left.cost + left.row_count * right.cost, left.setup_cost + right.setup_cost,
          left.startup_cost};
}

PlanNodePtr make_hash_join(JoinNode join, const PlanNodePtr& left, const PlanNodePtr& right) {
  const Estimate estimate{left->estimate.row_count + right->estimate.row_count,
                          left->estimate.cost + left->estimate.row_count + right->estimate.cost +
                              estimate_hash_cost(right->estimate.row_count),
                          left->estimate.setup_cost + right->estimate.setup_cost,
                          right->estimate.cost};
  return make_node(std::move(join), {left, right}, estimate);
}

}  // namespace

class JoinPlanner {
 public:
  JoinPlanner(Optimizer& optimizer, const Request& request)
      : optimizer_(optimizer),
        request_(request),
        bound_slot_(std::exchange(request_.bound_slot, {})) {}

  PlannedNode plan(const PlanNodePtr& original_node, ExpressionList conditions) {
    const PlanNodePtr node = simplify_outer_join(original_node, conditions);
    const JoinKind kind = std::get<JoinNode>(node->details).kind;
    if (kind != JoinKind::inner) {
      return kind == JoinKind::left ? plan_left_join(*node, std::move(conditions))
                                    : plan_full_join(*node, std::move(conditions));
    }
    conditions_ = std::move(conditions);
    region_slots_ = node->produced_slots;
    collect_inputs(node);
    ExpressionList volatile_conditions = extract_conditions(conditions_, &Expression::is_volatile);
    conditions_ = optimizer_.simplify_conditions(conditions_);
    propagate_constants();
    derive_restrictions();
    PlannedNode result = plan_inner_joins();
    result.node = optimizer_.add_filter(result.node, std::move(volatile_conditions));
    return result;
  }

 private:
  struct PartialJoin {
    PlannedNode planned;
    SlotSet slots;
    std::vector<bool> has_input;
  };

  [[nodiscard]] Request make_whole_input_request() const {
    Request request = request_.keep_starts_only();
    request.is_join_input = true;
    return request;
  }

  // The request for the first input: its order is the join's, if the keys read nothing else.
  [[nodiscard]] Request make_first_request(const PlanNode& input, const SlotSet& join_slots) const {
    const SlotSet key_slots = collect_slots(get_key_expressions(request_.ordering));
    Request request = make_whole_input_request();
    if (key_slots.get_intersection(join_slots).is_subset_of(input.produced_slots)) {
      request.ordering = request_.ordering;
      request.row_limit = request_.row_limit;
    }
    return request;
  }

  [[nodiscard]] Request make_next_request(const PlanNode& left, const SlotSet& left_slots) const {
    Request request = request_.keep_starts_only();
    if (!left.is_single_row) {
      request.start_count *= std::max(left.estimate.row_count * read_fraction_, 2.0);
      request.varying_slots = left_slots;
      request.is_start_count_unknown = false;
      if (request_.start_count <= 1) {
        request.ascending_keys = list_ascending_keys(left);
      }
    } else {
      request.varying_slots.insert_all(left_slots);
    }
    return request;
  }

  static PlannedNode join_nodes(JoinKind kind, const PlannedNode& left, const PlanNodePtr& right) {
    Estimate estimate = estimate_nested_loop(left.node->estimate, right->estimate);
    if (kind == JoinKind::left) {
      estimate.row_count = std::max(estimate.row_count, left.node->estimate.row_count);
    }
    return {make_node(JoinNode{.kind = kind}, {left.node, right}, estimate), left.is_ordered};
  }

  PlannedNode plan_left_join(const PlanNode& node, ExpressionList conditions) {
    const PlanNodePtr& left = node.children[0];
    const PlanNodePtr& right = node.children[1];
    ExpressionList left_conditions =
        extract_conditions(conditions, [&](const Expression& condition) {
          return !condition.slots.intersects(right->produced_slots);
        });
    Request left_request = make_first_request(*left, node.produced_slots);
    // Every left row yields a row, so the join's first rows need only the first left rows.
    if (conditions.empty() && !left_request.ordering.empty() && !node.is_volatile &&
        std::ranges::none_of(get_key_expressions(request_.ordering), &Expression::is_volatile)) {
      left_request.bound_slot = bound_slot_;
    }
    const PlannedNode planned_left =
        left_request.bound_slot
            ? PlannedNode{optimizer_.plan_sorted_input(left, left_conditions, left_request), true}
            : optimizer_.optimize(left, std::move(left_conditions), left_request);
    read_fraction_ = conditions.empty()
                         ? request_.get_read_fraction(planned_left.node->estimate.row_count,
                                                      planned_left.is_ordered)
                         : 1;
    const PlannedNode planned_right = optimizer_.optimize(
        make_node(FilterNode{std::get<JoinNode>(node.details).conditions}, {right}), {},
        make_next_request(*planned_left.node, left->produced_slots));
    PlannedNode result = join_nodes(JoinKind::left, planned_left, planned_right.node);
    // If the right side would be hashed and is much larger, the left side is hashed instead.
    const PlanNode& lookup_node = *planned_right.node;
    const auto* lookup = lookup_node.find_details<LookupNode>();
    if (lookup != nullptr && lookup_node.children.size() == 1 && !lookup->build_keys.empty() &&
        request_.start_count <= 1 &&
        !lookup_node.children[0]->free_slots.intersects(left->produced_slots) &&
        2 * planned_left.node->estimate.row_count < lookup_node.children[0]->estimate.row_count) {
      const double row_count = result.node->estimate.row_count;
      result = {make_hash_join(
          {JoinKind::right, lookup->probe_conditions, lookup->build_keys, lookup->probe_keys},
          lookup_node.children[0], planned_left.node)};
      result.node->estimate.row_count = row_count;
    }
    // The right side's statistics do not count the NULLs of unmatched rows.
    constexpr double assumed_unmatched_fraction = 0.1;
    const double unmatched_row_count =
        planned_left.node->estimate.row_count * assumed_unmatched_fraction;
    result.node = optimizer_.add_filter(result.node, std::move(conditions));
    result.node->estimate.row_count =
        std::max(result.node->estimate.row_count, unmatched_row_count);
    return result;
  }

  PlannedNode plan_full_join(const PlanNode& node, ExpressionList conditions) {
    JoinNode join = std::get<JoinNode>(node.details);
    std::erase_if(join.conditions, [&](const ExpressionPtr& condition) {
      const auto key = match_hash_key(*condition, node.children[1]->produced_slots);
      if (key) {
        join.left_keys.push_back(key->outer);
        join.right_keys.push_back(key->inner);
      }
      return key.has_value();
    });
    const PlanNodePtr left =
        optimizer_.optimize(node.children[0], {}, request_.keep_starts_only()).node;
    const PlanNodePtr right =
        optimizer_.optimize(node.children[1], {}, request_.keep_starts_only()).node;
    return {
        optimizer_.add_filter(make_hash_join(std::move(join), left, right), std::move(conditions))};
  }

  void collect_inputs(const PlanNodePtr& original_node) {
    check_stack_space();
    const PlanNodePtr node = original_node->find_details<JoinNode>() != nullptr
                                 ? simplify_outer_join(original_node, conditions_)
                                 : original_node;
    const auto* join = node->find_details<JoinNode>();
    const auto* filter = node->find_details<FilterNode>();
    const ExpressionList* conditions = nullptr;
    if (join != nullptr && join->kind == JoinKind::inner) {
      conditions = &join->conditions;
    } else if (filter != nullptr && !node->is_volatile) {
      conditions = &filter->conditions;
    } else {
      inputs_.push_back(node);
      return;
    }
    conditions_.insert(conditions_.end(), conditions->begin(), conditions->end());
    for (const PlanNodePtr& child : node->children) {
      collect_inputs(child);
    }
  }

  // `a = b AND a = 1` implies `b = 1`, which has statistics and lets the input of b come first.
  void propagate_constants() {
    for (const ExpressionPtr& condition : ExpressionList(conditions_)) {
      if (condition->kind != ExpressionKind::comparison ||
          condition->comparison != Comparison::equal ||
          !std::ranges::all_of(condition->arguments, &Expression::is_slot)) {
        continue;
      }
      for (const std::size_t side : {0, 1}) {
        const ExpressionPtr operand =
            find_invariant_operand(conditions_, *condition->arguments[side]);
        if (operand != nullptr &&
            find_invariant_operand(conditions_, *condition->arguments[1 - side]) == nullptr) {
          Expression derived = *condition;
          derived.arguments = {condition->arguments[1 - side], operand};
          conditions_.push_back(make_expression(std::move(derived)));
        }
      }
    }
  }

  // `(a = 1 AND b = 2) OR (a = 3 AND b = 4)` implies `a = 1 OR a = 3`, which precedes the join.
  void derive_restrictions() {
    for (const ExpressionPtr& condition : ExpressionList(conditions_)) {
      for (const PlanNodePtr& input : inputs_) {
        const SlotSet& slots = input->produced_slots;
        if (condition->kind != ExpressionKind::logical_or || !condition->slots.intersects(slots) ||
            condition->slots.get_intersection(region_slots_).is_subset_of(slots)) {
          continue;
        }
        if (ExpressionPtr restriction = derive_restriction(*condition, slots)) {
          conditions_.push_back(std::move(restriction));
        }
      }
    }
  }

  // A LATERAL input must follow the inputs that it reads.
  [[nodiscard]] bool can_follow(std::size_t input_index, const SlotSet& left_slots) const {
    return inputs_[input_index]
        ->free_slots.get_intersection(region_slots_)
        .is_subset_of(left_slots);
  }

  // Plans an input with the conditions that first become applicable at it.
  const PlannedNode& plan_input(std::size_t input_index, const PartialJoin* left,
                                const Request& request) {
    const PlanNodePtr& input = inputs_[input_index];
    ExpressionList conditions;
    for (const ExpressionPtr& condition : conditions_) {
      if ((left == nullptr || condition->slots.intersects(input->produced_slots)) &&
          std::ranges::all_of(condition->slots, [&](Slot slot) {
            return input->produced_slots.contains(slot) || !region_slots_.contains(slot) ||
                   (left != nullptr && left->slots.contains(slot));
          })) {
        conditions.push_back(condition);
      }
    }
    ExpressionList ascending_keys = request.ascending_keys;
    std::erase_if(ascending_keys, [slots = collect_slots(conditions)](const ExpressionPtr& key) {
      return !key->slots.intersects(slots);
    });
    const auto get_bit_count = [](double count) {
      return static_cast<int>(std::ceil(std::log2(std::min(count, 1e30))));
    };
    PlannedNode& planned =
        planned_inputs_[{input_index, left != nullptr ? get_bit_count(request.start_count) : -1,
                         get_bit_count(request.row_limit.value_or(0) + 1), request.ordering.empty(),
                         conditions, ascending_keys}];
    if (planned.node == nullptr) {
      planned = optimizer_.optimize(input, std::move(conditions), request);
    }
    return planned;
  }

  PlannedNode complete_join(std::size_t first_index, const PlannedNode& first_input) {
    PartialJoin join{first_input, inputs_[first_index]->produced_slots,
                     std::vector<bool>(inputs_.size())};
    join.has_input[first_index] = true;
    for (std::size_t joined_count = 1; joined_count < inputs_.size(); ++joined_count) {
      optimizer_.context_.check_interrupts();
      const Request request = make_next_request(*join.planned.node, join.slots);
      std::optional<std::size_t> best_index;
      PlanNodePtr best_node;
      std::pair<bool, double> best_cost;
      for (std::size_t index = 0; index < inputs_.size(); ++index) {
        if (join.has_input[index] || !can_follow(index, join.slots)) {
          continue;
        }
        const PlanNodePtr& node = plan_input(index, &join, request).node;
        const Estimate estimate = estimate_nested_loop(join.planned.node->estimate, node->estimate);
        // Each row costs at least a seek in the joins that follow.
        const double total_cost =
            estimate.setup_cost + (estimate.cost + estimate.row_count * seek_cost) *
                                      request_.start_count * read_fraction_;
        // A cross product comes last whatever its estimate, because a wrong one costs the most.
        const std::pair cost(!node->is_single_row && !node->free_slots.intersects(join.slots),
                             total_cost);
        if (!best_index || cost < best_cost) {
          std::tie(best_index, best_node, best_cost) = std::tuple(index, node, cost);
        }
        if (!optimizer_.has_search_budget()) {
          break;
        }
        ++optimizer_.step_count_;
      }
      join.planned = join_nodes(JoinKind::inner, join.planned, best_node);
      join.slots.insert_all(inputs_[*best_index]->produced_slots);
      join.has_input[*best_index] = true;
    }
    return join.planned;
  }

  PlannedNode plan_inner_joins() {
    std::vector<std::size_t> first_indexes;
    for (std::size_t index = 0; index < inputs_.size(); ++index) {
      if (can_follow(index, {}) && (first_indexes.empty() || optimizer_.has_search_budget())) {
        first_indexes.push_back(index);
      }
    }
    if (inputs_.size() > max_exhaustive_start_count) {
      first_indexes = {*std::ranges::min_element(first_indexes, {}, [&](std::size_t index) {
        return plan_input(index, nullptr, make_whole_input_request()).node->estimate.row_count;
      })};
    }
    PlannedNode best;
    const auto consider_join = [&](const PlannedNode& candidate) {
      if (best.node == nullptr ||
          request_.get_cost(candidate.node->estimate, candidate.is_ordered) <
              request_.get_cost(best.node->estimate, best.is_ordered)) {
        best = candidate;
      }
    };
    for (const std::size_t index : first_indexes) {
      if (best.node != nullptr && !optimizer_.has_search_budget()) {
        break;
      }
      read_fraction_ = 1;
      const PlannedNode& whole_input = plan_input(index, nullptr, make_whole_input_request());
      const PlannedNode whole_join = complete_join(index, whole_input);
      consider_join(whole_join);
      // Now that the join's row count is known, so is the part of the input that a limit reads.
      Request request = make_first_request(*inputs_[index], region_slots_);
      read_fraction_ = request.get_read_fraction(whole_join.node->estimate.row_count, true);
      if ((!request.ordering.empty() || read_fraction_ < 1) && optimizer_.has_search_budget()) {
        if (request.row_limit) {
          *request.row_limit *=
              whole_input.node->estimate.row_count / whole_join.node->estimate.row_count;
        }
        if (const PlannedNode& input = plan_input(index, nullptr, request);
            input.is_ordered || request.ordering.empty()) {
          consider_join(complete_join(index, input));
        }
      }
    }
    return best;
  }

  Optimizer& optimizer_;
  Request request_;
  std::optional<Slot> bound_slot_;
  std::vector<PlanNodePtr> inputs_;
  ExpressionList conditions_;
  SlotSet region_slots_;
  // The fraction of its rows that the parent reads from the join order under consideration.
  double read_fraction_ = 1;
  // By input, the magnitudes of its start count and row limit, whether an order is requested,
  // its conditions, and the ascending keys that they read.
  std::map<std::tuple<std::size_t, int, int, bool, ExpressionList, ExpressionList>, PlannedNode>
      planned_inputs_;
};

PlannedNode Optimizer::optimize_join(const PlanNodePtr& node, ExpressionList conditions,
                                     const Request& request) {
  return JoinPlanner(*this, request).plan(node, std::move(conditions));
}

}  // namespace quorate::sql

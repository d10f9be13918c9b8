#include "sql/planner/recheck_steps.h"

#include <algorithm>
#include <utility>

namespace quorate::sql {
namespace {

// Appends the conditions that each row of `node` satisfies. Those of a LATERAL subquery may read
// the row on its left.
void append_lateral_conditions(const PlanNode& node, ExpressionList& conditions) {
  check_stack_space();
  if (const auto* join = node.find_details<JoinNode>()) {
    if (join->kind == JoinKind::inner || join->kind == JoinKind::left) {
      append_lateral_conditions(*node.children[0], conditions);
    }
    if (join->kind == JoinKind::inner) {
      append_lateral_conditions(*node.children[1], conditions);
      conditions.insert(conditions.end(), join->conditions.begin(), join->conditions.end());
    }
  } else if (const auto* filter = node.find_details<FilterNode>()) {
    append_lateral_conditions(*node.children[0], conditions);
    conditions.insert(conditions.end(), filter->conditions.begin(), filter->conditions.end());
  } else if (node.find_details<ProjectNode>() != nullptr) {
    append_lateral_conditions(*node.children[0], conditions);
  }
}

// Collects, from the scans upwards, the expressions that a later version of a row can change.
class RecheckCollector {
 public:
  void add_table(const Relation& table, Slot first_slot) {
    table_slots_.insert(first_slot);
    for (std::size_t index = 0; index < table.columns.size(); ++index) {
      const auto column = static_cast<ColumnIndex>(index);
      // The versions of a row have one clustered key.
      if (table.partitioning || std::ranges::count(table.get_clustered_index().keys,
                                                   std::optional(column), &IndexKey::column) == 0) {
        changing_slots_.insert(first_slot + column);
      }
    }
  }

  void visit_node(const PlanNode& node) {
    check_stack_space();
    if (const auto* join = node.find_details<JoinNode>()) {
      visit_join(*join, *node.children[0], *node.children[1]);
    } else if (const auto* filter = node.find_details<FilterNode>()) {
      visit_node(*node.children[0]);
      add_conditions(filter->conditions);
    } else if (const auto* projection = node.find_details<ProjectNode>()) {
      visit_node(*node.children[0]);
      add_assignments(projection->assignments);
    } else if (node.find_details<SortNode>() != nullptr ||
               node.find_details<SetFunctionNode>() != nullptr) {
      visit_node(*node.children[0]);
    }
  }

  // Returns whether it has added a step.
  bool add_conditions(const ExpressionList& conditions) {
    RecheckStep step;
    std::ranges::copy_if(conditions, std::back_inserter(step.conditions),
                         [this](const ExpressionPtr& condition) { return may_change(*condition); });
    if (step.conditions.empty()) {
      return false;
    }
    steps_.push_back(std::move(step));
    return true;
  }

  [[nodiscard]] std::vector<RecheckStep> take_steps() { return std::move(steps_); }

 private:
  [[nodiscard]] bool may_change(const Expression& expression) const {
    return expression.slots.intersects(changing_slots_);
  }

  void visit_join(const JoinNode& join, const PlanNode& left, const PlanNode& right) {
    // MERGE has its target on the nullable side, and handles a failed condition itself.
    if (join.kind == JoinKind::inner || table_slots_.intersects(right.produced_slots)) {
      visit_node(left);
      visit_node(right);
      add_conditions(join.conditions);
    } else if (join.kind == JoinKind::left) {
      visit_node(left);
      ExpressionList conditions = join.conditions;
      append_lateral_conditions(right, conditions);
      if (add_conditions(conditions)) {
        steps_.back().nullable_slots.assign(right.produced_slots.begin(),
                                            right.produced_slots.end());
        changing_slots_.insert_all(right.produced_slots);
      }
    }
  }

  void add_assignments(const std::vector<Assignment>& assignments) {
    for (const Assignment& assignment : assignments) {
      if (may_change(*assignment.expression)) {
        steps_.push_back({.assignments = {assignment}});
        changing_slots_.insert(assignment.slot);
      }
    }
  }

  // The first slot of each locked table.
  SlotSet table_slots_;
  SlotSet changing_slots_;
  std::vector<RecheckStep> steps_;
};

}  // namespace

std::vector<RecheckStep> list_recheck_steps(const LockNode& lock, const PlanNode& input,
                                            const ExpressionList& conditions) {
  RecheckCollector collector;
  for (const auto& [table, clause] : lock.tables) {
    collector.add_table(*table->relation, table->first_slot);
  }
  collector.visit_node(input);
  collector.add_conditions(conditions);
  return collector.take_steps();
}

std::vector<RecheckStep> list_recheck_steps(const ModifyNode& modify, const PlanNode& input) {
  if (modify.command == CommandKind::insert || modify.write_plan == nullptr) {
    return {};
  }
  RecheckCollector collector;
  collector.add_table(*modify.table, modify.old_row_slot);
  collector.visit_node(input);
  return collector.take_steps();
}

}  // namespace quorate::sql

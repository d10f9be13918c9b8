#include <algorithm>

#include "sql/planner/optimizer.h"
#include "sql/table/index_cursor.h"

namespace quorate::sql {
namespace {

std::vector<Slot> list_slots_of(const SlotSet& slots, const PlanNode& node) {
  const SlotSet common_slots = slots.get_intersection(node.produced_slots);
  return {common_slots.begin(), common_slots.end()};
}

void prune_scan(ScanNode& scan, const SlotSet& needed_slots) {
  for (const Slot slot : needed_slots) {
    scan.needed_columns.push_back(slot - scan.table->first_slot);
  }
  if (scan.index != nullptr) {
    scan.layout = std::make_shared<ScanLayout>(*scan.table->relation, *scan.index->index,
                                               scan.needed_columns);
  }
}

void prune_append(SetOperationNode& append, const SlotSet& needed_slots) {
  for (std::size_t column = append.slots.size(); column-- > 0;) {
    if (needed_slots.contains(append.slots[column]) ||
        std::ranges::any_of(append.inputs, [&](const ExpressionList& input) {
          return input[column]->is_volatile();
        })) {
      continue;
    }
    const auto offset = static_cast<std::ptrdiff_t>(column);
    append.slots.erase(append.slots.begin() + offset);
    for (ExpressionList& input : append.inputs) {
      input.erase(input.begin() + offset);
    }
  }
}

}  // namespace

PlanNodePtr prune_columns(const PlanNode& node, const SlotSet& requested_slots) {
  check_stack_space();
  const SlotSet needed_slots = requested_slots.get_intersection(node.produced_slots);
  const auto is_unneeded = [&](const auto& call) { return !needed_slots.contains(call.slot); };
  NodeDetails details = node.details;
  std::visit(Overloaded{
                 [&](ScanNode& scan) { prune_scan(scan, needed_slots); },
                 [&](ProjectNode& projection) {
                   std::erase_if(projection.assignments, [&](const Assignment& assignment) {
                     return is_unneeded(assignment) && !assignment.expression->is_volatile();
                   });
                 },
                 [&](AggregateNode& aggregate) { std::erase_if(aggregate.calls, is_unneeded); },
                 [&](SetOperationNode& operation) {
                   if (operation.kind == SetOperationKind::append) {
                     prune_append(operation, needed_slots);
                   }
                 },
                 [&](SortNode& sort) { sort.saved_slots = list_slots_of(needed_slots, node); },
                 [&](WindowNode& window) {
                   std::erase_if(window.calls, is_unneeded);
                   window.saved_slots = list_slots_of(needed_slots, *node.children[0]);
                 },
                 [&](LookupNode& lookup) {
                   SlotSet slots = collect_slots(lookup.probe_conditions);
                   slots.insert_all(needed_slots);
                   lookup.saved_slots = list_slots_of(slots, *node.children[0]);
                 },
                 [&](JoinNode& join) {
                   SlotSet slots = collect_slots(join.conditions);
                   slots.insert_all(needed_slots);
                   join.left_slots = list_slots_of(slots, *node.children[0]);
                   join.right_slots = list_slots_of(slots, *node.children[1]);
                 },
                 [](auto&) {},
             },
             details);

  const auto* projection = std::get_if<ProjectNode>(&details);
  const auto* window = std::get_if<WindowNode>(&details);
  if ((projection != nullptr && projection->assignments.empty()) ||
      (window != nullptr && window->calls.empty())) {
    return prune_columns(*node.children[0], needed_slots);
  }
  SlotSet child_slots = collect_read_slots(details);
  child_slots.insert_all(needed_slots);
  // Right to left, because the right side of a join reads the left.
  std::vector<PlanNodePtr> children(node.children.size());
  for (std::size_t index = children.size(); index-- > 0;) {
    children[index] = prune_columns(*node.children[index], child_slots);
    child_slots.insert_all(children[index]->free_slots);
  }
  return make_node(std::move(details), std::move(children), node.estimate);
}

}  // namespace quorate::sql

#include <algorithm>

#include "sql/planner/optimizer.h"
#include "sql/planner/predicates.h"
#include "sql/table/index_cursor.h"
#include "sql/table/write_plan.h"

namespace quorate::sql {
namespace {

std::vector<Slot> list_slots_of(const SlotSet& slots, const PlanNode& node) {
  const SlotSet common_slots = slots.get_intersection(node.produced_slots);
  return {common_slots.begin(), common_slots.end()};
}

// A left join to a unique key neither adds nor removes rows.
bool is_removable_join(const PlanNode& node, const SlotSet& needed_slots) {
  const auto* join = node.find_details<JoinNode>();
  if (join == nullptr || join->kind != JoinKind::left || node.is_volatile) {
    return false;
  }
  const PlanNode& right = *node.children[1];
  const auto* scan = right.find_details<ScanNode>();
  const auto is_joined_key = [&](const ExpressionPtr& key) {
    return key->is_slot() &&
           std::ranges::any_of(join->conditions, [&](const ExpressionPtr& condition) {
             const auto restriction = match_restriction(*condition, *key, right.produced_slots);
             return restriction && restriction->comparison == Comparison::equal;
           });
  };
  return scan != nullptr && !needed_slots.intersects(right.produced_slots) &&
         std::ranges::any_of(scan->table->indexes, [&](const BoundIndex& index) {
           return index.index->is_unique && index.index->is_ready &&
                  index.index->predicate.empty() && std::ranges::all_of(index.keys, is_joined_key);
         });
}

void prune_scan(ScanNode& scan, SlotSet needed_slots, const SlotSet& row_slots) {
  needed_slots.insert_all(collect_slots(scan.entry_conditions).get_intersection(row_slots));
  bool calls_routine = false;
  if (scan.index != nullptr) {
    ExpressionList expressions = scan.index->keys;
    std::ranges::copy(scan.index->predicate_conjuncts, std::back_inserter(expressions));
    calls_routine = std::ranges::any_of(expressions, &Expression::calls_routine);
    if (calls_routine) {
      needed_slots.insert_all(collect_slots(expressions));
    }
  }
  scan.needed_columns.clear();
  scan.unread_columns.clear();
  for (const Slot slot : needed_slots) {
    scan.needed_columns.push_back(slot - scan.table->first_slot);
  }
  if (scan.index != nullptr) {
    scan.layout = std::make_shared<ScanLayout>(*scan.table->relation, *scan.index->index,
                                               scan.needed_columns, calls_routine);
  }
}

// Adds the slots that `node` and its descendants read, and their physical scans of `target_slot`.
void inspect_input(PlanNode& node, Slot target_slot, SlotSet& read_slots,
                   std::vector<ScanNode*>& target_scans) {
  check_stack_space();
  read_slots.insert_all(collect_read_slots(node.details));
  if (auto* scan = std::get_if<ScanNode>(&node.details);
      scan != nullptr && scan->index != nullptr && scan->table->first_slot == target_slot) {
    target_scans.push_back(scan);
  }
  for (const PlanNodePtr& child : node.children) {
    inspect_input(*child, target_slot, read_slots, target_scans);
  }
}

// Spares the scan of the target the external values that neither the statement nor the table's
// write plan uses. `input` has just been pruned, so no other plan shares its nodes.
void select_unread_columns(const NodeDetails& details, PlanNode& input, SlotSet read_slots) {
  const auto& modify = std::get<ModifyNode>(details);
  if (modify.write_plan == nullptr || modify.command == CommandKind::insert) {
    return;
  }
  std::vector<ScanNode*> scans;
  inspect_input(input, modify.old_row_slot, read_slots, scans);
  visit_node_expressions(
      details, [&](const ExpressionPtr& expression) { read_slots.insert_all(expression->slots); });
  for (ScanNode* scan : scans) {
    scan->unread_columns = modify.write_plan->list_uninspected_columns();
    std::erase_if(scan->unread_columns, [&](ColumnIndex column) {
      return read_slots.contains(modify.old_row_slot + column) ||
             read_slots.contains(modify.new_row_slot + column);
    });
    scan->layout = std::make_shared<ScanLayout>(
        *scan->table->relation, *scan->index->index, scan->needed_columns,
        scan->layout->may_have_stale_entries(), scan->unread_columns);
  }
}

void prune_append(SetOperationNode& append, const SlotSet& needed_slots) {
  for (std::size_t column = append.slots.size(); column-- > 0;) {
    if (needed_slots.contains(append.slots[column]) ||
        std::ranges::any_of(append.inputs, [&](const ExpressionList& input) {
          return input[column]->has_volatile_call;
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

PlanNodePtr prune_node(const PlanNode& node, const SlotSet& needed_slots) {
  if (is_removable_join(node, needed_slots)) {
    return prune_columns(*node.children[0], needed_slots);
  }
  if (const auto* scan = node.find_details<ScanNode>(); scan != nullptr && !node.children.empty()) {
    const SlotSet key_slots = collect_slots(scan->table->indexes[0].keys);
    SlotSet slots = needed_slots;
    slots.insert_all(key_slots);
    ScanNode pruned = *scan;
    prune_scan(pruned, slots, node.produced_slots);
    return make_node(std::move(pruned), {prune_columns(*node.children[0], key_slots)},
                     node.estimate);
  }
  const auto is_unneeded = [&](const auto& call) { return !needed_slots.contains(call.slot); };
  // A volatile function may write.
  const auto is_removable_call = [&]<typename Call>(const Call& call) {
    ExpressionList inputs = call.arguments;
    if constexpr (std::is_same_v<Call, AggregateCall>) {
      std::ranges::transform(call.order_keys, std::back_inserter(inputs), &SortKey::expression);
    }
    return is_unneeded(call) && std::ranges::none_of(inputs, &Expression::has_volatile_call) &&
           (call.filter == nullptr || !call.filter->has_volatile_call);
  };
  NodeDetails details = node.details;
  std::visit(
      Overloaded{
          [&](ScanNode& scan) { prune_scan(scan, needed_slots, node.produced_slots); },
          [&](ProjectNode& projection) {
            std::erase_if(projection.assignments, [&](const Assignment& assignment) {
              return is_unneeded(assignment) && !assignment.expression->has_volatile_call;
            });
          },
          [&](AggregateNode& aggregate) { std::erase_if(aggregate.calls, is_removable_call); },
          [&](SetOperationNode& operation) {
            if (operation.kind == SetOperationKind::append) {
              prune_append(operation, needed_slots);
            }
          },
          [&](SortNode& sort) { sort.saved_slots = list_slots_of(needed_slots, node); },
          [&](WindowNode& window) {
            std::erase_if(window.calls, is_removable_call);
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
  if ((projection != nullptr && projection->assignments.empty() && !projection->runs_once &&
       !projection->is_security_barrier) ||
      (window != nullptr && window->calls.empty())) {
    return prune_columns(*node.children[0], needed_slots);
  }
  SlotSet child_slots = collect_read_slots(details);
  child_slots.insert_all(needed_slots);
  // Right to left, because the right side of a join reads the left.
  std::vector<PlanNodePtr> children(node.children.size());
  for (std::size_t index = children.size(); index-- > 0;) {
    const PlanNode& child = *node.children[index];
    children[index] = prune_columns(child, child_slots);
    // A volatile LATERAL input runs again for each outer row only while it reads that row.
    if (child.is_volatile && std::holds_alternative<JoinNode>(details) &&
        !child.free_slots.is_subset_of(children[index]->free_slots)) {
      children[index] = prune_columns(child, child.produced_slots);
    }
    child_slots.insert_all(children[index]->free_slots);
  }
  if (std::holds_alternative<ModifyNode>(details)) {
    select_unread_columns(details, *children[0], needed_slots);
  }
  return make_node(std::move(details), std::move(children), node.estimate);
}

}  // namespace

PlanNodePtr prune_columns(const PlanNode& node, const SlotSet& requested_slots) {
  check_stack_space();
  PlanNodePtr pruned = prune_node(node, requested_slots.get_intersection(node.produced_slots));
  pruned->output_slots = list_slots_of(requested_slots, *pruned);
  return pruned;
}

}  // namespace quorate::sql

#include "sql/expression/plan_node.h"

#include <algorithm>

namespace quorate::sql {
namespace {

class ExpressionWalker {
 public:
  explicit ExpressionWalker(absl::FunctionRef<void(ExpressionPtr&)> visitor) : visitor_(visitor) {}

  void operator()(ScanNode& node) {
    walk_all(node.key_prefix, node.key_set, node.lower_bound.expression,
             node.upper_bound.expression, node.entry_conditions);
    for (TokenCondition& condition : node.token_conditions) {
      walk(condition.operand);
    }
  }
  void operator()(ValuesNode& node) { walk(node.rows); }
  void operator()(FilterNode& node) { walk(node.conditions); }
  void operator()(ProjectNode& node) { walk(node.assignments); }
  void operator()(JoinNode& node) { walk_all(node.conditions, node.left_keys, node.right_keys); }
  void operator()(LookupNode& node) {
    walk_all(node.build_keys, node.probe_keys, node.build_conditions, node.probe_conditions);
  }
  void operator()(AggregateNode& node) { walk_all(node.keys, node.calls); }
  void operator()(SortNode& node) { walk(node.keys); }
  void operator()(UniqueNode& node) { walk(node.keys); }
  void operator()(LimitNode& node) { walk_all(node.count, node.offset, node.tie_keys); }
  void operator()(SetOperationNode& node) {
    walk_all(node.inputs, node.merge_keys, node.selection_operands);
  }
  void operator()(WindowNode& node) { walk_all(node.partition_keys, node.order_keys, node.calls); }
  void operator()(SetFunctionNode& node) { walk(node.calls); }
  void operator()(ModifyNode& node) {
    walk_all(node.actions, node.conflict_view_conditions, node.recheck);
    if (node.conflict_action) {
      walk(*node.conflict_action);
    }
  }
  void operator()(SingleRowNode&) {}
  void operator()(WorkTableScanNode&) {}
  void operator()(CommonTableScanNode&) {}
  void operator()(LockNode& node) { walk(node.recheck); }

 private:
  void walk_all(auto&... parts) { (walk(parts), ...); }
  void walk(ExpressionPtr& expression) {
    if (expression != nullptr) {
      visitor_(expression);
    }
  }
  template <typename Element>
  void walk(std::vector<Element>& elements) {
    for (Element& element : elements) {
      walk(element);
    }
  }
  void walk(Assignment& assignment) { walk(assignment.expression); }
  void walk(RecheckStep& step) { walk_all(step.assignments, step.conditions); }
  void walk(SortKey& key) { walk(key.expression); }
  void walk(KeyValue& key) { walk(key.expression); }
  void walk(AggregateCall& call) { walk_all(call.arguments, call.filter, call.order_keys); }
  void walk(FrameBound& bound) { walk_all(bound.offset, bound.range_limit, bound.range_key); }
  void walk(WindowCall& call) { walk_all(call.arguments, call.filter, call.start, call.end); }
  void walk(SetFunctionCall& call) { walk(call.arguments); }
  void walk(ModifyAction& action) {
    walk_all(action.condition, action.values, action.old_row_policies, action.new_row_policies);
  }

  absl::FunctionRef<void(ExpressionPtr&)> visitor_;
};

void insert_slot_range(SlotSet& slots, Slot first_slot, std::size_t slot_count) {
  for (Slot offset = 0; offset < slot_count; ++offset) {
    slots.insert(first_slot + offset);
  }
}

SlotSet collect_written_slots(const NodeDetails& details) {
  SlotSet slots;
  const auto insert_list = [&](const std::vector<Slot>& list) {
    for (const Slot slot : list) {
      slots.insert(slot);
    }
  };
  const auto insert_members = [&](const auto& elements) {
    for (const auto& element : elements) {
      slots.insert(element.slot);
    }
  };
  std::visit(Overloaded{
                 [&](const ScanNode& node) { slots = node.table->get_slots(); },
                 [&](const ValuesNode& node) { insert_list(node.slots); },
                 [&](const ProjectNode& node) { insert_members(node.assignments); },
                 [&](const AggregateNode& node) {
                   insert_members(node.keys);
                   insert_members(node.calls);
                   insert_members(node.grouping_calls);
                 },
                 [&](const SetOperationNode& node) {
                   insert_list(node.slots);
                   if (node.kind == SetOperationKind::recursive_union) {
                     slots.insert(node.iteration_slot);
                   }
                 },
                 [&](const WorkTableScanNode& node) { insert_list(node.slots); },
                 [&](const CommonTableScanNode& node) { insert_list(node.slots); },
                 [&](const WindowNode& node) { insert_members(node.calls); },
                 [&](const SetFunctionNode& node) {
                   for (const SetFunctionCall& call : node.calls) {
                     insert_slot_range(slots, call.first_slot, call.column_count);
                   }
                   if (node.ordinality_slot) {
                     slots.insert(*node.ordinality_slot);
                   }
                 },
                 [&](const ModifyNode& node) {
                   insert_slot_range(slots, node.old_row_slot, count_row_slots(*node.table));
                   insert_slot_range(slots, node.new_row_slot, count_row_slots(*node.table));
                 },
                 [](const auto&) {},
             },
             details);
  return slots;
}

bool yields_single_row(const PlanNode& node) {
  const bool has_single_inputs =
      !node.children.empty() && std::ranges::all_of(node.children, &PlanNode::is_single_row);
  return std::visit(
      Overloaded{
          [](const SingleRowNode&) { return true; },
          [](const ScanNode& scan) { return scan.has_unique_key() && scan.key_set == nullptr; },
          [](const ValuesNode& values) { return values.rows.size() == 1; },
          [&](const JoinNode& join) { return has_single_inputs && join.kind != JoinKind::full; },
          [&](const LookupNode&) { return node.children.back()->is_single_row; },
          [&](const AggregateNode& aggregate) {
            return aggregate.grouping_sets.empty() && (aggregate.keys.empty() || has_single_inputs);
          },
          [&](const LimitNode& limit) {
            return has_single_inputs ||
                   (limit.tie_keys.empty() && limit.count != nullptr &&
                    limit.count->is_constant() && !limit.count->value.is_null() &&
                    limit.count->value.get_integer() <= 1);
          },
          [](const CommonTableScanNode& scan) { return scan.table->root->is_single_row; },
          [](const SetOperationNode&) { return false; },
          [](const SetFunctionNode&) { return false; },
          [&](const auto&) { return has_single_inputs; },
      },
      node.details);
}

}  // namespace

SlotSet TableReference::get_slots() const {
  SlotSet slots;
  insert_slot_range(slots, first_slot, count_row_slots(*relation));
  return slots;
}

ExpressionPtr TableReference::find_presence_marker() const {
  if (relation->partitioning) {
    return make_slot_reference(
        first_slot + static_cast<Slot>(relation->columns.size() + PartitionFields::table_oid),
        types::oid);
  }
  return indexes.empty() ? nullptr : indexes[0].keys[0];
}

bool ScanNode::has_unique_key() const {
  return index != nullptr && index->index->is_unique && key_prefix.size() == index->keys.size() &&
         std::ranges::none_of(key_prefix, &KeyValue::matches_null);
}

void visit_node_expressions(NodeDetails& details, absl::FunctionRef<void(ExpressionPtr&)> visitor) {
  std::visit(ExpressionWalker(visitor), details);
}

void visit_node_expressions(const NodeDetails& details,
                            absl::FunctionRef<void(const ExpressionPtr&)> visitor) {
  visit_node_expressions(const_cast<NodeDetails&>(details),
                         [&](ExpressionPtr& expression) { visitor(expression); });
}

SlotSet collect_read_slots(const NodeDetails& details) {
  SlotSet slots;
  visit_node_expressions(
      details, [&](const ExpressionPtr& expression) { slots.insert_all(expression->slots); });
  std::visit(Overloaded{
                 [&](const WorkTableScanNode& node) { slots.insert(node.iteration_slot); },
                 [&](const CommonTableScanNode& node) { slots = node.table->free_slots; },
                 [&](const LookupNode& node) { slots.insert_all(node.rebuild_slots); },
                 [&](const AggregateNode& node) {
                   for (const Slot slot : node.dependent_slots) {
                     slots.insert(slot);
                   }
                 },
                 [&](const LockNode& node) {
                   for (const auto& [table, clause] : node.tables) {
                     if (table->relation->partitioning) {
                       slots.insert_all(table->get_slots());
                     }
                     for (const IndexKey& key : table->relation->get_clustered_index().keys) {
                       slots.insert(table->first_slot + *key.column);
                     }
                   }
                 },
                 [&](const ModifyNode& node) {
                   insert_slot_range(slots, node.old_row_slot, count_row_slots(*node.table));
                 },
                 [](const auto&) {},
             },
             details);
  return slots;
}

PlanNodePtr make_node(NodeDetails details, std::vector<PlanNodePtr> children, Estimate estimate) {
  auto node = std::make_shared<PlanNode>();
  node->details = std::move(details);
  node->children = std::move(children);
  node->estimate = estimate;
  node->produced_slots = collect_written_slots(node->details);
  SlotSet read_slots = collect_read_slots(node->details);
  visit_node_expressions(node->details, [&](ExpressionPtr& expression) {
    node->is_volatile |= expression->is_volatile();
    node->has_volatile_call |= expression->has_volatile_call;
    node->depth = std::max(node->depth, expression->depth + 1);
  });
  for (const PlanNodePtr& child : node->children) {
    node->produced_slots.insert_all(child->produced_slots);
    read_slots.insert_all(child->free_slots);
    node->is_volatile |= child->is_volatile;
    node->has_volatile_call |= child->has_volatile_call;
    node->depth = std::max(node->depth, child->depth + 1);
  }
  if (const auto* scan = node->find_details<CommonTableScanNode>()) {
    node->depth = scan->table->root->depth + 1;
    for (const ExpressionPtr& output : scan->table->outputs) {
      node->depth = std::max(node->depth, output->depth + 1);
    }
  } else if (const auto* functions = node->find_details<SetFunctionNode>()) {
    for (const SetFunctionCall& call : functions->calls) {
      node->is_volatile |=
          call.function.definition != nullptr &&
          call.function.definition->options.volatility == Volatility::volatile_call;
    }
  }
  if (node->depth > max_plan_depth) {
    throw_plan_too_complex(fmt::format("{} levels", max_plan_depth));
  }
  node->has_volatile_call |= node->is_volatile;
  node->is_single_row = yields_single_row(*node);
  node->free_slots = read_slots.get_difference(node->produced_slots);
  return node;
}

bool is_row_by_row(const PlanNode& node) {
  if (const auto* join = node.find_details<JoinNode>()) {
    return join->kind == JoinKind::inner || join->kind == JoinKind::left;
  }
  return node.find_details<FilterNode>() != nullptr ||
         node.find_details<ProjectNode>() != nullptr ||
         node.find_details<SetFunctionNode>() != nullptr;
}

ExpressionList get_key_expressions(const std::vector<SortKey>& keys) {
  ExpressionList expressions;
  expressions.reserve(keys.size());
  for (const SortKey& key : keys) {
    expressions.push_back(key.expression);
  }
  return expressions;
}

}  // namespace quorate::sql

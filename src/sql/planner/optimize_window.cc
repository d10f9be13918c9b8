// Conditions on row numbers that end a window early.

#include <algorithm>

#include "sql/planner/optimizer.h"
#include "sql/planner/predicates.h"

namespace quorate::sql {

// `row_number() <= n` is LIMIT n, and `rank() <= n` is LIMIT n WITH TIES.
PlanNodePtr Optimizer::limit_numbered_rows(const PlanNodePtr& node,
                                           const ExpressionList& conditions) {
  const auto& window = std::get<WindowNode>(node->details);
  if (!window.partition_keys.empty() || node->is_volatile) {
    return nullptr;
  }
  for (const WindowCall& call : window.calls) {
    const std::string& name = call.function.definition->name;
    if (name != "row_number" && (name != "rank" || window.order_keys.empty())) {
      continue;
    }
    const ExpressionPtr number = make_slot_reference(call.slot, types::int8);
    for (const ExpressionPtr& condition : conditions) {
      const auto restriction = match_restriction(*condition, *number, node->produced_slots);
      if (!restriction || test_comparison(restriction->comparison, 1) ||
          !is_integer_type(restriction->operand->type)) {
        continue;
      }
      const ExpressionPtr count = make_expression(
          ExpressionKind::greatest, types::int8,
          {restriction->operand, make_constant(Value::from_integer(0), types::int8)});
      return make_node(LimitNode{.count = count,
                                 .tie_keys = name == "rank" ? get_key_expressions(window.order_keys)
                                                            : ExpressionList(),
                                 .bound_slot = allocate_slot()},
                       {node});
    }
  }
  return nullptr;
}

}  // namespace quorate::sql

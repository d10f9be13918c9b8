#pragma once

#include <vector>

#include "sql/expression/plan_node.h"

namespace quorate::sql {

// Both take the logical input of the node. `conditions` are those that the optimizer moves below
// it.
[[nodiscard]] std::vector<RecheckStep> list_recheck_steps(const LockNode& lock,
                                                          const PlanNode& input,
                                                          const ExpressionList& conditions);
[[nodiscard]] std::vector<RecheckStep> list_recheck_steps(const ModifyNode& modify,
                                                          const PlanNode& input);

}  // namespace quorate::sql

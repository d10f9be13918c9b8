#pragma once

// Moves expressions below the node that computes their slots.

#include "sql/expression/plan_node.h"

namespace quorate::sql {

// Rewrites `expression` in terms of the inputs of `assignments`; null if that is not possible.
[[nodiscard]] ExpressionPtr substitute_slots(const ExpressionPtr& expression,
                                             const std::vector<Assignment>& assignments);
// Removes from `conditions`, and returns substituted, those that read none of `blocking_slots`,
// and that cannot distinguish equal values of `inexact_slots`.
[[nodiscard]] ExpressionList push_conditions(ExpressionList& conditions,
                                             const std::vector<Assignment>& assignments,
                                             const SlotSet& blocking_slots,
                                             const SlotSet& inexact_slots);
// Empty if a key cannot be substituted.
[[nodiscard]] std::vector<SortKey> substitute_ordering(std::vector<SortKey> ordering,
                                                       const std::vector<Assignment>& assignments);

}  // namespace quorate::sql

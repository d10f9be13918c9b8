#pragma once

// Rewrites of OR conditions that expose terms which an index or a join can use.

#include "sql/planner/estimator.h"

namespace quorate::sql {

// Removes the alternatives that the parameters decide, and turns `(a AND b) OR (a AND c)` into
// `a AND (b OR c)`.
[[nodiscard]] ExpressionList simplify_disjunctions(const ExpressionList& conditions,
                                                   Estimator& estimator);

// What the ORs among `conditions` that also read other slots imply about `input_slots` alone:
// `(t.a = 1 AND u.b = 2) OR (t.a = 3 AND u.b = 4)` implies `t.a = 1 OR t.a = 3`.
[[nodiscard]] ExpressionList derive_input_conditions(const ExpressionList& conditions,
                                                     const SlotSet& input_slots);

}  // namespace quorate::sql

#pragma once

// The range of texts that a pattern can match.

#include "sql/planner/expression.h"

namespace quorate::sql {

// For LIKE, ILIKE, `~` and starts_with() on `subject`: an expression for the prefix that all
// matching texts have, which may be empty. Null for any other condition.
[[nodiscard]] ExpressionPtr match_pattern_prefix(const Expression& condition,
                                                 const Expression& subject);
// An expression for a text that is above all texts with `prefix`.
[[nodiscard]] ExpressionPtr make_prefix_end(const ExpressionPtr& prefix);

}  // namespace quorate::sql

#pragma once

// Where PostgreSQL's text has parentheses.

#include "sql/analysis/resolved_expression.h"

namespace quorate::sql {

// Whether PostgreSQL represents the node as a call of a function, as it does most casts.
[[nodiscard]] bool is_function_node(const ResolvedExpression& expression);

// For SqlStyle::pretty, in which an operand of `parent` has no parentheses of its own.
[[nodiscard]] bool needs_parentheses(const ResolvedExpression& operand,
                                     const ResolvedExpression& parent);

}  // namespace quorate::sql

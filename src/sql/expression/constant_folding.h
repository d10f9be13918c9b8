#pragma once

// PostgreSQL evaluates the parts of an expression that depend only on constants and parameters
// before it reads a row, so it reports their errors even if no row reaches them.

#include "sql/expression/evaluator.h"

namespace quorate::sql {

// Appends the parts of `expression` in which evaluate_constant_parts() can raise an error.
void collect_constant_parts(const ExpressionPtr& expression, ExpressionList& parts);

// Skips what a constant makes unreachable, such as a branch of CASE. Throws SqlError.
void evaluate_constant_parts(const Expression& expression, Frame& frame);

}  // namespace quorate::sql

#pragma once

// How an expression gets its collation from its operands, by the rules of the SQL standard.

#include <span>

#include "sql/analysis/resolved_expression.h"

namespace quorate::sql {

struct DerivedCollation {
  CollationId collation;
  bool is_explicit = false;
};

// An explicit collation prevails over an implicit one, and that over the default. Two different
// implicit ones give collations::indeterminate, and two explicit ones 42P21.
[[nodiscard]] DerivedCollation merge_collations(std::span<const ResolvedPtr> operands);
// Assigns type.collation and has_explicit_collation.
void derive_collation(ResolvedExpression& expression);
// For a key that sorts or groups. Throws 42P21 if its collation is indeterminate.
void reject_collation_conflict(Type type);

}  // namespace quorate::sql

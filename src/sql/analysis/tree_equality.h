#pragma once

#include "sql/analysis/resolved_query.h"

namespace quorate::sql {

// Each accepts the pairs that the previous one does. None regards Notation.
enum class Equivalence : std::uint8_t {
  // As PostgreSQL matches the expressions of different clauses.
  exact,
  // As PostgreSQL matches grouping keys once it has merged successive relabelings.
  merged_relabelings,
  // Disregards COLLATE and every cast that keeps the representation, as cluster version 3 does.
  same_value,
};

// Whether the node is COLLATE, or a cast for which PostgreSQL calls no function.
[[nodiscard]] bool is_relabeling(const ResolvedExpression& expression);
[[nodiscard]] const ResolvedExpression& skip_relabelings(const ResolvedExpression& expression);
// Skips the nodes that Equivalence::same_value disregards.
[[nodiscard]] const ResolvedExpression& skip_identity_casts(const ResolvedExpression& expression);

[[nodiscard]] bool are_equivalent(const ResolvedExpression& left, const ResolvedExpression& right,
                                  Equivalence equivalence = Equivalence::exact);
[[nodiscard]] bool are_equivalent(const WindowDefinition& left, const WindowDefinition& right);

}  // namespace quorate::sql

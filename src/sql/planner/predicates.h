#pragma once

// What a condition says about one expression.

#include <optional>

#include "sql/planner/expression.h"

namespace quorate::sql {

// `subject <comparison> operand`.
struct Restriction {
  Comparison comparison = Comparison::equal;
  ExpressionPtr operand;
};

// Matches a comparison of `subject`, on either side, with a non-volatile operand that reads none of
// `row_slots`. A boolean `subject` alone, or negated, is an equality.
[[nodiscard]] std::optional<Restriction> match_restriction(const Expression& condition,
                                                           const Expression& subject,
                                                           const SlotSet& row_slots);

// True only if every row that satisfies all `conditions` satisfies all `consequences`.
[[nodiscard]] bool is_implied(const ExpressionList& consequences, const ExpressionList& conditions);

// An equality with one side over `inner_slots` only, and the other over none of them.
struct HashKey {
  ExpressionPtr inner;
  ExpressionPtr outer;
};
[[nodiscard]] std::optional<HashKey> match_hash_key(const Expression& condition,
                                                    const SlotSet& inner_slots);

[[nodiscard]] bool contains_subquery(const Expression& expression);

// The fraction of rows that pass all `conditions`, from their form alone.
[[nodiscard]] double estimate_selectivity(const ExpressionList& conditions);

// Moves the elements that satisfy `is_selected` to the result.
[[nodiscard]] ExpressionList extract_conditions(
    ExpressionList& conditions, absl::FunctionRef<bool(const Expression&)> is_selected);

}  // namespace quorate::sql

#pragma once

// What a condition says about one expression.

#include <optional>

#include "sql/planner/expression.h"

namespace quorate::sql {

// A condition that is true exactly if `subject` has `value`.
struct BooleanTest {
  const Expression* subject = nullptr;
  bool value = true;
};
// Unwraps NOT, IS TRUE and IS FALSE. Any other condition is its own subject.
[[nodiscard]] BooleanTest match_boolean_test(const Expression& condition);

// Precondition: compare_values() accepts the values of `left` and `right`.
[[nodiscard]] ExpressionPtr make_comparison(const ExpressionPtr& left, Comparison comparison,
                                            const ExpressionPtr& right);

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

// The invariant expression that one of `conditions` equates `subject` with, or null.
[[nodiscard]] ExpressionPtr find_invariant_operand(const ExpressionList& conditions,
                                                   const Expression& subject);

// Says whether a condition without columns is known to be true.
using ConditionTest = absl::FunctionRef<bool(const ExpressionPtr&)>;
// True only if every row that satisfies all `conditions` satisfies all `consequences`.
[[nodiscard]] bool is_implied(const ExpressionList& consequences, const ExpressionList& conditions,
                              ConditionTest is_known_true);

// An equality with one side over `inner_slots` only, and the other over none of them.
struct HashKey {
  ExpressionPtr inner;
  ExpressionPtr outer;
};
[[nodiscard]] std::optional<HashKey> match_hash_key(const Expression& condition,
                                                    const SlotSet& inner_slots);

[[nodiscard]] bool contains_subquery(const Expression& expression);

// Moves the elements that satisfy `is_selected` to the result.
[[nodiscard]] ExpressionList extract_conditions(
    ExpressionList& conditions, absl::FunctionRef<bool(const Expression&)> is_selected);

}  // namespace quorate::sql

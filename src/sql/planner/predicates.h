#pragma once

// What a condition says about one expression.

#include <optional>

#include "sql/expression/plan_node.h"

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
                                                           const SlotSet& row_slots,
                                                           CollationId collation = {});

// The invariant expression that one of `conditions` equates `subject` with, or null.
[[nodiscard]] ExpressionPtr find_invariant_operand(const ExpressionList& conditions,
                                                   const Expression& subject);

// The pattern of `subject LIKE pattern` on text, or null.
[[nodiscard]] ExpressionPtr match_like_pattern(const Expression& condition,
                                               const Expression& subject);
// The inclusive lower or the exclusive upper bound of the texts that `pattern` can match.
[[nodiscard]] Value get_like_bound(const Value& pattern, bool is_upper);
[[nodiscard]] ExpressionPtr make_like_bound(const ExpressionPtr& pattern, bool is_upper);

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

// AND or OR of `terms`, or the only term.
[[nodiscard]] ExpressionPtr make_junction(ExpressionKind kind, ExpressionList terms);
// Removes and returns the comparisons that all `alternatives` of an OR have as conjuncts. Clears
// them if the rest is always true.
[[nodiscard]] ExpressionList extract_common_conjuncts(ExpressionList& alternatives);
// A condition on `slots` alone that `disjunction` implies and that cannot fail, or null.
[[nodiscard]] ExpressionPtr derive_restriction(const Expression& disjunction, const SlotSet& slots);

// Those of `keys` that are slots whose equal values can differ, as 1.0 and 1.00 do.
[[nodiscard]] SlotSet collect_inexact_slots(const ExpressionList& keys);
[[nodiscard]] SlotSet collect_inexact_slots(const std::vector<Assignment>& keys);
// False only if `condition` has one result for all equal values of `inexact_slots`. Otherwise it
// must not run before rows are grouped by them, because it could remove a part of a group.
[[nodiscard]] bool can_distinguish_equal_values(const Expression& condition,
                                                const SlotSet& inexact_slots);

// Whether only its result, and no error or effect, can depend on the values in `row_slots`,
// provided that its operands without those slots are evaluated in advance.
[[nodiscard]] bool is_leakproof(const Expression& expression, const SlotSet& row_slots);

[[nodiscard]] bool contains_subquery(const Expression& expression);

// Moves the elements that satisfy `is_selected` to the result.
[[nodiscard]] ExpressionList extract_conditions(
    ExpressionList& conditions, absl::FunctionRef<bool(const Expression&)> is_selected);

}  // namespace quorate::sql

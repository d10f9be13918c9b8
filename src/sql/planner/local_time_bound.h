#pragma once

// Index ranges for conditions such as `created_at > now()`, where the key is a date or a timestamp
// and is converted to a wider type for the comparison. The condition must still be tested.

#include "sql/planner/predicates.h"

namespace quorate::sql {

// Like match_restriction(), for `key` converted to timestamp or timestamptz.
[[nodiscard]] std::optional<Restriction> match_widened_restriction(const Expression& condition,
                                                                   const Expression& key,
                                                                   const SlotSet& row_slots);

// An inclusive bound, of `key_type`, on every key that converts to at least (if `is_lower`) or at
// most `limit`.
[[nodiscard]] ExpressionPtr make_local_time_bound(const ExpressionPtr& limit, Type key_type,
                                                  bool is_lower);

}  // namespace quorate::sql

#pragma once

// Which conditions and which order one index can supply. Nothing here depends on statistics.

#include "sql/planner/estimator.h"

namespace quorate::sql {

struct IndexMatch {
  ScanNode scan;
  // What a filter above the scan has to test.
  ExpressionList remaining_conditions;
  bool is_ordered = false;
  // The entries hold every needed column.
  bool is_covering = false;
};

struct KeySubquery {
  // A hashable ANY subquery, or null.
  ExpressionPtr key_set;
  // Otherwise it admits more rows than the condition that it was derived from.
  bool is_exact = true;
};

struct ScanRequirements {
  // Its needed_columns include those of the conditions.
  const ScanNode& scan;
  const ExpressionList& conditions;
  const std::vector<SortKey>& ordering;
  SlotSet row_slots;
  // Returns the subquery that can stand for a condition as a key set, if there is one.
  absl::FunctionRef<KeySubquery(const ExpressionPtr&)> find_key_subquery;
  // Decides conditions on parameters, and reports the lengths of arrays.
  Estimator& estimator;
};

// Precondition: the conditions imply the index's predicate.
[[nodiscard]] IndexMatch match_index(const BoundIndex& index, const ScanRequirements& requirements);
// The same for one range per value of the first key. Nullopt if no condition narrows those ranges.
[[nodiscard]] std::optional<IndexMatch> match_skip_scan(const BoundIndex& index,
                                                        const ScanRequirements& requirements);

}  // namespace quorate::sql

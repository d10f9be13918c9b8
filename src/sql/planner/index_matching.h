#pragma once

// Which conditions and which order one index can supply. Nothing here depends on estimates.

#include "sql/expression/plan_node.h"

namespace quorate::sql {

struct IndexMatch {
  ScanNode scan;
  // What a filter above the scan has to test.
  ExpressionList remaining_conditions;
  bool is_ordered = false;
  // The entries hold every needed column.
  bool is_covering = false;
};

struct ScanRequirements {
  // Its needed_columns include those of the conditions.
  const ScanNode& scan;
  const ExpressionList& conditions;
  const std::vector<SortKey>& ordering;
  SlotSet row_slots;
  // Returns the hashable ANY subquery that can stand for a condition as a key set, or null.
  absl::FunctionRef<ExpressionPtr(const ExpressionPtr&)> find_key_subquery;
};

// Precondition: the conditions imply the index's predicate.
[[nodiscard]] IndexMatch match_index(const BoundIndex& index, const ScanRequirements& requirements);

}  // namespace quorate::sql

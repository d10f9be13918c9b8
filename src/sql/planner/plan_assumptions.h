#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "sql/expression/plan_node.h"

namespace quorate::sql {

struct CachedStatistics;

// A scan in the order of `key` over the rows that satisfy `range_conditions`.
struct OrderedSearch {
  SortKey key;
  ExpressionList range_conditions;
  ExpressionList filter_conditions;
};

// What the optimizer assumed about statistics and about the values of one execution. The plan is
// used for another execution only if they hold for that too. A statement with only one reasonable
// plan, such as a read by primary key, has none.
struct PlanAssumptions {
  // Conditions on one column that read a parameter or a stable function.
  struct Selectivity {
    ExpressionList conditions;
    double fraction = 0;
  };
  struct Table {
    std::shared_ptr<const TableReference> reference;
    std::weak_ptr<const CachedStatistics> statistics;
    double row_count = 0;
    std::vector<Selectivity> selectivities;
    // Each with whether it has a leading gap.
    std::vector<std::pair<OrderedSearch, bool>> ordered_searches;
  };
  // An integer, or the length of an array.
  struct Magnitude {
    ExpressionPtr expression;
    double value = 0;
  };
  // Unlike the others, a guard is needed for the plan to be correct.
  struct Guard {
    ExpressionPtr condition;
    // Nullopt if it could not be evaluated.
    std::optional<bool> is_true;
  };

  std::vector<Table> tables;
  std::vector<Magnitude> magnitudes;
  std::vector<Guard> guards;
  // Indexes over a time zone from a column, which a later row may give other rules than this host
  // has. Like a guard, the absence of such rules is needed for the plan to be correct.
  std::vector<const Index*> zone_indexes;
  bool is_writing = false;
  // Whether each execution checks the assumptions, and can get another plan.
  bool are_checked = false;

  [[nodiscard]] bool empty() const {
    return tables.empty() && magnitudes.empty() && guards.empty() && zone_indexes.empty();
  }
  // The transaction certifies this read as it does the scans of the plan.
  [[nodiscard]] bool have_host_zone_rules(StatementContext& context) const;
  [[nodiscard]] bool are_satisfied(std::span<const Value> parameters,
                                   StatementContext& context) const;
};

// Nullopt for an unknown value or NULL.
[[nodiscard]] std::optional<double> get_magnitude(const std::optional<Value>& value);

}  // namespace quorate::sql

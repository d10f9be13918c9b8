#pragma once

#include <functional>
#include <map>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "sql/planner/plan_body.h"
#include "sql/planner/table_selectivity.h"

namespace quorate::sql {

// The optimizer's only source of statistics and parameter values. It records in
// PlanBody::assumptions whatever its answers depend on.
class Estimator {
 public:
  // Returns the selectivity of a condition that is an EXISTS or ANY subquery.
  using SubqueryEstimator = std::function<double(const ExpressionPtr&)>;

  // `body` is bound and not yet optimized. `parameters` is empty if they are unknown.
  Estimator(PlanBody& body, StatementContext& context, std::span<const Value> parameters,
            SubqueryEstimator estimate_subquery);

  // A statement over one table reads no statistics until it has a choice to make.
  void enable_statistics();
  [[nodiscard]] double estimate_row_count(const TableReference& table);
  // The fraction of `row_count` rows of `row_slots` that pass, for given values of other slots.
  [[nodiscard]] double estimate_selectivity(const ExpressionList& conditions,
                                            const SlotSet& row_slots, double row_count);
  // Nullopt if `expression` does not come from tables' columns.
  [[nodiscard]] std::optional<double> estimate_distinct_count(const Expression& expression);
  [[nodiscard]] double estimate_group_count(const ExpressionList& keys, double row_count);
  [[nodiscard]] bool follows_row_order(const Expression& index_key);
  // See TableSelectivity. Conditions that read other tables are ignored.
  [[nodiscard]] double estimate_leading_gap(OrderedSearch search);
  // An integer or the length of an array; `default_value` if that is unknown or NULL.
  [[nodiscard]] double estimate_magnitude(const ExpressionPtr& expression, double default_value);
  // Whether `condition` is true in every execution of the plan, or in none. Nullopt if unknown.
  [[nodiscard]] std::optional<bool> decide_condition(const ExpressionPtr& condition);
  // Whether `expression` has the same value as under the default settings. Adds a guard.
  [[nodiscard]] bool assume_default_settings(const Expression& expression);

 private:
  struct TableState {
    std::shared_ptr<const TableReference> reference;
    // Null until it is needed.
    std::shared_ptr<const CachedStatistics> statistics;
    double row_count = assumed_table_row_count;
    std::size_t assumption_index = 0;
  };

  void register_sources(const PlanNode& node);
  // Null unless all of `slots` are columns of one table.
  [[nodiscard]] TableState* find_table(const SlotSet& slots);
  [[nodiscard]] TableSelectivity load_statistics(TableState& table);
  [[nodiscard]] double estimate_table_conditions(TableState& table,
                                                 const ExpressionList& conditions);
  [[nodiscard]] double estimate_general_condition(const ExpressionPtr& condition,
                                                  const SlotSet& row_slots, double row_count);

  PlanAssumptions& assumptions_;
  StatementContext& context_;
  KnownValues values_;
  SubqueryEstimator estimate_subquery_;
  bool uses_statistics_ = false;
  // By first slot.
  std::map<Slot, TableState> tables_;
  // For a slot that copies a column: that column's slot.
  absl::flat_hash_map<Slot, Slot> source_slots_;
  absl::flat_hash_map<ExpressionList, double> known_selectivities_;
};

}  // namespace quorate::sql

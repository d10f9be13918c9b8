#pragma once

// The fraction of one table's rows that conditions select, from its statistics.

#include <optional>
#include <span>

#include "sql/planner/plan_assumptions.h"
#include "sql/statistics/table_statistics.h"

namespace quorate::sql {

struct Frame;
struct StatementContext;

// Without statistics, no table is assumed to be smaller. That keeps a plan on its indexes, and its
// read-set precise.
inline constexpr double assumed_table_row_count = 10'000;
inline constexpr double assumed_rows_per_key = 10;
inline constexpr double assumed_array_size = 10;
inline constexpr double assumed_bound_selectivity = 0.03;

// Evaluates expressions that are constant for one execution.
struct KnownValues {
  // Empty while they are unknown.
  std::span<const Value> parameters;
  EvaluationContext& evaluation;

  // Nullopt if `expression` reads a row, a subquery or an unknown parameter, or if it fails.
  [[nodiscard]] std::optional<Value> try_evaluate(const Expression& expression) const;
};

class TableSelectivity {
 public:
  // The arguments must outlive this object.
  TableSelectivity(const TableReference& table, const TableStatistics& statistics, double row_count,
                   const KnownValues& values, const StatementContext& context)
      : table_(table),
        statistics_(statistics),
        row_count_(row_count),
        values_(values),
        context_(context) {}

  // `conditions` read only the table's columns, and are neither volatile nor have subqueries.
  [[nodiscard]] double estimate_selectivity(const ExpressionList& conditions) const;
  // The fraction of its range that `search` passes before the filter accepts a row, if the filter
  // is correlated with the order, as "not delivered" is with age. Otherwise zero.
  [[nodiscard]] double estimate_leading_gap(const OrderedSearch& search) const;
  // Nullopt unless `subject` is a column or an index expression.
  [[nodiscard]] std::optional<double> estimate_distinct_count(const Expression& subject) const;
  [[nodiscard]] const ColumnStatistics* find_statistics(const Expression& subject) const;

 private:
  struct Range;

  [[nodiscard]] const IndexKey* find_index_expression(const Expression& subject) const;
  // These return nullopt or false for a condition that the statistics of one column do not cover.
  [[nodiscard]] std::optional<double> estimate_condition(const Expression& condition) const;
  [[nodiscard]] std::optional<double> estimate_equality(const Expression& subject,
                                                        const std::optional<Value>& value) const;
  [[nodiscard]] std::optional<double> estimate_membership(const Expression& condition) const;
  [[nodiscard]] bool add_range_bound(const Expression& condition, std::vector<Range>& ranges) const;
  // The same expressions over a sampled row. Nullopt if they cannot be evaluated on one, or if the
  // current role may not read the table: their duration and result would disclose the rows.
  [[nodiscard]] std::optional<ExpressionList> bind_to_sample(
      const ExpressionList& expressions) const;
  // Stops once `visitor` returns false. Returns false if it raised an error.
  [[nodiscard]] bool visit_sample(absl::FunctionRef<bool(Frame&)> visitor) const;
  // Refines `estimate` by testing the sampled rows. Nullopt if they cannot be tested.
  [[nodiscard]] std::optional<double> test_sample(const ExpressionList& conditions,
                                                  double estimate) const;

  const TableReference& table_;
  const TableStatistics& statistics_;
  double row_count_;
  const KnownValues& values_;
  const StatementContext& context_;
};

// The fraction of rows that pass `condition`, from its form alone.
[[nodiscard]] double guess_selectivity(const Expression& condition);

}  // namespace quorate::sql

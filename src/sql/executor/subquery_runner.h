#pragma once

// The run-time state of subqueries in expressions, and of WITH queries.

#include <absl/container/flat_hash_set.h>

#include "sql/executor/operator.h"
#include "sql/executor/row_hash_table.h"

namespace quorate::sql {

class SubqueryRunner {
 public:
  SubqueryRunner(const Subquery& subquery, PlanInstance& instance);

  // `operands` are the left side of ANY or ALL.
  [[nodiscard]] Value evaluate(const ExpressionList& operands);
  // Calls `visitor` on each row for the current outer row, in any order, possibly repeating rows.
  void visit_rows(absl::FunctionRef<void(std::span<const Value>)> visitor);
  // Nullopt if the subquery is correlated.
  [[nodiscard]] std::optional<SharedResult> share_result();
  void reset();

 private:
  // Drops stored results unless they are for the current outer row. Returns whether they are.
  bool refresh_correlation();
  void drop_results();
  bool read_row();
  void store_rows();
  Value compute_value();
  Value probe_rows(std::span<const Value> operands);
  Value compare_with_row(std::span<const Value> operands, std::span<const Value> row);

  const Subquery& subquery_;
  PlanInstance& instance_;
  Operator& root_;
  CorrelationKey correlation_key_;
  std::vector<Value> row_;
  std::optional<Value> value_;
  bool has_stored_rows_ = false;
  // Distinct rows if the subquery is hashable; otherwise all rows under an empty key.
  RowHashTable own_rows_;
  RowStore own_rows_with_nulls_;
  // The above, or in a worker those of the session.
  RowHashTable* rows_ = &own_rows_;
  RowStore* rows_with_nulls_ = &own_rows_with_nulls_;
  bool is_borrowing_ = false;
};

// The rows of a WITH query, produced as its readers ask for them.
class CommonTableStore {
 public:
  CommonTableStore(const CommonTable& table, PlanInstance& instance);

  // Restarts the query if its outer row has changed.
  void open();
  // Precondition: every earlier row has been read. The row is valid until the next call.
  [[nodiscard]] std::optional<std::span<const Value>> read_row(std::size_t index);
  // Runs a data-modifying query to its end.
  void finish_writes();
  void reset();

 private:
  void run_query(absl::FunctionRef<void()> action);
  // Makes them start again, since they would continue in the rows of another outer row.
  void abandon_paused_readers();
  // Sets row_, or returns false at the end.
  bool compute_row();

  const CommonTable& table_;
  PlanInstance& instance_;
  Frame& frame_;
  Operator& root_;
  CorrelationKey correlation_key_;
  std::vector<Value> row_;
  RowStore rows_;
  bool is_exhausted_ = false;
  bool is_running_ = false;
  // The WITH queries that have opened the current rows.
  absl::flat_hash_set<CommonTableStore*> readers_;
};

}  // namespace quorate::sql

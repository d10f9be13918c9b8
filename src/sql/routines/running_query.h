#pragma once

#include <optional>

#include "sql/executor/execution.h"
#include "sql/routines/prepared_fragment.h"
#include "sql/routines/value_conversion.h"
#include "transaction/statement_frame.h"

namespace quorate::sql {

class RoutineRuntime;

// A query of a routine. Other statements may run between its rows. Not thread-safe.
class RunningQuery {
 public:
  // With `is_volatile`, it sees all earlier writes and may write. Otherwise it reads the view of
  // the calling statement. The caller reads at most `max_row_count` rows. Precondition: `prepared`
  // has a plan.
  RunningQuery(RoutineRuntime& runtime, PreparedPointer prepared, std::span<const Value> parameters,
               bool is_volatile, std::uint64_t max_row_count = UINT64_MAX);
  RunningQuery(const RunningQuery&) = delete;
  RunningQuery& operator=(const RunningQuery&) = delete;
  ~RunningQuery();

  // These are as in Execution.
  [[nodiscard]] bool advance();
  [[nodiscard]] RowView get_row() const { return {execution_->get_row(), prepared_->columns}; }
  [[nodiscard]] std::uint64_t get_row_count() const { return execution_->get_row_count(); }

 private:
  RoutineRuntime& runtime_;
  PreparedPointer prepared_;
  std::optional<ReadView> view_;
  std::optional<Execution> execution_;
};

}  // namespace quorate::sql

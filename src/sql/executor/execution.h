#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "sql/context/statement_context.h"
#include "sql/planner/plan.h"
#include "sql/types/value.h"

namespace quorate::sql {

class BatchHandler;
class PlanInstance;

// One run of a plan, as a stream of rows. Not thread-safe.
//
// It reads through the view of the transaction's innermost StatementFrame, which the constructor
// and next() need. Other statements may run between the calls. A writing plan calls
// Transaction::require_certification(), and completes all its writes and constraint checks, in the
// first call of next(). After an exception, only destruction is valid.
class Execution {
 public:
  // Checks privileges and context.is_read_only.
  // Copies `parameters`, which have plan->parameter_types.
  // `context` and its transaction must stay valid for every call of next(), but not for
  // destruction.
  Execution(std::shared_ptr<const Plan> plan, std::span<const Value> parameters,
            StatementContext& context);
  Execution(Execution&&) noexcept;
  Execution& operator=(Execution&&) noexcept;
  ~Execution();

  // The caller will read every row. Call it before next().
  void expect_full_read();
  // The caller reads at most `row_count` rows, so a SELECT locks no more. Call it before next().
  void set_max_row_count(std::uint64_t row_count);
  // Whether the plan has a BatchPlan.
  [[nodiscard]] bool is_batch() const;
  [[nodiscard]] bool is_batch_of_keys_or_rows() const;
  // Call it before next(). `handler` must outlive the first call of that.
  void set_batch_handler(BatchHandler& handler);
  // Moves to the first row, then to each following one. Returns false at the end, and from then on.
  [[nodiscard]] bool next();
  // One value per plan column. Valid until the next call of next().
  [[nodiscard]] std::span<const Value> get_row() const;
  // Rows modified by a top-level INSERT, UPDATE or DELETE; otherwise rows returned so far.
  [[nodiscard]] std::uint64_t get_row_count() const;

 private:
  std::shared_ptr<const Plan> plan_;
  std::unique_ptr<PlanInstance> instance_;
};

// Appends the text of CommandComplete, such as "INSERT 0 3".
void append_command_tag(std::string& output, CommandKind command, std::uint64_t row_count);

}  // namespace quorate::sql

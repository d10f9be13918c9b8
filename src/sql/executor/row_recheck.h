#pragma once

// What the operators of a final run do around the lock of a row. See journal/two-runs.md.

#include <span>
#include <string>
#include <vector>

#include "sql/executor/operator.h"
#include "sql/executor/row_store.h"
#include "transaction/moved_rows.h"

namespace quorate::sql {

// The rows that one request locks. A request is one log entry.
inline constexpr std::size_t max_lock_batch_size = 1024;
inline constexpr std::size_t max_lock_batch_key_size = std::size_t{256} << 10U;

// Replaces the rows that a scan has read by their latest versions. The scan does not find a row
// again whose primary key has changed, so reload_row() then retries the statement, or throws
// ConflictError. Not thread-safe.
class RowReloader {
 public:
  enum class Result : std::uint8_t {
    unchanged,
    changed,
    deleted,
    // The statement has since written the later version. `row` stays.
    overwritten,
  };

  // Call after the row `key` has been locked. `row` has the slots of the scan of `table`.
  [[nodiscard]] Result reload_row(StatementContext& context, const Relation& table,
                                  std::string_view key, std::span<Value> row);
  // Call before a row is left out because it is deleted or has failed its recheck. Below cluster
  // version 6 it may have moved, so this retries the statement if possible.
  void confirm_skipped_row(Transaction& transaction) const;
  // Call after each execution.
  void reset() { *this = {}; }

 private:
  MovedRows moved_rows_;
  bool may_have_unlogged_move_ = false;
};

// Call after the slots of a locked table have received a later version of their row. Returns
// whether the joined row still qualifies.
[[nodiscard]] bool recheck_row(std::span<const RecheckStep> steps, Frame& frame);

// Yields the input of an UPDATE, DELETE or MERGE. It reads ahead, so that one request reserves the
// locks of many target rows.
class RowReserver final : public Operator {
 public:
  // `input` is the operator of `input_node`. The arguments must outlive the object.
  RowReserver(const ModifyNode& modify, const PlanNode& input_node, Operator& input,
              PlanInstance& plan_instance);

  void open() override;
  [[nodiscard]] bool next() override;
  void reset() override;

  // That of the current target row. Empty if MERGE has none.
  [[nodiscard]] const std::string& get_row_key() const { return keys_[next_index_ - 1]; }
  [[nodiscard]] LockMode get_lock_mode() const { return mode_; }

 private:
  void read_batch();

  const ModifyNode& modify_;
  Operator& input_;
  std::vector<Slot> slots_;
  LockMode mode_;
  std::size_t max_batch_size_;
  RowStore rows_;
  std::vector<std::string> keys_;
  std::size_t next_index_ = 0;
  std::vector<Value> last_input_row_;
  bool is_input_exhausted_ = false;
};

}  // namespace quorate::sql

#pragma once

// The two ends of the replay of a batch's rows. See journal/row-replay.md.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/codec.h"
#include "sql/executor/batch_plan.h"
#include "sql/session/replay/replayed_statement.h"
#include "transaction/workspace/command_trace.h"

namespace quorate::sql {

// What each input row of a first execution has received and returned. Not thread-safe.
class BatchRecorder final : public BatchHandler {
 public:
  // `trace` is used only during the execution. The caller keeps `parameter_size` bytes for it.
  BatchRecorder(CommandTrace& trace, std::size_t parameter_size)
      : trace_(trace), memory_(trace.get_memory_pool()), parameter_size_(parameter_size) {}

  [[nodiscard]] bool is_replay() const override { return false; }
  [[nodiscard]] bool begin_batch(const BatchPlan* plan) override;
  [[nodiscard]] bool read_input(std::span<Value> values,
                                absl::FunctionRef<bool()> read_row) override;
  [[nodiscard]] std::string_view read_entry(
      absl::FunctionRef<std::string_view()> read_key) override;
  void finish_range(absl::FunctionRef<void()> close_cursor) override;
  void record_result(std::span<const Value> values) override;
  void record_volatile_call(std::string_view record);

  // False if the batch has not begun, or has exceeded a limit.
  [[nodiscard]] bool is_complete() const { return is_recording_; }
  [[nodiscard]] std::size_t get_row_count() const { return rows_.size(); }
  // Whether it has read enough input for a replay of rows to be cheaper than one of the statement.
  [[nodiscard]] bool has_many_rows() const;
  [[nodiscard]] bool fits_in_request() const;
  [[nodiscard]] std::string_view get_input(BatchRowId row) const;
  // See RowReplayer.
  [[nodiscard]] BatchRowId add_entry(std::string_view key);
  [[nodiscard]] std::uint64_t get_plan_digest() const { return plan_digest_; }
  // An encoded ReplayedRow for each of the ascending `rows`.
  [[nodiscard]] std::vector<std::string> encode_rows(std::span<const BatchRowId> rows) const;
  // Returns the statement's encoded ReplayedResult, given those of BatchPlayer, oldest first.
  [[nodiscard]] std::string merge_results(std::string_view replayed_results) const;

 private:
  // Each part ends where that of the next row begins.
  struct RowRecord {
    std::uint32_t input_end = 0;
    std::uint32_t result_end = 0;
    std::uint32_t result_count = 0;
  };
  struct CallRecord {
    BatchRowId row = no_batch_row;
    std::string record;
  };

  // Its input is the end of inputs_.
  BatchRowId add_row();
  void drop_unused_entry();
  [[nodiscard]] bool try_charge_memory();
  void check_limits();
  void cancel_batch();

  CommandTrace& trace_;
  BatchMemory memory_;
  std::size_t parameter_size_;
  // Includes the dropped ones.
  std::uint64_t entry_count_ = 0;
  // While the last row is the current entry: CommandTrace::get_batch_effect_count() before it.
  std::optional<std::uint64_t> initial_effect_count_;
  bool is_recording_ = false;
  std::uint64_t plan_digest_ = 0;
  std::vector<RowRecord> rows_;
  std::string inputs_;
  std::string results_;
  std::vector<CallRecord> calls_;
  std::size_t calls_size_ = 0;
};

// Supplies the rows of a request to the sequencer's execution. Not thread-safe.
class BatchPlayer final : public BatchHandler {
 public:
  // Consumes the rest of `decoder`. Its bytes and `trace` must outlive the player. Throws
  // DecodeError.
  BatchPlayer(Decoder& decoder, CommandTrace& trace);

  [[nodiscard]] bool is_replay() const override { return true; }
  // Declines the replay if the origin has run another plan.
  [[nodiscard]] bool begin_batch(const BatchPlan* plan) override;
  [[nodiscard]] bool read_input(std::span<Value> values,
                                absl::FunctionRef<bool()> read_row) override;
  [[nodiscard]] std::string_view read_entry(
      absl::FunctionRef<std::string_view()> read_key) override;
  void record_result(std::span<const Value> values) override;

  [[nodiscard]] bool has_rows() const { return !rows_.empty(); }
  // Those of the rows, in their first order.
  [[nodiscard]] std::string_view get_volatile_calls() const { return volatile_calls_; }
  // Declines the replay unless the next of those belongs to the current row. Retained rows may
  // depend on which row has made it, as currval() does.
  void check_volatile_call();
  [[nodiscard]] std::string encode_results() const;

 private:
  struct RowResult {
    std::uint64_t row_count = 0;
    std::string rows;
  };

  // Null at the end.
  const ReplayedRow* select_next_row();

  CommandTrace& trace_;
  std::uint64_t plan_digest_ = 0;
  std::vector<ReplayedRow> rows_;
  std::string volatile_calls_;
  // The row of each of those.
  std::vector<BatchRowId> calling_rows_;
  std::size_t answered_call_count_ = 0;
  // One for each row that has been read.
  std::vector<RowResult> results_;
};

}  // namespace quorate::sql

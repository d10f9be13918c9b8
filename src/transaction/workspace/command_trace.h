#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "certification/write_set.h"
#include "transaction/options.h"
#include "transaction/workspace/write_memory.h"

namespace quorate {

// False for the catalog, sequences and the expiry history.
[[nodiscard]] bool is_row_key(std::string_view key);

// The row of a range whose entries are the input rows of a batch.
inline constexpr BatchRowId input_range_row = UINT32_MAX;

// Which rows each command of a transaction has read and written, its own writes included. Commands
// that share no written row are independent, so one can be replayed without the other.
class CommandTrace {
 public:
  enum class AccessKind : std::uint8_t { uncertified_read, certified_read, write };
  struct Access {
    CommandId command = no_command;
    AccessKind kind = AccessKind::write;
    CertifiedRead keys;
    // Meaningful only in the batch's command.
    BatchRowId row = no_batch_row;
  };
  using AccessPredicate = absl::FunctionRef<bool(const Access&)>;

  // Call before the first access. The trace disables itself beyond max_command_trace_size, and at a
  // write of anything but a row. `pool` limits the memory of a batch.
  void enable_recording(WriteMemoryPool* pool = nullptr) {
    pool_ = pool;
    is_enabled_ = is_recording_ = true;
  }
  // Ends the batch too, and frees its memory.
  void stop_recording();
  [[nodiscard]] bool is_enabled() const { return is_enabled_; }
  // With a batch, it goes on recording while it gets memory, for the replay of rows alone.
  [[nodiscard]] bool is_recording() const { return is_recording_; }

  // Makes the current command the transaction's batch: a statement that handles its input rows one
  // by one, so that each can be replayed without the others. Returns false if there is a batch
  // already. See journal/row-replay.md.
  [[nodiscard]] bool try_begin_batch(bool scans_range);
  // Whether the input rows of the batch are the entries of the ranges of input_range_row.
  [[nodiscard]] bool scans_range() const { return batch_ != nullptr && batch_->scans_range; }
  // Of the encoded accesses.
  [[nodiscard]] std::size_t get_size() const { return accesses_.size(); }
  // Grows with each access and log record of the batch. Precondition: it is being recorded.
  [[nodiscard]] std::uint64_t get_batch_effect_count() const { return batch_->effect_count; }
  // For what the layer above records about the rows.
  [[nodiscard]] WriteMemoryPool* get_memory_pool() const { return pool_; }
  // Has no effect outside the batch's command.
  void cancel_batch();
  // The following accesses of single keys, and the log records, belong to `row`. Returns the
  // previous one.
  BatchRowId select_batch_row(BatchRowId row) { return std::exchange(current_row_, row); }
  [[nodiscard]] BatchRowId get_batch_row() const { return current_row_; }
  // The batch, or no_command unless its rows can be replayed.
  [[nodiscard]] CommandId find_batch() const;
  void record_log_record(WritePosition position);
  [[nodiscard]] BatchRowId find_log_record_row(WritePosition position) const;
  // By row: the least row that it is related to through written keys. No_batch_row stands for all
  // other accesses of the transaction. Precondition: find_batch() finds one with `row_count` rows.
  [[nodiscard]] CommandList group_batch_rows(std::size_t row_count) const;
  [[nodiscard]] BatchRowId get_row_of(const Access& access) const {
    return access.command == batch_command_ ? access.row : no_batch_row;
  }

  // Accesses outside these calls belong to no_command, which is never replayed.
  CommandId begin_command();
  void end_command(bool is_replayable);
  [[nodiscard]] TracePosition get_position() const {
    return {get_last_command(), static_cast<std::uint32_t>(accesses_.size())};
  }
  // The commands after `position` can no longer be replayed.
  void roll_back_to(TracePosition position);
  // Forgets those commands and their accesses.
  void discard_after(TracePosition position);
  // The accesses so far have read a snapshot that the transaction leaves without validating them.
  void mark_accesses_outdated() { outdated_size_ = accesses_.size(); }
  // The commands below the result precede such an access that none of `replayed_commands` has made.
  // A new result for one of them could show a commit which that access has missed.
  [[nodiscard]] CommandId find_last_outdated_reader(const CommandList& replayed_commands) const;
  // For a read that no access describes, and that no replay therefore validates.
  void record_untraced_read();
  // The commands below the result precede such a read that none of `replayed_commands` has made.
  // It is no_command only if there is no such read.
  [[nodiscard]] CommandId find_last_untraced_reader(const CommandList& replayed_commands) const;
  void record_access(AccessKind kind, const CertifiedRead& keys) {
    if (is_recording_) {
      append_access(kind, keys);
    }
  }

  // Calls `predicate` with each access until it returns true, and returns whether it did.
  bool find_access(AccessPredicate predicate) const;
  // Returns the commands that have an access for which `predicate` holds, and all that depend on
  // them or that they depend on.
  [[nodiscard]] CommandList find_related_commands(AccessPredicate predicate) const;
  // The same, without those that are related to a command that cannot be replayed.
  [[nodiscard]] CommandList find_replayable_commands(AccessPredicate predicate) const;
  [[nodiscard]] bool is_in_command() const { return current_command_ != no_command; }
  [[nodiscard]] CommandId get_last_command() const {
    return static_cast<CommandId>(commands_.size());
  }

 private:
  struct Command {
    bool is_replayable = false;
    bool has_untraced_read = false;
  };

  struct Batch {
    Batch(WriteMemoryPool* pool, bool is_range_scan) : memory(pool), scans_range(is_range_scan) {}

    BatchMemory memory;
    bool scans_range;
    std::uint64_t effect_count = 0;
    // Ascending by the write position of the record.
    std::vector<std::pair<std::uint32_t, BatchRowId>> log_record_rows;
  };

  static bool find_encoded_access(std::string_view accesses, AccessPredicate predicate);
  void append_access(AccessKind kind, const CertifiedRead& keys);
  // For each of `member_count` commands or rows: the least one that is related to it.
  [[nodiscard]] CommandList group_members(
      std::size_t member_count, absl::FunctionRef<std::uint32_t(const Access&)> get_member) const;
  [[nodiscard]] CommandList select_groups(AccessPredicate predicate, bool requires_replay) const;

  bool is_enabled_ = false;
  bool is_recording_ = false;
  CommandId batch_command_ = no_command;
  BatchRowId current_row_ = no_batch_row;
  WriteMemoryPool* pool_ = nullptr;
  // Not null while there is a batch_command_.
  std::unique_ptr<Batch> batch_;
  CommandId current_command_ = no_command;
  // The command that follows the last untraced read outside any command.
  CommandId untraced_read_successor_ = no_command;
  // Command n has index n - 1.
  absl::InlinedVector<Command, 4> commands_;
  // Encoded.
  std::string accesses_;
  // Of the outdated accesses at the start of accesses_.
  std::size_t outdated_size_ = 0;
};

// Selects a row of the batch while it exists.
class BatchRowScope {
 public:
  BatchRowScope(CommandTrace& trace, BatchRowId row)
      : trace_(trace), previous_row_(trace.select_batch_row(row)) {}
  BatchRowScope(const BatchRowScope&) = delete;
  BatchRowScope& operator=(const BatchRowScope&) = delete;
  ~BatchRowScope() { trace_.select_batch_row(previous_row_); }

 private:
  CommandTrace& trace_;
  BatchRowId previous_row_;
};

}  // namespace quorate

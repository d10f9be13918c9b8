#pragma once

// The state behind Transaction and Cursor, for the files that implement them.

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "storage/expiry_history.h"
#include "transaction/locks/transaction_locks.h"
#include "transaction/transaction.h"

namespace quorate {

struct Transaction::State final : RunningTransaction {
  State(TransactionServices& node_services, std::shared_ptr<const Snapshot> initial_snapshot,
        const TransactionOptions& options);
  ~State() override;

  // Returns the set that records a read with `intent` now, or null.
  [[nodiscard]] ReadSet* select_read_set(ReadIntent intent) {
    if (intent == ReadIntent::uncertified) {
      return nullptr;
    }
    const bool may_skip =
        intent == ReadIntent::search ||
        (intent == ReadIntent::plain && !is_command_writing && !certifies_queries);
    if (may_skip && isolation_level != IsolationLevel::serializable) {
      has_command_queried = true;
      return &query_reads;
    }
    return &reads;
  }
  [[nodiscard]] WritePosition get_visible_position(Visibility visibility) const {
    return visibility == Visibility::latest ? writes.get_position() : statement_start;
  }
  // The time by which the transaction's own writes expire, for a read with `visibility`.
  [[nodiscard]] WallTime get_write_expiry_time(Visibility visibility) const {
    return expiry_deferral_position && get_visible_position(visibility).write_count >=
                                           expiry_deferral_position->write_count
               ? WallTime::min()
               : snapshot->get_expiry_time();
  }
  // Returns `version`, which a read of `key` has found, after this transaction's own changes of
  // ttl. Adds the row's deadline to `read_set`, unless that is null.
  [[nodiscard]] RowVersion observe_deadline(std::string_view key, RowVersion version,
                                            ReadSet* read_set) const;
  void record_cursor_ranges() override;
  [[nodiscard]] bool has_open_cursor() const override;
  void detach_snapshot() override { empty_ranges.clear(); }

  TransactionLocks locks;
  ConfirmationScope confirmation_scope;
  WriteMemoryCharge write_memory{services.write_memory};
  // Ranges in which `snapshot` has no row.
  std::vector<KeyInterval> empty_ranges;
  struct UncommittedTtlChange {
    std::string prefix;
    TtlChange change;
    // After the change.
    WritePosition position;
  };
  std::vector<UncommittedTtlChange> ttl_changes;
  // Where defer_expiry() took effect.
  std::optional<WritePosition> expiry_deferral_position;
  absl::InlinedVector<Cursor::State*, 4> cursors;
  // The current command's certified reads, once the transaction has been confirmed often.
  std::unique_ptr<DetachedReadSet> command_reads;
  std::uint32_t confirmation_count = 0;
  // The current command may have read a write, which depends on the reads of other commands.
  bool has_command_read_writes = false;
  bool is_command_writing = false;
  // The last charge of `writes` to write_memory, or their spill, has failed.
  bool has_uncharged_writes = false;
  // The current command has added to query_reads.
  bool has_command_queried = false;
  bool is_finished = false;
};

struct Cursor::State {
  ~State();
  void record_passed_range() const;
  // Reads `range` in the transaction's current snapshot.
  void open_rows(KeyRange range);

  // Null once the transaction is destroyed.
  Transaction::State* transaction = nullptr;
  // That of `rows`. A cursor with a read_set follows the transaction's snapshot at its next row.
  std::shared_ptr<const Snapshot> snapshot;
  std::unique_ptr<RowIterator> rows;
  // The transaction's own writes that it sees.
  WritePosition write_position;
  Visibility visibility = Visibility::statement_start;
  ScanDirection direction = ScanDirection::forward;
  // The transaction's set that records the passed range, or null.
  ReadSet* read_set = nullptr;
  // Empty without a read_set.
  std::string begin;
  std::string end;
  bool is_started = false;
  // Null at the end.
  const StoredRow* current_row = nullptr;
};

}  // namespace quorate

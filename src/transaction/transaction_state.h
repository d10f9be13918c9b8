#pragma once

// The state behind the public classes. Private to this module.

#include <atomic>
#include <limits>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "storage/expiry_history.h"
#include "storage/storage.h"
#include "transaction/admission_queue.h"
#include "transaction/commit_channel.h"
#include "transaction/contention_tracker.h"
#include "transaction/loss_table.h"
#include "transaction/read_set.h"
#include "transaction/reservation_table.h"
#include "transaction/transaction_manager.h"
#include "transaction/write_buffer.h"
#include "transaction/write_memory.h"

namespace quorate {

class RerunWorker;

struct TransactionManager::State {
  void count_commit(MonotonicTime submission_time);

  std::unique_ptr<CommitChannel> channel;
  Storage& storage;
  // Shared with the channel's handler, which may outlive the manager.
  std::shared_ptr<RerunWorker> rerun_worker;
  ContentionTracker contention;
  ReservationTable reservations;
  LossTable losses;
  WriteMemoryPool write_memory;
  std::shared_ptr<AdmissionQueue> admission = std::make_shared<AdmissionQueue>();

  alignas(64) std::atomic<Duration::rep> commit_wait_microseconds = 0;
  std::array<std::atomic<std::uint64_t>, commit_wait_bucket_count> commit_wait_counts{};
  std::atomic<std::uint64_t> conflict_count = 0;
  std::atomic<std::uint64_t> revalidation_count = 0;
  std::atomic<std::uint64_t> forwarded_count = 0;
  std::atomic<std::uint64_t> rerun_count = 0;
  std::atomic<std::uint64_t> reservation_count = 0;
};

// Throws the error of not_primary, not_synced and unknown outcomes.
void throw_if_unavailable(OutcomeKind kind);

struct Transaction::State {
  State(TransactionManager::State& owner, std::shared_ptr<const Snapshot> initial_snapshot,
        IsolationLevel level)
      : manager(owner), snapshot(std::move(initial_snapshot)), isolation_level(level) {}
  ~State();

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
  void count_operation() {
    if (--remaining_operation_count == 0) [[unlikely]] {
      throw_operation_limit();
    }
  }
  [[noreturn]] void throw_operation_limit();
  // Precondition: no submission that could commit the transaction is undecided.
  void throw_if_interrupted() const {
    if (client != nullptr && client->is_interrupted()) {
      client->throw_interruption();
    }
  }
  // Returns `version`, which a read of `key` has found, after this transaction's own changes of
  // ttl. Adds the row's deadline to `read_set`, unless that is null.
  [[nodiscard]] RowVersion observe_deadline(std::string_view key, RowVersion version,
                                            ReadSet* read_set) const;
  // Adds the ranges that open cursors have passed to `reads`.
  void record_cursor_ranges();
  [[nodiscard]] WriteSet make_write_set();

  TransactionManager::State& manager;
  std::shared_ptr<const Snapshot> snapshot;
  IsolationLevel isolation_level;
  TransactionClient* client = nullptr;
  bool is_retried_by_client = false;
  // Set only if is_retried_by_client.
  MonotonicTime start_time;
  WriteBuffer writes;
  WriteMemoryCharge write_memory{manager.write_memory};
  // The reads that the isolation level does not certify. The snapshot can move only while they
  // hold.
  ReadSet query_reads{writes};
  ReadSet reads{writes};
  // The bounds of ranges in which `snapshot` has no row.
  std::vector<std::pair<std::string, std::string>> empty_ranges;
  struct UncommittedTtlChange {
    std::string prefix;
    TtlChange change;
    // After the change.
    WritePosition position;
  };
  std::vector<UncommittedTtlChange> ttl_changes;
  WritePosition statement_start;
  absl::InlinedVector<Cursor::State*, 4> cursors;
  bool allows_revalidation = true;
  bool requires_certification = false;
  bool is_command_writing = false;
  // The current command has added to query_reads.
  bool has_command_queried = false;
  bool certifies_queries = false;
  // Has put a row or an index entry, so it may not use the disk's reserve.
  bool adds_rows = false;
  bool is_finished = false;
  bool is_forwarded = false;
  // A forwarded transaction that exceeded its operation limit.
  bool must_be_declined = false;
  std::size_t remaining_operation_count = std::numeric_limits<std::size_t>::max();
};

struct Cursor::State {
  ~State();
  void record_passed_range() const;

  // Null once the transaction is destroyed.
  Transaction::State* transaction = nullptr;
  std::unique_ptr<RowIterator> rows;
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

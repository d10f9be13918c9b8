#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "transaction/locks/uncommitted_keys.h"
#include "transaction/options.h"
#include "transaction/statement/retry_policy.h"
#include "transaction/transaction_services.h"
#include "transaction/workspace/workspace.h"

namespace quorate {

// Whether the transaction fails if its snapshot cannot be refreshed after a grant.
enum class PendingRefresh : std::uint8_t { none, optional, required };

// A workspace on its node, whose snapshot can be refreshed: all that a transaction's locks need.
struct RunningTransaction : Workspace {
  RunningTransaction(TransactionServices& node_services,
                     std::shared_ptr<const Snapshot> initial_snapshot,
                     const TransactionOptions& options);
  virtual ~RunningTransaction() = default;

  // Waits until this node has applied every commit acknowledged so far. Returns the barrier's
  // entry.
  [[nodiscard]] SequenceNumber wait_for_barrier() const;
  // The same for the commits that were acknowledged before the client sent the running statement.
  SequenceNumber wait_for_request_barrier();
  // Throws NotSyncedError if it precedes `snapshot`.
  [[nodiscard]] std::shared_ptr<const Snapshot> get_latest_snapshot() const;
  // Throws ConflictError if a read of anything but a row differs in this node's latest snapshot.
  void validate_catalog_reads() const;
  // Whether the row differs between `snapshot` and this node's latest one.
  [[nodiscard]] bool has_row_changed(std::string_view key) const;
  // An optimistic transaction takes no lock on a key that it inserts and deletes, and leaves no row
  // version. Returns false if the log shows that none has held a written key since `snapshot`.
  [[nodiscard]] bool may_follow_unlocked_holder() const;

  // Whether the running statement locks each row before it changes it.
  [[nodiscard]] bool is_locking_run() const {
    return statement_run == StatementRun::final &&
           isolation_level == IsolationLevel::read_committed;
  }

  // Call after an addition to `writes`. May wait for memory, or spill them.
  virtual void charge_write_memory() = 0;
  // Adds the ranges that open cursors have passed to the reads.
  virtual void record_cursor_ranges() = 0;
  [[nodiscard]] virtual bool is_in_statement() const = 0;
  // At READ COMMITTED, moves to this node's latest snapshot within a statement. Existing views and
  // cursors keep theirs. Retries the statement, or throws ConflictError, if a schema object or a
  // deadline that the transaction has used differs there.
  virtual void advance_snapshot() = 0;
  // The LockAcquisition::read_set of the running statement so far. Empty unless it is the
  // speculative run of a block, and may accept an early grant.
  [[nodiscard]] virtual std::string encode_speculative_reads() = 0;
  // See Transaction for these.
  [[nodiscard]] virtual EffectSet get_statement_effects() const = 0;
  virtual bool refresh_snapshot() = 0;
  virtual void refresh_after_grants() = 0;
  virtual void record_effect(Effect effect) = 0;
  // Returns the recovery, unless it throws RetryRequest.
  virtual Recovery request_retry(RetryReason reason) = 0;
  [[noreturn]] virtual void require_retry(RetryReason reason) = 0;

  TransactionServices& services;
  TransactionClient* client;
  IsolationLevel isolation_level;
  bool is_replay;
  // Of the running statement.
  StatementRun statement_run = StatementRun::optimistic;
  bool requires_certification = false;
  // The snapshot may lack the commit of an earlier holder of one of the transaction's locks.
  bool lacks_grants = false;
  // A LockClient::get_release_position() from before the snapshot. It stays zero unless
  // has_been_read_committed.
  std::uint64_t release_position = 0;
  PendingRefresh pending_refresh = PendingRefresh::none;
  UncommittedKeys uncommitted_keys;
  // See Transaction::set_receive_count().
  std::uint64_t receive_count = 0;

 private:
  struct RequestBarrier {
    std::uint64_t receive_count = 0;
    SequenceNumber sequence_number;
    MonotonicTime end_time;
  };

  RequestBarrier request_barrier_;
};

}  // namespace quorate

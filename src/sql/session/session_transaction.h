#pragma once

#include <algorithm>
#include <cstdint>
#include <exception>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include <absl/container/flat_hash_set.h>

#include "sql/session/credentials.h"
#include "sql/session/outcomes/transaction_ids.h"
#include "sql/session/settings/transaction_settings.h"
#include "sql/session/statements/statement_environment.h"
#include "transaction/locks/transaction_locks.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {

struct SnapshotRequest {
  bool is_for_write = false;
  // Whatever quorate.read_consistency says.
  bool is_linearizable = false;
  // The statement reads through an existing view, so a refresh would not help it.
  bool has_view = false;
  // The statement updates, deletes or locks the rows that it finds.
  bool searches_rows = false;
};

// A session's transaction as SQL sees it: its status and transactional settings. Its attempt is
// the Transaction that holds its snapshot and its writes, from the first statement that reads data.
// Not thread-safe.
class SessionTransaction {
 public:
  SessionTransaction(StatementEnvironment& environment, TransactionClient& client,
                     LocalReplayer& replayer)
      : environment_(environment), client_(client), replayer_(replayer) {}

  // Begins an implicit transaction at `current_time`, unless one is active.
  void ensure_active(WallTime current_time) {
    if (!is_active_) {
      is_active_ = true;
      if (!rerun_barrier_) {
        id_.reset();
      }
      environment_.get_evaluation().transaction_time = current_time;
    }
  }
  // Begins the next attempt of a transaction that was rolled back. Its snapshots are linearizable;
  // see TransactionOptions::barrier_sequence_number.
  void begin_rerun(SequenceNumber barrier_sequence_number);
  // Turns the active transaction into a block, or lets a failed block continue.
  void begin_block() { status_ = TransactionStatus::in_block; }
  // Until a rollback, the block accepts no further statement. `savepoint` has the settings of its
  // innermost savepoint, or is null.
  void fail_block(const TransactionSettings::Checkpoint* savepoint);
  // Ends the transaction. With `is_committed`, commit_attempt() has succeeded or had no work.
  void finish_transaction(bool is_committed);

  // Returns the identifier of pg_current_xact_id(), which outlasts savepoints and reruns. The first
  // call may wait for a commit. Precondition: a statement is running.
  std::uint64_t assign_id();
  [[nodiscard]] std::optional<std::uint64_t> find_id() const {
    return id_ ? std::optional(id_->get_id().value) : std::nullopt;
  }

  // At READ COMMITTED, the next use of the attempt takes a new snapshot.
  void request_refresh() { is_refresh_due_ = true; }
  // At any level, the next statement moves past the session's last separate commit, if the attempt
  // might as well have started after that.
  void follow_separate_commit() { follows_separate_commit_ = true; }
  // Begins the attempt if there is none, and prepares the environment for a statement.
  void open_attempt(SnapshotRequest request);
  // Whether the first attempt may still take the latest snapshot as it is, and commit without a
  // claim.
  [[nodiscard]] bool can_begin_directly() const {
    const Settings& settings = environment_.get_settings();
    return !is_in_block() && !attempt_ && !attempt_error_ && !rerun_barrier_ &&
           !settings.is_linearizable && settings.min_position == 0 && !unconfirmed_login_ &&
           locks_.is_idle() && !id_;
  }
  // As open_attempt(), for a transaction in direct mode, which does not become the attempt.
  void attach_direct_transaction(Transaction& transaction);
  // Begins a new attempt on `snapshot`, or on a linearizable one if that is null.
  void replace_attempt(const std::shared_ptr<const Snapshot>& snapshot);
  // Refreshes the existing attempt's snapshot if that is due, and loads its catalog.
  void attach_attempt(SnapshotRequest request);
  // As attach_attempt(), and then runs `action`, which reads no row. Drivers expect no 40001 from a
  // Parse or Describe, so a failed refresh is left to the next statement, unless `action` fails.
  void run_with_attempt_catalog(SnapshotRequest request, absl::FunctionRef<void()> action);
  // Returns a snapshot that is not the transaction's, for catalog look-ups.
  [[nodiscard]] Transaction take_snapshot(SnapshotRequest request,
                                          std::optional<AttemptKind> attempt_kind = std::nullopt);
  // An UPDATE or DELETE is about to run. `fingerprint` is a hash of its text and parameters. Sets
  // StatementContext::is_retried_search.
  void record_search(std::uint64_t fingerprint);
  // The attempt has lost a conflict, so the same searches count as retries until a write commits.
  void mark_searches_lost() { lost_searches_ = std::exchange(searches_, {}); }
  // Both wait, and throw ConflictError if the answer to a write may come from a lagging snapshot.
  // Call the first before the client receives `error`, and the second before it receives results of
  // an implicit transaction ahead of its commit.
  void confirm_error(const SqlError& error);
  void confirm_answers();
  // Certifies and commits the writes, after the deferred checks. The attempt is gone afterwards,
  // also after an exception. Returns CommitResult::replay_result.
  std::optional<std::string> commit_attempt(const CommitOptions& options);
  // For a commit or a snapshot that is not the attempt's.
  void record_commit(SequenceNumber sequence_number) {
    last_sequence_number_ = std::max(last_sequence_number_, sequence_number);
  }
  // Drops the snapshot and the writes.
  void discard_attempt();
  // As discard_attempt(), but every later use of the transaction's data throws `error`, even after
  // a rollback to a savepoint.
  void invalidate_attempt(std::exception_ptr error);

  // An applied entry that includes the session's commits and snapshots.
  [[nodiscard]] SequenceNumber get_last_sequence_number();
  // The session has committed, or is about to commit, transactions other than its attempts.
  void record_separate_commits() { has_separate_commits_ = true; }

  // See TransactionSettings.
  void change_settings(bool is_local, absl::FunctionRef<void(Settings&)> change);
  [[nodiscard]] TransactionSettings& get_settings() { return settings_; }

  // The client has logged in on a node without a quorum. Every snapshot must accept `credentials`
  // until a linearizable one has; otherwise the session gets 28000 and is terminated.
  void defer_login_check(const Credentials& credentials) {
    unconfirmed_login_ = std::make_unique<Credentials>(credentials);
  }
  // Completes that check if the node is synced. If not, throws NotPrimaryError for a write.
  void confirm_login(bool is_for_write);

  [[nodiscard]] SessionLocks& get_locks() { return locks_; }
  // Call at the end of a request. Waits until every node finds the locks free that this session has
  // released, and removes what they protected.
  void confirm_releases();

  // Settings with the transaction's modes, which a failed block has already reverted.
  [[nodiscard]] const std::shared_ptr<const Settings>& share_mode_settings() const {
    return failed_settings_ ? failed_settings_ : environment_.share_settings();
  }
  [[nodiscard]] TransactionStatus get_status() const { return status_; }
  [[nodiscard]] bool is_active() const { return is_active_; }
  [[nodiscard]] bool is_in_block() const { return status_ != TransactionStatus::idle; }
  [[nodiscard]] bool is_read_only() const {
    const Settings& settings = environment_.get_settings();
    return settings.is_node_read_only ||
           settings.is_read_only.value_or(settings.is_read_only_by_default);
  }
  // Null before the first query.
  [[nodiscard]] Transaction* find_attempt() { return attempt_ ? &*attempt_ : nullptr; }
  // Also null after only LOCK TABLE and SET CONSTRAINTS: the first query takes a later snapshot.
  [[nodiscard]] Transaction* find_query_attempt() {
    return has_used_snapshot && !has_run_query ? nullptr : find_attempt();
  }
  [[nodiscard]] bool is_snapshot_linearizable() const {
    return attempt_ && is_snapshot_linearizable_;
  }

  // A statement uses the attempt, which can then no longer be replaced. All but LOCK TABLE and SET
  // CONSTRAINTS are queries, which also fix the transaction's modes.
  void mark_snapshot_used(bool is_query = true) {
    has_used_snapshot = true;
    has_run_query |= is_query;
    has_only_created_table = false;
  }

  bool has_used_snapshot = false;
  bool has_run_query = false;
  // The only statement that has used the attempt is CREATE TABLE AS or SELECT INTO.
  bool has_only_created_table = false;

 private:
  // Moves to the snapshot that the first query would have taken, if statements that read no rows
  // have begun the attempt. Returns false if the attempt must be replaced instead.
  [[nodiscard]] bool refresh_for_first_query(SnapshotRequest request);
  void begin_attempt(SnapshotRequest request);
  // Returns an applied entry that includes quorate.min_sequence_number, which is not zero.
  SequenceNumber wait_for_min_position(bool is_for_write);
  // Moves the attempt to such a snapshot if the setting has changed since it began.
  void refresh_for_min_position(bool is_for_write);
  void record_attempt_snapshot();
  // Commits attempt_ and the commit record of id_.
  CommitResult commit_with_record(CommitOptions options);
  void throw_deferred_conflict();
  void check_login(Transaction& snapshot);

  StatementEnvironment& environment_;
  TransactionClient& client_;
  LocalReplayer& replayer_;
  TransactionStatus status_ = TransactionStatus::idle;
  bool is_active_ = false;
  bool is_snapshot_linearizable_ = false;
  bool is_refresh_due_ = false;
  bool follows_separate_commit_ = false;
  // A write statement has been planned or run on attempt_.
  bool has_write_statement_ = false;
  // No statement has used attempt_ since the last confirm_error().
  bool is_error_confirmed_ = false;
  // Since get_last_sequence_number(). The login counts as one.
  bool has_separate_commits_ = true;
  SequenceNumber last_sequence_number_;
  // The last position that wait_for_min_position() has reached, and its result.
  ClientPosition reached_position_;
  SequenceNumber reached_sequence_number_;
  // Set in a rerun. Zero until a barrier is known.
  std::optional<SequenceNumber> rerun_barrier_;
  std::unique_ptr<Credentials> unconfirmed_login_;
  // Set within replace_attempt().
  const std::shared_ptr<const Snapshot>* imported_snapshot_ = nullptr;
  // After the rollback of an implicit transaction, it lasts until no rerun can follow.
  std::unique_ptr<ActiveTransactionId> id_;
  SessionLocks locks_;
  std::optional<Transaction> attempt_;
  std::exception_ptr attempt_error_;
  // Of run_with_attempt_catalog().
  std::exception_ptr deferred_conflict_;
  TransactionSettings settings_{environment_};
  // Those before the error, in a failed block without savepoints.
  std::shared_ptr<const Settings> failed_settings_;
  // The fingerprints of record_search() in the latest attempt, and in the last one that lost.
  absl::flat_hash_set<std::uint64_t> searches_;
  absl::flat_hash_set<std::uint64_t> lost_searches_;
};

}  // namespace quorate::sql

#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "transaction/locks/deferred_write_locks.h"
#include "transaction/locks/early_grant.h"
#include "transaction/locks/held_locks.h"
#include "transaction/locks/implicit_locks.h"
#include "transaction/locks/lock_transfers.h"
#include "transaction/locks/pending_inserts.h"
#include "transaction/locks/pipeline_locks.h"
#include "transaction/locks/reference_locks.h"
#include "transaction/locks/reserved_locks.h"
#include "transaction/locks/write_dependencies.h"

namespace quorate {

enum class AdvisoryScope : std::uint8_t { transaction, session };

enum class WriteLockResult : std::uint8_t {
  // No request was needed.
  already_held,
  granted,
  // The statement's update is pending. See LockTransfers.
  transferred,
  // The statement's insert is pending. See PendingInserts.
  submitted,
  // A written key, a parent or a search for children has changed. The statement must be retried.
  changed,
};

// How a schema change waits for the READ COMMITTED blocks that use its tables.
enum class WriterExclusionMode : std::uint8_t {
  // Later blocks queue behind it.
  queued,
  // Later blocks pass it, except during a bounded time in the queue.
  online,
  // As `online`, but only when the transaction commits.
  online_at_commit,
};

// The locks that one transaction's statements ask for. Until the snapshot is known to include the
// commits of all earlier holders, every read is certified. Methods that lock may wait, and throw
// LockError, ConflictError or the client's interruption. Not thread-safe.
class TransactionLocks {
 public:
  // `session` may be null.
  TransactionLocks(RunningTransaction& transaction, SessionLocks* session)
      : transaction_(transaction), requester_(transaction, session) {}
  ~TransactionLocks() {
    release_deferred_write_locks();
    roll_back_locks(0);
    finish_statement();
  }
  TransactionLocks(const TransactionLocks&) = delete;
  TransactionLocks& operator=(const TransactionLocks&) = delete;

  // Throws ConflictError if this node knows that a lock of the transaction has ended.
  void throw_if_lock_lost();

  // Call before the writes that allocate the identifier in `prefix`. See UncommittedKeys.
  void add_uncommitted_prefix(std::string prefix) {
    transaction_.uncommitted_keys.add_prefix(std::move(prefix), transaction_.writes.get_position());
  }
  [[nodiscard]] bool is_uncommitted_key(std::string_view key) const {
    return transaction_.uncommitted_keys.contains_key(key);
  }

  // Locks rows of one table that the statement has read. Returns false if one has changed
  // meanwhile, so that the statement must be retried. A final run instead moves to a snapshot that
  // follows the grant, here and below.
  [[nodiscard]] bool lock_rows(std::span<const std::string> keys, LockMode mode,
                               LockWaitPolicy policy, std::string_view table_name);
  // Each group_size keys are one candidate. Locks at most max_group_count of those that are free
  // and unchanged, and returns their ascending indexes.
  [[nodiscard]] std::vector<std::size_t> lock_free_rows(std::span<const std::string> keys,
                                                        std::size_t group_size,
                                                        std::size_t max_group_count, LockMode mode);
  // Whether this node knows of another session's request that prevents the lock.
  [[nodiscard]] bool is_locked_by_other(std::string_view key, LockMode mode);
  [[nodiscard]] bool holds_lock(std::string_view key, LockMode mode) const {
    return held_locks_.holds_key(key, mode);
  }
  // Refreshes the snapshot after the grant.
  // The request includes `identity_key`, which no row has, and which is the same for every range
  // that has stored these rows.
  void lock_range(KeyRange range, std::string_view identity_key, LockMode mode,
                  LockWaitPolicy policy);
  // Waits for the READ COMMITTED blocks that have passed one of `keys` to require_table_lock(), and
  // delays later ones until the transaction ends. It only spares them a conflict, so neither the
  // snapshot nor the commit depends on it.
  void exclude_table_writers(std::vector<std::string> keys, WriterExclusionMode mode);
  // For a lock that exclude_table_writers() would pass. Makes that call with `key` wait for this
  // transaction. Waits only for an exclusion that this node knows of. Returns false if the
  // catalog has then changed, so that the statement must be retried.
  [[nodiscard]] bool announce_table_use(std::string key,
                                        LockWaitPolicy policy = LockWaitPolicy::wait);
  // As announce_table_use(), but waits for the grant, so that no exclusion can pass unnoticed.
  [[nodiscard]] bool acquire_table_use(std::vector<std::string> keys);
  // Returns false if the lock is unavailable under no_wait.
  bool lock_advisory_key(const std::string& key, LockMode mode, AdvisoryScope scope,
                         LockWaitPolicy policy);

  // Null unless the level is READ COMMITTED.
  [[nodiscard]] WriteDependencies* find_write_dependencies() {
    return transaction_.isolation_level == IsolationLevel::read_committed
               ? &get_write_dependencies()
               : nullptr;
  }
  // Enclose the BEFORE triggers of an existing row, whose lock is due before any that they take.
  void begin_row_change(std::string key, LockMode mode) {
    changing_rows_.emplace_back(std::move(key), mode);
  }
  void end_row_change() { changing_rows_.pop_back(); }
  // Call if there are no WriteDependencies and a write leaves the existing row `key` unchanged.
  void record_unchanged_row(std::string_view key, MutationKind kind);
  [[nodiscard]] UnchangedRows& get_unchanged_rows() { return unchanged_rows_; }
  // Call before the statement fails or skips a row because `key` exists. If another block has
  // removed the key, a final run waits for it and returns true: the caller must then look again.
  [[nodiscard]] bool wait_for_key_removal(std::string_view key);
  // Call after a speculative run's barrier. Whether the final run would wait for one of those keys.
  [[nodiscard]] bool is_conflicting_key_removed();
  // Call before another lock, a change of lock_timeout or a commit with writes. After READ
  // COMMITTED, requests the locks of record_unchanged_row(), unless the commit's claim can name
  // those rows.
  void lock_unchanged_rows(bool is_for_commit = false);
  // At READ COMMITTED, call after a speculative run, also if it has failed. Locks its
  // WriteDependencies with one request. If that has to wait, and the wait might belong under a
  // routine's handler or before another lock of the run, it starts the final run instead.
  [[nodiscard]] WriteLockResult lock_statement_writes(StatementValidation validation);

  // These are for the writes of a final run, and are in final_run_locks.cc.

  [[nodiscard]] bool is_locking_run() const { return transaction_.is_locking_run(); }
  // Whether this is a final run, and the existing row `key` has to be locked before a write.
  [[nodiscard]] bool needs_row_lock(std::string_view key, LockMode mode) const;
  // Does so. Returns false if it needs no lock.
  bool lock_written_row(const std::string& key, LockMode mode);
  // The same for absent keys that the plan is about to write. Beyond the limit on locked rows, they
  // stay unlocked.
  bool lock_new_keys(std::span<const std::string> keys, LockMode mode);
  // Whether lock_written_row() would need no round trip.
  [[nodiscard]] bool is_row_available(std::string_view key, LockMode mode) const;
  // Requests the leading free rows of `keys` ahead, without waiting for a holder. Ignores
  // empty keys.
  void reserve_written_rows(std::span<const std::string> keys, LockMode mode);
  // Locks all that the innermost plan has written and referenced so far, with one request. Returns
  // a key that it has written before its lock, and that has changed since.
  [[nodiscard]] std::optional<std::string> lock_plan_writes();
  // Whether lock_new_keys() has left a key of the statement unlocked.
  [[nodiscard]] bool has_skipped_new_keys() const { return has_skipped_new_keys_; }

  // Call before a SKIP LOCKED search after the transaction has left READ COMMITTED. Locks what it
  // has written and referenced since, and retries the statement if its snapshot may lack an earlier
  // holder's commit. Returns false if the search must be certified instead.
  [[nodiscard]] bool lock_writes_before_search();
  // At READ COMMITTED, call before the snapshot is replaced. The commit then validates the rows
  // that have been written without lock_statement_writes().
  void prepare_view_change();
  // At the other levels: if the transaction holds locks, requests locks on the parents that it has
  // referenced, without waiting. Otherwise its commit could deadlock with their later holder.
  void lock_referenced_rows();

  // For savepoints.
  [[nodiscard]] std::uint64_t get_position() const {
    return std::max({held_locks_.get_position(), reference_locks_.get_position(),
                     pending_inserts_.get_position(), unchanged_rows_.get_position(),
                     table_key_position_,
                     deferred_write_locks_ ? deferred_write_locks_->get_position() : 0});
  }
  void release_locks_after(std::uint64_t position);
  [[nodiscard]] std::uint32_t get_required_lock_count() const {
    return write_dependencies_ ? write_dependencies_->get_required_lock_count() : 0;
  }

  // These are for the retry of a statement, and are in final_run_locks.cc.

  // Call before the writes of a speculative run are undone. The final run expects their keys.
  void record_expected_keys();
  // Makes these locks, and those that the run has taken for its session, ReservedLocks.
  void reserve_locks_after(std::uint64_t position);
  // Reserves the expected keys that are free.
  void reserve_expected_keys();
  // Releases the reserved locks that the run has not used. It may take a round trip.
  void release_unused_locks();
  // Call after that, when a statement is complete.
  void finish_statement();

  // Another transaction with these session locks does not wait for the locks of this one.
  [[nodiscard]] SessionLocks& get_session() { return requester_.get_session(); }
  [[nodiscard]] ImplicitLocks& get_implicit_locks() { return implicit_locks_; }

  [[nodiscard]] LockTransfers& get_transfers() { return transfers_; }
  // Set while an UPDATE runs whose reply is only its row count, and which reads one row.
  const RerunFactory* point_update = nullptr;
  [[nodiscard]] PipelineLocks& get_pipeline_locks() { return pipeline_locks_; }
  [[nodiscard]] PendingInserts& get_pending_inserts() { return pending_inserts_; }
  // Set while an INSERT runs that may become pending: it reads only its keys and parents, and no
  // client has chosen a unique key of its rows so far.
  bool is_generated_insert = false;
  // Whether the last write of `key` is a put, and the snapshot lacks the key. Not certified.
  [[nodiscard]] bool has_inserted_key(std::string_view key) const;
  // Call before a statement other than such an INSERT. Waits for the parents of the pending
  // inserts, and moves to a snapshot that follows their grants.
  void resolve_pending_parents();
  [[nodiscard]] bool has_pending_writes() const {
    return transfers_.has_pending_updates() || !pending_inserts_.is_empty();
  }

  // The rest is for this module.
  // Call before each run of an outermost statement.
  void begin_statement();
  [[nodiscard]] ReferenceLocks& get_reference_locks() { return reference_locks_; }
  // Whether the running statement has begun a write whose locks it has not requested.
  [[nodiscard]] bool has_unrequested_locks() const {
    return write_dependencies_ && write_dependencies_->has_unrequested_locks();
  }
  // Whether this node has applied every commit that was acknowledged before the statement, because
  // a lock request has been decided since.
  [[nodiscard]] bool has_statement_barrier() const { return has_statement_barrier_; }
  // Makes that true.
  void wait_for_statement_barrier();
  // Whether an early grant has certified all that the speculative run has read.
  [[nodiscard]] bool are_reads_certified();
  // Whether DeferredWriteLocks holds a lock, or may have to lock a row of record_unchanged_row().
  [[nodiscard]] bool has_deferred_locks() const {
    return (deferred_write_locks_ && !deferred_write_locks_->get_locks().empty()) ||
           (transaction_.has_been_read_committed && !unchanged_rows_.is_empty());
  }
  [[nodiscard]] std::size_t get_request_count() const {
    return held_locks_.get_locks().size() +
           (deferred_write_locks_ ? deferred_write_locks_->get_locks().size() : 0);
  }
  [[nodiscard]] std::size_t get_memory_size() {
    return implicit_locks_.get_referenced_rows().get_memory_size() +
           implicit_locks_.get_rekeyed_rows().get_memory_size() +
           unchanged_rows_.get_memory_size() +
           (write_dependencies_ ? write_dependencies_->get_memory_size() : 0);
  }
  // Call before the commit. Throws ConflictError if a key that was written without a lock has
  // changed before the current snapshot.
  void validate_unlocked_writes() const;
  // Call before the commit. Acquires the exclusions of mode online_at_commit.
  void acquire_deferred_exclusions();
  // Whether a commit depends on a lock of the transaction or its session.
  [[nodiscard]] bool has_explicit_locks() const;
  // Whether the transaction has locked a table or a row, or has announced that it writes a table.
  [[nodiscard]] bool has_table_or_row_locks() const {
    return !table_announcements_.empty() || has_deferred_locks() || !pending_inserts_.is_empty() ||
           std::ranges::any_of(held_locks_.get_locks(), [](const auto& entry) {
             return entry.second.request.kind != LockKind::advisory;
           });
  }
  // Names the locks in the read-set of a write-set that may commit the transaction.
  // Returns false if the commit needs no claim.
  bool attach_claim(std::string& read_set, bool is_staged = false);
  // Throws unless every lock that was asked for is granted and still held.
  void wait_for_grants();
  void finish_commit();

 private:
  struct TableKeyLock {
    // Null if it is deferred to the commit.
    std::shared_ptr<LockHandle> handle;
    std::uint64_t position = 0;
  };

  [[nodiscard]] TableKeyLock make_table_key_lock(std::shared_ptr<LockHandle> handle);
  [[nodiscard]] WriteDependencies& get_write_dependencies();
  [[nodiscard]] ReservedLocks& get_reserved_locks();
  [[nodiscard]] bool has_reserved_locks() const {
    return reserved_locks_ && !reserved_locks_->is_empty();
  }
  [[nodiscard]] DeferredWriteLocks& get_deferred_write_locks();
  // Returns null if the lock is unavailable.
  [[nodiscard]] std::unique_ptr<LockHandle> request_lock(LockAcquisition acquisition);
  // The same. After a wait, or with `expects_changes`, the transaction continues only if its
  // snapshot can be refreshed.
  [[nodiscard]] std::unique_ptr<LockHandle> acquire_lock(const LockAcquisition& acquisition,
                                                         bool expects_changes = true);
  // Returns null if the request would have to wait for another transaction.
  [[nodiscard]] std::unique_ptr<LockHandle> request_free_lock(const LockRequest& request,
                                                              const std::string& read_set = {});
  // `read_set` is that of the request.
  void record_decision(const LockHandle& handle, std::string read_set);
  void record_grant(const LockHandle& handle, bool expects_changes);
  // Takes an explicit lock or the locks of writes from reserved_locks_, or else from the sequencer,
  // and adds them to held_locks_. Returns false if they are unavailable.
  [[nodiscard]] bool acquire_keys(LockAcquisition acquisition, bool expects_changes = true);
  [[nodiscard]] bool has_speculative_writes() const;
  // Call before every wait for another transaction.
  void prepare_wait();
  // Whether that call would start the final run or release a lock.
  [[nodiscard]] bool must_prepare_wait() const;
  // In a final run, moves to a snapshot that follows the transaction's grants.
  void follow_grants();
  // The row that `statement` may receive by a transfer with `request`, or nothing.
  [[nodiscard]] std::string find_transfer_key(const WriteDependencies::Statement& statement,
                                              const LockRequest& request) const;
  // Whether a speculative run may have depended on a pending update or on its predecessor.
  [[nodiscard]] bool needs_resolved_updates(const WriteDependencies::Statement& statement,
                                            StatementValidation validation) const;
  // Returns false unless it has made `statement` a pending insert.
  [[nodiscard]] bool try_submit_insert(const WriteDependencies::Statement& statement,
                                       const LockAcquisition& acquisition);
  // Returns whether the snapshot may lack the commit of an earlier holder of such a parent.
  bool wait_for_pending_parents();
  // Empties `request`, which has only keys of tables.
  void announce_table_keys(LockRequest& request);
  // Acquires `request` together with the keys of its tables.
  void acquire_write_locks(LockRequest request);
  // Adds `request` to reserved_locks_ if it is free.
  // Whether the sequencer would refuse try_reserve_keys(), as far as this node knows.
  [[nodiscard]] bool is_reservation_blocked(KeyRange keys, LockMode mode,
                                            LockQueues::DependencyCache& cache);
  void try_reserve_keys(LockRequest request);
  // Returns a request that is granted or final. See WriterExclusionMode::online.
  [[nodiscard]] std::unique_ptr<LockHandle> request_online_lock(const LockRequest& request);
  // Waits for the current holders only, and delays nobody. Throws 55P03 at `deadline`.
  void wait_for_holders(LockRequest request, std::optional<MonotonicTime> deadline);
  // Call after a refusal of `request`. Returns false if a session holds a conflicting lock.
  [[nodiscard]] bool recall_cached_locks(const LockRequest& request);
  [[nodiscard]] bool is_contended(std::string_view key, LockMode mode);
  [[nodiscard]] bool may_reuse_locks() const;
  [[nodiscard]] bool can_claim_unchanged_rows() const;
  void roll_back_locks(std::uint64_t position);
  // See DeferredWriteLocks::lock_writes().
  bool lock_unlocked_writes(bool is_for_commit);
  void release_deferred_write_locks();
  // Those of held_locks_ and of deferred_write_locks_, which the commit depends on.
  void visit_required_locks(absl::FunctionRef<void(LockHandle&)> visit) const;
  void erase_unused_session_locks();

  RunningTransaction& transaction_;
  LockRequester requester_;
  ImplicitLocks implicit_locks_{transaction_, requester_};
  HeldLocks held_locks_;
  LockTransfers transfers_{transaction_, requester_, held_locks_};
  PendingInserts pending_inserts_{transaction_, requester_, held_locks_};
  PipelineLocks pipeline_locks_{transaction_, requester_, held_locks_};
  // Null until a statement reserves a lock.
  std::unique_ptr<ReservedLocks> reserved_locks_;
  std::unique_ptr<WriteDependencies> write_dependencies_;
  UnchangedRows unchanged_rows_;
  ReferenceLocks reference_locks_{transaction_, requester_, held_locks_,
                                  implicit_locks_.get_referenced_rows(), unchanged_rows_};
  std::unique_ptr<DeferredWriteLocks> deferred_write_locks_;
  ChangingRows changing_rows_;
  std::map<std::string, TableKeyLock> writer_exclusions_;
  std::map<std::string, TableKeyLock> table_announcements_;
  // Of the latest entry of both maps.
  std::uint64_t table_key_position_ = 0;
  // Both are those of the running statement. The second counts its advisory locks of the session's
  // scope.
  std::vector<std::string> conflicting_keys_;
  std::map<std::pair<std::string, LockMode>, std::size_t> session_acquisitions_;
  // The keys that the final run will probably need, and that are neither held nor reserved.
  std::unique_ptr<LockRequest> expected_keys_;
  // The latest one of the run.
  EarlyGrant early_grant_;
  bool has_statement_barrier_ = false;
  // The speculative run has taken a lock before those of its earlier writes.
  bool has_early_lock_ = false;
  bool has_skipped_new_keys_ = false;
  // What this node had applied after the latest grant.
  SequenceNumber grant_sequence_number_;
  // Of the running statement.
  int retry_count_ = 0;
  // LockClient::get_loss_count() when no lock of the transaction had been lost.
  std::uint64_t checked_loss_count_ = 0;
};

}  // namespace quorate

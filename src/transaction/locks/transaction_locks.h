#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <exception>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "transaction/locks/deferred_write_locks.h"
#include "transaction/locks/held_locks.h"
#include "transaction/locks/implicit_locks.h"
#include "transaction/locks/reference_locks.h"
#include "transaction/locks/write_dependencies.h"

namespace quorate {

enum class AdvisoryScope : std::uint8_t { transaction, session };

enum class WriteLockResult : std::uint8_t {
  // No request was needed.
  already_held,
  // The grant was a barrier.
  granted,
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
    finish_retry();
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
  // meanwhile, so that the statement must be retried.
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
    return held_locks_.has_used_lock(key, mode);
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
  void record_unchanged_row(std::string_view key, LockMode mode);
  // The statement fails or skips a row because `key` exists.
  void record_conflicting_key(std::string_view key);
  // At READ COMMITTED, call after the statement's barrier. If another block has removed one of
  // those keys, the statement must be retried once that block has ended. Throws RetryRequest, or
  // waits and returns true.
  [[nodiscard]] bool wait_for_conflicting_key();
  // Call between two runs. Performs that wait, without the locks of the discarded run.
  void wait_before_retry();
  // At READ COMMITTED, within a statement: locks what it has written and referenced so far, without
  // validating it. The methods that take another lock call it first, so that the order of the locks
  // is that of the statement's actions. If those writes may precede a handler's savepoint, its
  // rollback keeps the lock, and lock_statement_writes() repeats an error that it has caught.
  void lock_due_writes();
  // At READ COMMITTED, call after each run of a statement that writes, also if it has failed. Locks
  // its WriteDependencies with one request. Within a statement, their locks may follow a
  // savepoint that the writes precede. A rollback must then keep the locks so far.
  [[nodiscard]] WriteLockResult lock_statement_writes();
  // Call before a SKIP LOCKED search after the transaction has left READ COMMITTED. Locks what it
  // has written and referenced since, and retries the statement if its snapshot may lack an earlier
  // holder's commit. Returns false if the search must be certified instead.
  [[nodiscard]] bool lock_writes_before_search();
  // Whether the transaction has written `key`, which its snapshot lacks and a later commit has
  // added.
  [[nodiscard]] bool is_duplicate_insertion(std::string_view key) const;
  // At READ COMMITTED, call before the snapshot is replaced. The commit then validates the rows
  // that have been written without lock_statement_writes().
  void prepare_view_change();
  // At the other levels: if the transaction holds locks, requests locks on the parents that it has
  // referenced, without waiting. Otherwise its commit could deadlock with their later holder.
  void lock_referenced_rows();

  // For savepoints.
  [[nodiscard]] std::uint64_t get_position() const {
    return std::max({held_locks_.get_position(), reference_locks_.get_position(),
                     table_key_position_,
                     deferred_write_locks_ ? deferred_write_locks_->get_position() : 0});
  }
  void release_locks_after(std::uint64_t position);
  // For the retry of a statement: these locks, and those that it has taken for its session, end at
  // release_unused_locks() or before a wait, unless the next run has asked for them again.
  void mark_unused_after(std::uint64_t position);
  // Call when a retried statement is complete.
  void release_unused_locks();

  // Another transaction with these session locks does not wait for the locks of this one.
  [[nodiscard]] SessionLocks& get_session() { return requester_.get_session(); }
  [[nodiscard]] ImplicitLocks& get_implicit_locks() { return implicit_locks_; }

  // The rest is for this module.
  // Call before each run of an outermost statement.
  void begin_statement() {
    conflicting_keys_.clear();
    session_acquisitions_.clear();
    write_request_count_ = retry_position_ ? write_request_count_ : 0;
    due_request_count_ = 0;
    has_due_grant_ = has_write_before_savepoint_ = false;
    shared_positions_.clear();
    shared_error_ = nullptr;
    removed_key_.reset();
  }
  void record_savepoint() { has_write_before_savepoint_ |= has_due_write_locks(); }
  [[nodiscard]] ReferenceLocks& get_reference_locks() { return reference_locks_; }
  [[nodiscard]] bool has_due_write_locks() const {
    return write_dependencies_ && write_dependencies_->has_table_keys();
  }
  // Whether DeferredWriteLocks holds a lock, or has a row of record_unchanged_row().
  [[nodiscard]] bool has_deferred_locks() const {
    return deferred_write_locks_ && (!deferred_write_locks_->get_locks().empty() ||
                                     deferred_write_locks_->has_unchanged_rows());
  }
  // Whether a release of the locks after `position` ends all that have set lacks_holder_commits.
  [[nodiscard]] bool are_contended_locks_after(std::uint64_t position) const {
    return position <= contended_position_ && session_acquisitions_.empty() &&
           shared_positions_.upper_bound(position) == shared_positions_.end();
  }
  [[nodiscard]] std::size_t get_request_count() const {
    return held_locks_.get_locks().size() +
           (deferred_write_locks_ ? deferred_write_locks_->get_locks().size() : 0);
  }
  [[nodiscard]] std::size_t get_memory_size() {
    return implicit_locks_.get_referenced_rows().get_memory_size() +
           implicit_locks_.get_rekeyed_rows().get_memory_size() +
           (write_dependencies_ ? write_dependencies_->get_memory_size() : 0);
  }
  // Call before the commit. Throws ConflictError if a key that was written without a lock has
  // changed before the current snapshot.
  void validate_unlocked_writes() const;
  // Call before a commit with writes, as lock_due_writes() does before another lock. Locks the rows
  // of record_unchanged_row().
  void lock_unchanged_rows(bool is_for_commit);
  // Call before the commit. Acquires the exclusions of mode online_at_commit.
  void acquire_deferred_exclusions();
  // Whether a commit depends on a lock of the transaction or its session.
  [[nodiscard]] bool has_explicit_locks() const;
  // Whether the transaction has locked a table or a row, or has announced that it writes a table.
  [[nodiscard]] bool has_table_or_row_locks() const {
    return !table_announcements_.empty() || has_deferred_locks() ||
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
  [[nodiscard]] DeferredWriteLocks& get_deferred_write_locks();
  void add_row_lock(std::unique_ptr<LockHandle> handle, LockRequest request);
  // Returns null if the lock is unavailable.
  [[nodiscard]] std::unique_ptr<LockHandle> request_lock(LockAcquisition acquisition);
  // Returns null if the lock is unavailable. After a wait, or with `expects_changes`, the
  // transaction continues only if its snapshot can be refreshed. The pending keys of held_locks_
  // may be added to `acquisition`.
  [[nodiscard]] std::unique_ptr<LockHandle> acquire_lock(LockAcquisition& acquisition,
                                                         bool expects_changes = true);
  // Returns a request that is granted or final. See WriterExclusionMode::online.
  [[nodiscard]] std::unique_ptr<LockHandle> request_online_lock(const LockRequest& request);
  // Waits for the current holders only, and delays nobody. Throws 55P03 at `deadline`.
  void wait_for_holders(LockRequest request, std::optional<MonotonicTime> deadline);
  [[nodiscard]] bool is_contended(std::string_view key, LockMode mode);
  [[nodiscard]] bool may_reuse_locks() const;
  // Call before adding a lock that another transaction may have held since the snapshot.
  void record_earlier_holder();
  void request_due_locks();
  void roll_back_locks(std::uint64_t position);
  // See DeferredWriteLocks::lock_writes().
  bool lock_unlocked_writes(bool is_for_commit);
  void release_deferred_write_locks();
  void wait_for_removed_key();
  // Those of held_locks_ and of deferred_write_locks_, which the commit depends on.
  void visit_required_locks(absl::FunctionRef<void(LockHandle&)> visit) const;

  // These are in inherited_locks.cc.
  [[nodiscard]] bool may_release_inherited_locks() const;
  // Returns null if the request would have to wait for another transaction.
  [[nodiscard]] std::unique_ptr<LockHandle> request_free_lock(const LockRequest& request);
  // Releases the keys that the run has not used yet. The pending ones are added to `request`.
  void release_inherited_locks(LockRequest* request);
  // A rollback to an earlier position makes the pending keys unused again. Precondition: they
  // have become pending since lock_due_writes(), so no write depends on them.
  void confirm_explicit_use();
  void erase_unused_locks();
  void erase_unused_session_locks();
  void finish_retry();

  RunningTransaction& transaction_;
  LockRequester requester_;
  ImplicitLocks implicit_locks_{transaction_, requester_};
  HeldLocks held_locks_;
  std::unique_ptr<WriteDependencies> write_dependencies_;
  ReferenceLocks reference_locks_{transaction_, requester_, held_locks_,
                                  implicit_locks_.get_referenced_rows()};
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
  // Of lock_statement_writes(), in all runs of the running statement.
  int write_request_count_ = 0;
  // Of lock_due_writes(), in this run.
  int due_request_count_ = 0;
  // A savepoint follows a write that lock_statement_writes() has yet to lock.
  bool has_write_before_savepoint_ = false;
  // The requests of lock_due_writes() in that state. No rollback within the run releases them, and
  // the error of one fails the run.
  std::set<std::uint64_t> shared_positions_;
  std::exception_ptr shared_error_;
  // lock_due_writes() has had a grant since lock_statement_writes().
  bool has_due_grant_ = false;
  // For wait_before_retry().
  std::optional<std::string> removed_key_;
  // Precedes every lock that has set lacks_holder_commits.
  std::uint64_t contended_position_ = 0;
  // What this node had applied after the latest grant.
  SequenceNumber grant_sequence_number_;
  // The position before the running statement, if that is being retried.
  std::optional<std::uint64_t> retry_position_;
  int retry_count_ = 0;
  // LockClient::get_loss_count() when no lock of the transaction had been lost.
  std::uint64_t checked_loss_count_ = 0;
};

}  // namespace quorate

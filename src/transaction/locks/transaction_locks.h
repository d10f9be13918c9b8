#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "transaction/locks/implicit_locks.h"

namespace quorate {

// The sequencer releases a transaction's locks in one step, which delays every commit.
inline constexpr std::size_t max_locked_row_count = 16'384;

enum class AdvisoryScope : std::uint8_t { transaction, session };

// The locks that one transaction's statements ask for. Until the snapshot is known to include the
// commits of all earlier holders, every read is certified. Methods that lock may wait, and throw
// LockError, ConflictError or the client's interruption. Not thread-safe.
class TransactionLocks {
 public:
  // `session` may be null.
  TransactionLocks(RunningTransaction& transaction, SessionLocks* session)
      : transaction_(transaction), requester_(transaction, session) {}
  ~TransactionLocks() { release_locks_after(0); }
  TransactionLocks(const TransactionLocks&) = delete;
  TransactionLocks& operator=(const TransactionLocks&) = delete;

  // Throws ConflictError if this node knows that a lock of the transaction has ended.
  void throw_if_lock_lost();

  // Locks rows of one table that the statement has read. Returns false if one has changed
  // meanwhile: call restart_statement().
  [[nodiscard]] bool lock_rows(std::span<const std::string> keys, LockMode mode,
                               LockWaitPolicy policy);
  // Each group_size keys are one candidate. Locks at most max_group_count of those that are free
  // and unchanged, and returns their ascending indexes.
  [[nodiscard]] std::vector<std::size_t> lock_free_rows(std::span<const std::string> keys,
                                                        std::size_t group_size,
                                                        std::size_t max_group_count, LockMode mode);
  // Whether this node knows of another session's request that prevents the lock.
  [[nodiscard]] bool is_locked_by_other(std::string_view key, LockMode mode);
  // Advances the snapshot after the grant.
  // The request includes `identity_key`, which no row has, and which is the same for every range
  // that has stored these rows.
  void lock_range(KeyRange range, std::string_view identity_key, LockMode mode,
                  LockWaitPolicy policy);
  // Returns false if the lock is unavailable under no_wait.
  bool lock_advisory_key(const std::string& key, LockMode mode, AdvisoryScope scope,
                         LockWaitPolicy policy);

  // Undoes the reads and writes of the statement, which has no open cursor, and advances the
  // snapshot. Its row locks end unless the next run asks for them again. That run must use the
  // new snapshot's catalog.
  void restart_statement();
  // The statement has had an effect that another run would repeat, so a restart gets ConflictError.
  void forbid_restart();
  // Call when a restarted statement is complete.
  void release_unused_locks();
  // Advances the snapshot beyond every commit acknowledged so far, if an earlier attempt has lost
  // on a read and the isolation level allows ReadIntent::search. Returns whether it has.
  [[nodiscard]] bool try_refresh_snapshot();
  // Call before the first query, if statements that read no rows have opened the transaction.
  // Advances the snapshot to the one that this query would have taken. Returns false if a schema
  // object that they named has changed, and the transaction holds no lock, so can be replaced.
  // With a lock, it throws ConflictError instead.
  [[nodiscard]] bool advance_to_first_query(bool is_linearizable);

  // Whether the snapshot is known to include the commits of all earlier holders of its locks.
  [[nodiscard]] bool is_snapshot_past_grants() const { return !transaction_.certifies_queries; }
  // Calls `read_rows` for a query that began while that was true. The locks since then do not
  // cover its reads, so they do not make them certified.
  void read_before_grants(bool is_read_only, absl::FunctionRef<void()> read_rows);

  // For savepoints.
  [[nodiscard]] std::uint64_t get_position() const {
    return locks_.empty() ? 0 : locks_.rbegin()->first;
  }
  void release_locks_after(std::uint64_t position);

  [[nodiscard]] ImplicitLocks& get_implicit_locks() { return implicit_locks_; }

  // The rest is for this module.
  void begin_command(bool is_for_write) {
    // Each advance compares all reads. A write's reads are certified with or without it.
    constexpr std::size_t max_eager_lock_count = 64;
    if (pending_advance_ >= PendingAdvance::required ||
        (pending_advance_ == PendingAdvance::optional &&
         (!is_for_write || locks_.size() <= max_eager_lock_count))) [[unlikely]] {
      advance_past_grants(AdvancePoint::between_commands);
    }
  }
  void begin_statement() {
    statement_position_ = get_position();
    restart_count_ = 0;
    implicit_locks_.begin_statement();
  }
  // Whether a commit depends on a lock of the transaction or its session.
  [[nodiscard]] bool has_explicit_locks() const;
  // Names the locks in the read-set of a write-set that may commit the transaction.
  void attach_claim(std::string& read_set, bool is_staged = false);
  // Throws unless every lock that was asked for is granted and still held.
  void wait_for_grants();
  void finish_commit();

 private:
  // Only the last, after a wait or for a restart, must succeed beside an open cursor.
  enum class PendingAdvance : std::uint8_t { none, optional, required, unconditional };
  struct HeldLock {
    std::unique_ptr<LockHandle> handle;
    LockMode mode = LockMode::exclusive;
    // Empty for a table. With `last_key`, the first key of a range of rows.
    std::vector<std::string> keys;
    std::string last_key;
    bool is_used = true;
  };

  // Whether a request of this transaction covers the key. Marks that request as used.
  [[nodiscard]] bool use_held_lock(std::string_view key, LockMode mode);
  // Whether a table lock of this transaction excludes all that a row lock on `key` would.
  [[nodiscard]] bool is_covered_by_table_lock(std::string_view key, LockMode mode) const;
  void add_lock(HeldLock lock);
  std::map<std::uint64_t, HeldLock>::iterator erase_lock(
      std::map<std::uint64_t, HeldLock>::iterator lock);
  // Returns null if the lock is unavailable. After a wait, or with `expects_changes`, the
  // transaction continues only if its snapshot can advance.
  [[nodiscard]] std::unique_ptr<LockHandle> acquire_lock(LockAcquisition acquisition,
                                                         bool expects_changes = true);
  [[nodiscard]] bool is_contended(std::string_view key, LockMode mode);
  void advance_past_grants(AdvancePoint point);

  RunningTransaction& transaction_;
  LockRequester requester_;
  ImplicitLocks implicit_locks_{transaction_, requester_};
  // By request number.
  std::map<std::uint64_t, HeldLock> locks_;
  // The ranges of those that lock a table.
  std::map<std::uint64_t, KeyInterval> table_ranges_;
  absl::btree_map<std::pair<LockMode, std::string_view>, HeldLock*> locks_by_key_;
  PendingAdvance pending_advance_ = PendingAdvance::none;
  std::uint64_t statement_position_ = 0;
  // LockClient::get_loss_count() when no lock of the transaction had been lost.
  std::uint64_t checked_loss_count_ = 0;
  std::uint64_t cursor_advance_count_ = 0;
  int restart_count_ = 0;
};

}  // namespace quorate

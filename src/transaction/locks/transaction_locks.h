#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>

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
  // meanwhile, so that the statement must be retried.
  [[nodiscard]] bool lock_rows(std::span<const std::string> keys, LockMode mode,
                               LockWaitPolicy policy);
  // Each group_size keys are one candidate. Locks at most max_group_count of those that are free
  // and unchanged, and returns their ascending indexes.
  [[nodiscard]] std::vector<std::size_t> lock_free_rows(std::span<const std::string> keys,
                                                        std::size_t group_size,
                                                        std::size_t max_group_count, LockMode mode);
  // Whether this node knows of another session's request that prevents the lock.
  [[nodiscard]] bool is_locked_by_other(std::string_view key, LockMode mode);
  // Refreshes the snapshot after the grant.
  // The request includes `identity_key`, which no row has, and which is the same for every range
  // that has stored these rows.
  void lock_range(KeyRange range, std::string_view identity_key, LockMode mode,
                  LockWaitPolicy policy);
  // Returns false if the lock is unavailable under no_wait.
  bool lock_advisory_key(const std::string& key, LockMode mode, AdvisoryScope scope,
                         LockWaitPolicy policy);

  // For savepoints.
  [[nodiscard]] std::uint64_t get_position() const {
    return locks_.empty() ? 0 : locks_.rbegin()->first;
  }
  void release_locks_after(std::uint64_t position);
  // For the retry of a statement: these locks end at release_unused_locks(), unless the next run
  // asks for them again.
  void mark_unused_after(std::uint64_t position);
  // Call when a retried statement is complete.
  void release_unused_locks();

  [[nodiscard]] ImplicitLocks& get_implicit_locks() { return implicit_locks_; }

  // The rest is for this module.
  [[nodiscard]] std::size_t get_request_count() const { return locks_.size(); }
  // Whether a commit depends on a lock of the transaction or its session.
  [[nodiscard]] bool has_explicit_locks() const;
  // Names the locks in the read-set of a write-set that may commit the transaction.
  void attach_claim(std::string& read_set, bool is_staged = false);
  // Throws unless every lock that was asked for is granted and still held.
  void wait_for_grants();
  void finish_commit();

 private:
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
  // transaction continues only if its snapshot can be refreshed.
  [[nodiscard]] std::unique_ptr<LockHandle> acquire_lock(LockAcquisition acquisition,
                                                         bool expects_changes = true);
  [[nodiscard]] bool is_contended(std::string_view key, LockMode mode);
  void erase_unused_locks();

  RunningTransaction& transaction_;
  LockRequester requester_;
  ImplicitLocks implicit_locks_{transaction_, requester_};
  // By request number.
  std::map<std::uint64_t, HeldLock> locks_;
  // The ranges of those that lock a table.
  std::map<std::uint64_t, KeyInterval> table_ranges_;
  absl::btree_map<std::pair<LockMode, std::string_view>, HeldLock*> locks_by_key_;
  // The position before the running statement, if that is being retried.
  std::optional<std::uint64_t> retry_position_;
  // LockClient::get_loss_count() when no lock of the transaction had been lost.
  std::uint64_t checked_loss_count_ = 0;
};

}  // namespace quorate

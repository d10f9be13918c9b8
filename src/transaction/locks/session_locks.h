#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "transaction/conflict_history.h"
#include "transaction/locks/lock_handle.h"

namespace quorate {

// What the locks of one session keep from one transaction to the next. Destruction releases them.
// Not thread-safe.
class SessionLocks {
 public:
  // Reverses one TransactionLocks::lock_advisory_key() of the session's scope. Returns false if
  // there is none.
  bool unlock_advisory_key(const std::string& key, LockMode mode) {
    const auto found = advisory_locks_.find({key, mode});
    if (found == advisory_locks_.end() || found->second.acquisition_count == 0) {
      return false;
    }
    if (--found->second.acquisition_count == 0) {
      advisory_locks_.erase(found);
      has_unconfirmed_release_ = true;
    }
    return true;
  }
  void unlock_advisory_keys() {
    has_unconfirmed_release_ |= !advisory_locks_.empty();
    advisory_locks_.clear();
  }
  [[nodiscard]] bool has_advisory_locks() const { return !advisory_locks_.empty(); }
  // Whether the next transaction has neither a lock to claim nor earlier losses to continue.
  [[nodiscard]] bool is_idle() const {
    return advisory_locks_.empty() && !history_ && !write_turn_ && blocked_commit_count_ == 0;
  }
  // Whether an explicit lock has been released since the last call, other than by a commit. Other
  // nodes find it free once a barrier has been applied.
  [[nodiscard]] bool take_unconfirmed_release() {
    return std::exchange(has_unconfirmed_release_, false);
  }

  // Call before submitting a commit with this session's claim, and set the result when its outcome
  // arrives. The commit passes the session's locks, so none is requested until then.
  [[nodiscard]] std::shared_ptr<std::atomic<bool>> track_commit() {
    std::erase_if(commit_decisions_, [](const auto& is_decided) { return is_decided->load(); });
    return commit_decisions_.emplace_back(std::make_shared<std::atomic<bool>>(false));
  }

 private:
  friend class ImplicitLocks;
  friend class LockRequester;
  friend class TransactionLocks;

  struct AdvisoryLock {
    std::unique_ptr<LockHandle> handle;
    // Zero while the statement that took the lock is retried.
    std::size_t acquisition_count = 0;
  };

  // Assigned at the first request.
  LockId owner_;
  std::map<std::pair<std::string, LockMode>, AdvisoryLock> advisory_locks_;
  bool has_unconfirmed_release_ = false;
  // See track_commit().
  std::vector<std::shared_ptr<std::atomic<bool>>> commit_decisions_;
  // Null unless the last transaction that wrote has lost.
  std::unique_ptr<ConflictHistory> history_;
  // These pass from an attempt to its rerun by the server.
  int blocked_commit_count_ = 0;
  // The implicit locks with a wait budget that the server's reruns have requested.
  int budgeted_lock_count_ = 0;
  std::unique_ptr<LockHandle> write_turn_;
};

}  // namespace quorate

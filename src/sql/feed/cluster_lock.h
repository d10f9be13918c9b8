#pragma once

#include <atomic>
#include <string>

#include "transaction/locks/session_locks.h"
#include "transaction/locks/transaction_locks.h"
#include "transaction/transaction_client.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {

// An exclusive lock that outlasts transactions. It ends with its destruction, or when the cluster
// excludes this node. Not thread-safe.
class ClusterLock final : private TransactionClient {
 public:
  explicit ClusterLock(std::int32_t process_id) : process_id_(process_id) {}

  // Waits for one round trip. No commit may write `key`.
  [[nodiscard]] bool try_acquire_lock(TransactionManager& manager, const std::string& key) {
    Transaction transaction = manager.begin({.client = this, .session_locks = &locks_});
    return transaction.get_locks().lock_advisory_key(
        key, LockMode::exclusive, AdvisoryScope::session, LockWaitPolicy::no_wait);
  }
  void release_lock() { locks_.unlock_advisory_keys(); }
  [[nodiscard]] bool is_lost() const { return is_lost_; }

 private:
  [[nodiscard]] bool is_interrupted() const override { return false; }
  [[noreturn]] void throw_interruption() override { std::abort(); }
  [[nodiscard]] std::int32_t get_process_id() const override { return process_id_; }
  void handle_advisory_lock_loss() override { is_lost_ = true; }

  std::int32_t process_id_;
  std::atomic<bool> is_lost_ = false;
  SessionLocks locks_;
};

}  // namespace quorate::sql

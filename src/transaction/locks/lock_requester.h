#pragma once

#include <memory>
#include <optional>

#include "transaction/locks/session_locks.h"
#include "transaction/running_transaction.h"

namespace quorate {

// Submits and awaits one transaction's lock requests, in the name of its session. Not thread-safe.
class LockRequester {
 public:
  // `session` may be null.
  LockRequester(RunningTransaction& transaction, SessionLocks* session)
      : transaction_(transaction), session_(session) {}

  [[nodiscard]] SessionLocks* find_session() const { return session_; }
  [[nodiscard]] SessionLocks& get_session();
  [[nodiscard]] LockId get_owner();
  [[nodiscard]] std::unique_ptr<LockHandle> submit_request(LockAcquisition acquisition);
  // As LockHandle::wait_for_decision(), and adds to get_wait_duration().
  LockState wait_for_decision(LockHandle& handle,
                              std::optional<Duration> blocker_timeout = std::nullopt,
                              std::optional<MonotonicTime> deadline = std::nullopt);
  [[nodiscard]] Duration get_wait_duration() const { return wait_duration_; }

 private:
  RunningTransaction& transaction_;
  SessionLocks* session_;
  // For a transaction without a session.
  std::unique_ptr<SessionLocks> own_session_;
  Duration wait_duration_{0};
};

}  // namespace quorate

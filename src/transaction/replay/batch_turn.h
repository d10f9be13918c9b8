#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "replication/submission.h"
#include "runtime/one_shot_event.h"

namespace quorate {

// A batch's position in the lock queues. While it waits, it delays only later requests for locks.
// Once granted, it also keeps other commits from its keys, until the batch commits a few
// milliseconds later. No commit depends on it. Not thread-safe.
class BatchTurn {
 public:
  // `request` has the kind, modes and intervals. `lock_claim` is that of the ReplayRequest.
  // `service` must outlive the turn. Throws DecodeError.
  BatchTurn(OrderingService& service, LockRequest request, std::string_view lock_claim);
  BatchTurn(const BatchTurn&) = delete;
  BatchTurn& operator=(const BatchTurn&) = delete;
  ~BatchTurn() { service_.end_turn(id_); }

  // Suspends the fiber. Returns the verdict for the origin if the turn has not begun by `deadline`,
  // or within a limit of its own.
  [[nodiscard]] std::optional<Verdict> wait_for_grant(MonotonicTime deadline);
  // Replaces `lock_claim`, so that the commit passes the turn and ends it.
  [[nodiscard]] std::string_view get_lock_claim() const { return lock_claim_; }

 private:
  OrderingService& service_;
  std::shared_ptr<OneShotEvent> grant_ = std::make_shared<OneShotEvent>();
  LockId id_;
  std::string lock_claim_;
};

}  // namespace quorate

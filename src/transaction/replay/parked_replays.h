#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include <absl/functional/any_invocable.h>

#include "common/executor.h"
#include "replication/submission.h"

namespace quorate {

// A parked replay is in no queue that the deadlock detection, a timeout or a cancellation could
// reach. So it returns to its origin after this time, well within outcome_grace_period.
inline constexpr Duration max_parking_duration = std::chrono::milliseconds(100);

// Replays that wait on the sequencer for the holder of a key which they write. All of one key share
// a turn, which follows that holder and precedes every waiting request. Parking decides only when a
// replay runs: each run is certified and held against the locks. See journal/parked-replays.md.
// Reads no clock. Belongs to the executor's thread.
class ParkedReplays {
 public:
  // The turn ends with the last copy.
  using SharedTurn = std::shared_ptr<const void>;
  // Receives null if the timeout has ended first.
  using Continuation = absl::AnyInvocable<void(SharedTurn)>;

  // No task of `executor` may run after the destruction.
  explicit ParkedReplays(Executor& executor) : executor_(executor) {}

  // Whether a replay that puts `key` would join others.
  [[nodiscard]] bool has_waiters(const OrderingService& service, std::string_view key) const;
  // For a write of `key` in `mode`. A later task invokes `continuation`.
  void park_replay(const std::shared_ptr<OrderingService>& service, std::string_view key,
                   LockMode mode, Duration timeout, Continuation continuation);

 private:
  struct Waiter {
    Duration remaining_time{0};
    Continuation continuation;
  };
  struct Queue {
    // Distinguishes it from earlier queues of its key.
    std::uint64_t number = 0;
    SharedTurn turn;
    std::vector<Waiter> waiters;
  };
  using QueueKey = std::tuple<Epoch, std::string, LockMode>;

  void resume_waiters(const QueueKey& key, std::uint64_t number);
  void schedule_expiry();
  void expire_waiters();

  Executor& executor_;
  // None is empty.
  std::map<QueueKey, Queue, std::less<>> queues_;
  std::uint64_t last_number_ = 0;
  bool is_expiry_scheduled_ = false;
};

}  // namespace quorate

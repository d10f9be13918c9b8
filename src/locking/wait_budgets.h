#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "locking/lock_queues.h"

namespace quorate {

// Sums the time that other requests wait for each granted one with a LockRequest::wait_budget. A
// refused commit waits as a probe, a turn or a parked replay. Performs no I/O and reads no clock.
// Not thread-safe.
class WaitBudgets {
 public:
  // Any holder needs a few round trips, however many wait for it.
  static constexpr Duration min_hold_duration = std::chrono::milliseconds(100);

  // Call with each event of the table, in order. `queues` may have later changes too.
  void handle_event(const LockQueues& queues, const LockEvent& event);
  // Returns the requests that have used up their budgets. Precondition: current_time never
  // decreases.
  [[nodiscard]] std::vector<LockId> advance_clock(MonotonicTime current_time);

 private:
  struct Account {
    MonotonicTime grant_time;
    Duration remaining_budget{0};
    std::int64_t waiter_count = 0;
  };

  void add_waiter(const LockQueues& queues, const LockRequest& waiter);

  MonotonicTime current_time_;
  std::map<LockId, Account> accounts_;
  // For each waiting request that is counted, the holder that is charged.
  std::map<LockId, LockId> charged_ids_;
};

}  // namespace quorate

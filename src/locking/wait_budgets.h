#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "locking/lock_queues.h"

namespace quorate {

// Sums the time that others wait for each granted request with a LockRequest::wait_budget. A waiter
// counts until the request ends. Performs no I/O and reads no clock. Not thread-safe.
class WaitBudgets {
 public:
  // Any holder needs a few round trips, however many wait for it.
  static constexpr Duration min_hold_duration = std::chrono::milliseconds(100);

  void record_grant(const LockRequest& request);
  // `owner` has begun to wait with `mode` for `range`, whose empty end selects one key. Returns
  // whether a budget is charged for that.
  bool record_waiter(const LockQueues& queues, KeyRange range, LockMode mode, LockId owner);
  // Returns the requests that have used up their budgets. Precondition: current_time never
  // decreases.
  [[nodiscard]] std::vector<LockId> advance_clock(const LockQueues& queues,
                                                  MonotonicTime current_time);

 private:
  struct Account {
    MonotonicTime grant_time;
    Duration remaining_budget{0};
    std::int64_t waiter_count = 0;
  };

  MonotonicTime current_time_;
  std::map<LockId, Account> accounts_;
};

}  // namespace quorate

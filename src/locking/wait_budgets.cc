#include "locking/wait_budgets.h"

#include <utility>

namespace quorate {

void WaitBudgets::record_grant(const LockRequest& request) {
  if (request.wait_budget > Duration::zero()) {
    accounts_[request.id] = {current_time_, request.wait_budget};
  }
}

bool WaitBudgets::record_waiter(const LockQueues& queues, KeyRange range, LockMode mode,
                                LockId owner) {
  const auto try_charge = [&](const LockRequest& holder) {
    const auto account = accounts_.find(holder.id);
    const bool is_charged = account != accounts_.end() && holder.get_owner() != owner;
    if (is_charged) {
      ++account->second.waiter_count;
    }
    return is_charged;
  };
  return !accounts_.empty() && queues.find_held_key(range, mode, try_charge);
}

std::vector<LockId> WaitBudgets::advance_clock(const LockQueues& queues,
                                               MonotonicTime current_time) {
  const Duration elapsed = current_time - std::exchange(current_time_, current_time);
  std::erase_if(accounts_,
                [&](const auto& entry) { return queues.find_lock(entry.first) == nullptr; });
  std::vector<LockId> exhausted_ids;
  for (auto& [id, account] : accounts_) {
    account.remaining_budget -= account.waiter_count * elapsed;
    if (account.remaining_budget < Duration::zero() &&
        current_time - account.grant_time >= min_hold_duration) {
      exhausted_ids.push_back(id);
    }
  }
  return exhausted_ids;
}

}  // namespace quorate

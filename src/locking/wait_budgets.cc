#include "locking/wait_budgets.h"

#include <utility>

namespace quorate {

void WaitBudgets::handle_event(const LockQueues& queues, const LockEvent& event) {
  if (const auto charge = charged_ids_.extract(event.id)) {
    if (const auto account = accounts_.find(charge.mapped()); account != accounts_.end()) {
      --account->second.waiter_count;
    }
  }
  const QueuedLock* lock = event.state <= LockState::granted ? queues.find_lock(event.id) : nullptr;
  if (lock == nullptr) {
    accounts_.erase(event.id);
  } else if (event.state == LockState::waiting) {
    add_waiter(queues, lock->request);
  } else if (lock->request.wait_budget > Duration::zero()) {
    accounts_.try_emplace(event.id, Account{current_time_, lock->request.wait_budget});
  }
}

// A retry would wait as long behind the other retries of its rows.
void WaitBudgets::add_waiter(const LockQueues& queues, const LockRequest& waiter) {
  if (accounts_.empty() || waiter.is_for_retry()) {
    return;
  }
  const auto try_charge = [&](const LockRequest& holder) {
    const auto account = accounts_.find(holder.id);
    if (account == accounts_.end() || holder.get_owner() == waiter.get_owner()) {
      return false;
    }
    ++account->second.waiter_count;
    charged_ids_.emplace(waiter.id, holder.id);
    return true;
  };
  for (std::size_t index = 0; index < waiter.intervals.size(); ++index) {
    if (queues.find_held_key(waiter.intervals[index].get_range(), waiter.get_mode(index),
                             try_charge)) {
      return;
    }
  }
}

std::vector<LockId> WaitBudgets::advance_clock(MonotonicTime current_time) {
  const Duration elapsed = current_time - std::exchange(current_time_, current_time);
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

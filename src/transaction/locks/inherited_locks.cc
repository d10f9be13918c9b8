// The locks that a retried statement inherits from its earlier runs. They keep its rows from
// changing again. But the run may need them in another order, so it waits for a lock without those
// that it has not used yet. See journal/bugs/locks-out-of-order.md.

#include <algorithm>
#include <ranges>
#include <utility>

#include "transaction/locks/transaction_locks.h"

namespace quorate {
namespace {

// Later runs keep every lock, so that the statement ends within the limit on runs.
constexpr int max_releasing_retry_count = max_statement_retry_count / 2;

}  // namespace

void TransactionLocks::mark_unused_after(std::uint64_t position) {
  if (retry_position_) {
    held_locks_.finish_retry(*retry_position_);
  }
  retry_position_ = position;
  ++retry_count_;
  held_locks_.mark_unused_after(position);
  if (deferred_write_locks_) {
    deferred_write_locks_->roll_back_unchanged_rows(position);
  }
  for (const auto& [key, count] : std::exchange(session_acquisitions_, {})) {
    requester_.get_session().advisory_locks_.at(key).acquisition_count -= count;
  }
}

void TransactionLocks::confirm_explicit_use() {
  if (held_locks_.has_pending_keys()) {
    held_locks_.confirm_pending_keys(transaction_.services.lock_client.reserve_number());
  }
}

bool TransactionLocks::may_release_inherited_locks() const {
  if (!retry_position_ || retry_count_ > max_releasing_retry_count) {
    return false;
  }
  const SessionLocks* session = requester_.find_session();
  return held_locks_.has_unconfirmed_keys() ||
         (session != nullptr &&
          std::ranges::any_of(session->advisory_locks_, [](const auto& entry) {
            return entry.second.acquisition_count == 0;
          }));
}

std::unique_ptr<LockHandle> TransactionLocks::request_free_lock(const LockRequest& request) {
  const auto must_wait = [&] {
    return transaction_.services.lock_client.has_independent_blocker(request,
                                                                     requester_.get_owner());
  };
  if (must_wait()) {
    return nullptr;
  }
  std::unique_ptr<LockHandle> handle = request_lock({request, LockWaitPolicy::no_wait});
  if (handle || must_wait()) {
    return handle;
  }
  // Only requests that wait for this transaction precede it, and it passes them. Behind them, the
  // statement would find its rows changed again.
  handle = requester_.submit_request({request});
  const LockState state =
      requester_.wait_for_decision(*handle, {}, SystemClock().get_monotonic_time());
  return state == LockState::granted ? std::move(handle) : nullptr;
}

void TransactionLocks::release_inherited_locks(LockRequest* request) {
  held_locks_.cancel_pending_keys(request);
  erase_unused_locks();
  erase_unused_session_locks();
  // Later requests repeat keys again.
  write_request_count_ = 0;
  // The sequencer releases whole requests, so a part is requested again first.
  HeldLocks::LockMap& locks = held_locks_.get_locks();
  for (auto& [position, lock] :
       std::ranges::subrange(locks.upper_bound(*retry_position_), locks.end())) {
    std::optional<LockRequest> part = HeldLocks::make_used_request(lock);
    if (!part) {
      continue;
    }
    std::unique_ptr<LockHandle> handle =
        requester_.submit_request({*part, LockWaitPolicy::no_wait});
    if (requester_.wait_for_decision(*handle) != LockState::granted) {
      continue;
    }
    // Otherwise the keys may have had another holder in between.
    if (lock.handle->is_granted()) {
      held_locks_.narrow_lock(lock, std::move(handle), *std::move(part));
    }
  }
  if (transaction_.isolation_level == IsolationLevel::read_committed && request != nullptr) {
    record_earlier_holder();
  }
}

void TransactionLocks::release_unused_locks() {
  erase_unused_locks();
  finish_retry();
}

void TransactionLocks::finish_retry() {
  if (const std::optional<std::uint64_t> position = std::exchange(retry_position_, std::nullopt)) {
    retry_count_ = 0;
    held_locks_.finish_retry(*position);
    erase_unused_session_locks();
  }
}

void TransactionLocks::erase_unused_locks() {
  if (retry_position_) {
    held_locks_.erase_unused_locks(*retry_position_);
  }
}

void TransactionLocks::erase_unused_session_locks() {
  std::erase_if(requester_.get_session().advisory_locks_,
                [](const auto& entry) { return entry.second.acquisition_count == 0; });
}

}  // namespace quorate

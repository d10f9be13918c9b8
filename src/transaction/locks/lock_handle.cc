#include "transaction/locks/lock_handle.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "locking/lock_service.h"
#include "transaction/errors.h"
#include "transaction/interruptible_wait.h"

namespace quorate {
namespace {

// Adds the lock timeout and the end of the connection to the client's interruptions.
class LockWaiter final : public TransactionClient {
 public:
  LockWaiter(TransactionClient& client, const LockTicket& ticket)
      : client_(client), ticket_(ticket) {}

  [[nodiscard]] bool is_client_interrupted() const {
    return client_.is_interrupted() || client_.is_abandoned();
  }
  // The round trip of a request for a free lock is no wait for that lock.
  [[nodiscard]] bool is_interrupted() const override {
    const Duration timeout = client_.get_lock_timeout();
    return is_client_interrupted() ||
           (timeout > Duration::zero() && ticket_.state == LockState::waiting &&
            SystemClock().get_monotonic_time() - start_time_ >= timeout);
  }
  [[noreturn]] void throw_interruption() override {
    client_.throw_interruption();
    std::abort();
  }

 private:
  TransactionClient& client_;
  const LockTicket& ticket_;
  MonotonicTime start_time_ = SystemClock().get_monotonic_time();
};

}  // namespace

LockHandle::LockHandle(LockClient& lock_client, LockAcquisition acquisition,
                       TransactionClient* client)
    : lock_client_(lock_client),
      client_(client),
      reports_loss_(client != nullptr && acquisition.request.kind == LockKind::advisory) {
  ticket_ = lock_client.acquire_lock(
      std::move(acquisition), [this, was_granted = false](LockState state) mutable {
        if (std::exchange(was_granted, state == LockState::granted) && reports_loss_ &&
            state == LockState::lost) {
          client_->handle_advisory_lock_loss();
        }
        const std::scoped_lock lock(mutex_);
        if (waiter_ != nullptr) {
          waiter_->signal();
        }
      });
}

LockState LockHandle::wait_for_decision() {
  OneShotEvent decision;
  {
    const std::scoped_lock lock(mutex_);
    if (const LockState state = ticket_->state; state >= LockState::granted) {
      return state;
    }
    waiter_ = &decision;
  }
  bool is_interrupted = false;
  if (client_ == nullptr) {
    decision.wait();
  } else if (const LockWaiter waiter(*client_, *ticket_);
             !wait_unless_interrupted(decision, &waiter, Duration::zero())) {
    is_interrupted = waiter.is_client_interrupted();
  }
  {
    const std::scoped_lock lock(mutex_);
    waiter_ = nullptr;
  }
  if (is_interrupted) {
    client_->throw_interruption();
  }
  return std::max(ticket_->state.load(), LockState::waiting);
}

void throw_if_lock_failed(LockState state) {
  switch (state) {
    case LockState::waiting:
      throw LockError("55P03", "canceling statement due to lock timeout");
    case LockState::deadlocked:
      throw LockError("40P01", "deadlock detected");
    case LockState::table_full:
      throw LockError("53200", fmt::format("the cluster's locks exceed the limit of {} MiB",
                                           max_lock_table_size >> 20U));
    case LockState::lost:
      throw ConflictError(std::string(lost_lock_key), {}, {});
    default:
      return;
  }
}

}  // namespace quorate

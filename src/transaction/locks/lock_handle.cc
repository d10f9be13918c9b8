#include "transaction/locks/lock_handle.h"

#include <algorithm>
#include <cstdlib>
#include <set>
#include <utility>

#include "locking/lock_service.h"
#include "transaction/errors.h"
#include "transaction/interruptible_wait.h"

namespace quorate {
namespace {

// Adds the lock timeout and the end of the connection to the client's interruptions.
class LockWaiter final : public TransactionClient {
 public:
  LockWaiter(TransactionClient& client, const LockClient& lock_client, const LockTicket& ticket,
             std::optional<Duration> blocker_timeout, std::optional<MonotonicTime> deadline)
      : client_(client),
        lock_client_(lock_client),
        ticket_(ticket),
        blocker_timeout_(blocker_timeout),
        deadline_(deadline) {}

  [[nodiscard]] bool is_client_interrupted() const {
    return client_.is_interrupted() || client_.is_abandoned();
  }
  // The round trip of a request for a free lock is no wait for that lock.
  [[nodiscard]] bool is_interrupted() const override {
    const Duration timeout = client_.get_lock_timeout();
    return is_client_interrupted() || has_blocker_timed_out() ||
           (deadline_ && ticket_.state == LockState::waiting &&
            SystemClock().get_monotonic_time() >= *deadline_) ||
           (timeout > Duration::zero() && ticket_.state == LockState::waiting &&
            SystemClock().get_monotonic_time() - start_time_ >= timeout);
  }
  [[noreturn]] void throw_interruption() override {
    client_.throw_interruption();
    std::abort();
  }

 private:
  [[nodiscard]] bool has_blocker_timed_out() const {
    const MonotonicTime current_time = SystemClock().get_monotonic_time();
    if (!blocker_timeout_ || ticket_.state != LockState::waiting ||
        current_time < next_check_time_) {
      return false;
    }
    next_check_time_ = current_time + *blocker_timeout_;
    const std::set<LockId> previous_ids =
        std::exchange(blocker_ids_, lock_client_.list_lasting_blockers(ticket_.number));
    return std::ranges::any_of(previous_ids,
                               [this](LockId id) { return blocker_ids_.contains(id); });
  }

  TransactionClient& client_;
  const LockClient& lock_client_;
  const LockTicket& ticket_;
  std::optional<Duration> blocker_timeout_;
  std::optional<MonotonicTime> deadline_;
  mutable std::set<LockId> blocker_ids_;
  mutable MonotonicTime next_check_time_;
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
        // The owner may have taken an offer before its callback.
        if (waiter_ != nullptr && (state != LockState::waiting || !is_offer_taken_)) {
          waiter_->signal();
        }
      });
}

LockState LockHandle::wait_for_decision(std::optional<Duration> blocker_timeout,
                                        std::optional<MonotonicTime> deadline) {
  wait_for_callback(
      [this] {
        return ticket_->state >= LockState::granted || (ticket_->has_offer && !is_offer_taken_);
      },
      blocker_timeout, deadline);
  return std::max(ticket_->state.load(), LockState::waiting);
}

std::optional<TransferOffer> LockHandle::take_offer() {
  if (!ticket_->has_offer || is_offer_taken_.exchange(true)) {
    return std::nullopt;
  }
  return ticket_->offer;
}

void LockHandle::wait_for_report() {
  const auto is_complete = [this] { return !ticket_->awaits_report || !is_granted(); };
  // The callback of the grant may still be on its way.
  while (!is_complete()) {
    wait_for_callback(is_complete, std::nullopt, std::nullopt);
  }
}

void LockHandle::wait_for_callback(absl::FunctionRef<bool()> is_complete,
                                   std::optional<Duration> blocker_timeout,
                                   std::optional<MonotonicTime> deadline) {
  OneShotEvent decision;
  {
    const std::scoped_lock lock(mutex_);
    if (is_complete()) {
      return;
    }
    waiter_ = &decision;
    ticket_->is_awaited = true;
  }
  bool is_interrupted = false;
  if (client_ == nullptr) {
    decision.wait();
  } else if (const LockWaiter waiter(*client_, lock_client_, *ticket_, blocker_timeout, deadline);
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

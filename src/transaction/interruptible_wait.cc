#include "transaction/interruptible_wait.h"

#include <atomic>
#include <memory>

#include <boost/intrusive/list.hpp>

#include "runtime/fiber.h"

namespace quorate {
namespace {

constexpr Duration poll_interval = std::chrono::milliseconds(25);

struct Wait : boost::intrusive::list_base_hook<> {
  OneShotEvent& event;
  const TransactionClient& client;
  Duration remaining_grace_period;
  bool is_interrupted = false;

  void poll_client() {
    if (remaining_grace_period > Duration::zero()) {
      remaining_grace_period -= poll_interval;
    } else if (!event.is_signaled() && client.is_interrupted()) {
      is_interrupted = true;
      event.signal();
    }
  }
};

// The waits of one thread's fibers share one timer, so a commit pays for no timer of its own.
struct WaitList {
  boost::intrusive::list<Wait> waits;
  bool is_poll_scheduled = false;

  void schedule_poll(Executor& executor) {
    if (waits.empty() || std::exchange(is_poll_scheduled, true)) {
      return;
    }
    executor.post_after(poll_interval, [this, &executor] {
      is_poll_scheduled = false;
      for (Wait& wait : waits) {
        wait.poll_client();
      }
      schedule_poll(executor);
    });
  }
};

// Shared by a waiter and a callback, either of which may end first.
struct PendingOutcome {
  // By the callback to deliver the outcome, or by the waiter to abandon it.
  std::atomic<bool> is_claimed = false;
  // The waiting fiber's, or null.
  Executor* executor = nullptr;
  OneShotEvent completion;
  std::optional<Outcome> outcome;
};

// The protocol thread runs the callbacks of all commits, so it touches one cache line of each.
void deliver_outcome(std::shared_ptr<PendingOutcome> pending, Outcome outcome) {
  if (pending->is_claimed.exchange(true)) {
    return;
  }
  Executor* const executor = pending->executor;
  auto deliver = [pending = std::move(pending), outcome = std::move(outcome)]() mutable {
    pending->outcome = std::move(outcome);
    pending->completion.signal();
  };
  if (executor != nullptr) {
    executor->post(std::move(deliver));
  } else {
    deliver();
  }
}

}  // namespace

bool wait_unless_interrupted(OneShotEvent& event, const TransactionClient* client,
                             Duration grace_period) {
  if (client == nullptr || event.is_signaled()) {
    event.wait();
    return true;
  }
  Wait wait{{}, event, *client, grace_period};
  if (Fiber* fiber = get_current_fiber()) {
    thread_local WaitList list;
    list.waits.push_back(wait);
    list.schedule_poll(get_fiber_executor(*fiber));
    event.wait();
    list.waits.erase(list.waits.iterator_to(wait));
  } else {
    while (!event.wait_for(poll_interval)) {
      wait.poll_client();
    }
  }
  return !wait.is_interrupted;
}

std::optional<Outcome> wait_for_outcome(const TransactionClient* client, Duration grace_period,
                                        absl::FunctionRef<void(OutcomeCallback)> submit) {
  const auto pending = std::make_shared<PendingOutcome>();
  if (Fiber* fiber = get_current_fiber()) {
    pending->executor = &get_fiber_executor(*fiber);
  }
  submit([pending = std::shared_ptr(pending)](Outcome outcome) mutable {
    deliver_outcome(std::move(pending), std::move(outcome));
  });
  if (wait_unless_interrupted(pending->completion, client, grace_period)) {
    return std::move(pending->outcome);
  }
  // The executor may be destroyed once its fibers have ended, so a callback must be done with it.
  if (pending->is_claimed.exchange(true) && pending->executor != nullptr) {
    while (!pending->outcome) {
      yield_fiber();
    }
  }
  return std::nullopt;
}

}  // namespace quorate

#include "transaction/interruptible_wait.h"

#include <atomic>
#include <memory>
#include <thread>
#include <vector>

#include "runtime/fiber.h"

namespace quorate {
namespace {

constexpr Duration poll_interval = std::chrono::milliseconds(25);

struct Wait final : PolledWait {
  Wait(OneShotEvent& awaited_event, const TransactionClient& waiting_client)
      : event(awaited_event), client(waiting_client) {}

  OneShotEvent& event;
  const TransactionClient& client;
  bool is_interrupted = false;

  void poll_client() override {
    if (!event.is_signaled() && client.is_interrupted()) {
      is_interrupted = true;
      event.signal();
    }
  }
};

std::int64_t count_polls(Duration duration) {
  return (duration + poll_interval - Duration(1)) / poll_interval;
}

// The waits of one thread's fibers share one timer, so a commit pays for no timer of its own. No
// operation touches the stack of another fiber, which is out of the cache, within its grace period.
class WaitList {
 public:
  // Returns the argument for remove_wait().
  std::size_t add_wait(PolledWait& wait, Duration grace_period, Executor& executor) {
    if (free_indexes_.empty()) {
      free_indexes_.push_back(slots_.size());
      slots_.emplace_back();
    }
    const std::size_t index = free_indexes_.back();
    free_indexes_.pop_back();
    slots_[index] = {&wait, poll_count_ + count_polls(grace_period)};
    schedule_poll(executor);
    return index;
  }
  void remove_wait(std::size_t index) {
    slots_[index].wait = nullptr;
    free_indexes_.push_back(index);
  }

 private:
  struct Slot {
    PolledWait* wait = nullptr;
    std::int64_t last_skipped_poll = 0;
  };

  void schedule_poll(Executor& executor) {
    if (free_indexes_.size() == slots_.size() || std::exchange(is_poll_scheduled_, true)) {
      return;
    }
    executor.post_after(poll_interval, [this, &executor] {
      is_poll_scheduled_ = false;
      ++poll_count_;
      for (const Slot& slot : slots_) {
        if (slot.wait != nullptr && poll_count_ > slot.last_skipped_poll) {
          slot.wait->poll_client();
        }
      }
      schedule_poll(executor);
    });
  }

  std::vector<Slot> slots_;
  std::vector<std::size_t> free_indexes_;
  std::int64_t poll_count_ = 0;
  bool is_poll_scheduled_ = false;
};

thread_local WaitList wait_list;

// Shared by a waiter and a callback, either of which may end first.
struct PendingOutcome {
  // By the callback to deliver the outcome, or by the waiter to abandon it.
  std::atomic<bool> is_claimed = false;
  // The waiting fiber's, or null.
  Executor* executor = nullptr;
  OneShotEvent completion;
  std::optional<Outcome> outcome;
  // An interruption signals `completion` too, so only this publishes `outcome`.
  std::atomic<bool> is_delivered = false;
};

// The protocol thread runs the callbacks of all commits, so it touches one cache line of each.
void deliver_outcome(std::shared_ptr<PendingOutcome> pending, Outcome outcome) {
  if (pending->is_claimed.exchange(true)) {
    return;
  }
  Executor* const executor = pending->executor;
  auto deliver = [pending = std::move(pending), outcome = std::move(outcome)]() mutable {
    pending->outcome = std::move(outcome);
    pending->is_delivered.store(true, std::memory_order_release);
    pending->completion.signal_and_resume();
  };
  if (executor != nullptr) {
    executor->post(std::move(deliver));
  } else {
    deliver();
  }
}

}  // namespace

std::size_t add_polled_wait(PolledWait& wait, Duration grace_period, Executor& executor) {
  return wait_list.add_wait(wait, grace_period, executor);
}

void remove_polled_wait(std::size_t index) {
  wait_list.remove_wait(index);
}

bool wait_unless_interrupted(OneShotEvent& event, const TransactionClient* client,
                             Duration grace_period) {
  if (client == nullptr || event.is_signaled()) {
    event.wait();
    return true;
  }
  const WaitScope scope(WaitEvent::lock);
  Wait wait{event, *client};
  if (Fiber* fiber = get_current_fiber()) {
    const std::size_t index = add_polled_wait(wait, grace_period, get_fiber_executor(*fiber));
    event.wait();
    remove_polled_wait(index);
  } else {
    for (std::int64_t poll_count = 1; !event.wait_for(poll_interval); ++poll_count) {
      if (poll_count > count_polls(grace_period)) {
        wait.poll_client();
      }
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
  if (!wait_unless_interrupted(pending->completion, client, grace_period) &&
      !pending->is_claimed.exchange(true)) {
    return std::nullopt;
  }
  // A callback that raced with the interruption is about to deliver.
  while (!pending->is_delivered.load(std::memory_order_acquire)) {
    pending->executor != nullptr ? yield_fiber() : std::this_thread::yield();
  }
  return std::move(pending->outcome);
}

void throw_if_unavailable(OutcomeKind kind) {
  switch (kind) {
    case OutcomeKind::not_primary:
      throw NotPrimaryError();
    case OutcomeKind::not_synced:
      throw NotSyncedError();
    case OutcomeKind::unknown:
      throw CommitOutcomeUnknownError();
    default:
      return;
  }
}

}  // namespace quorate

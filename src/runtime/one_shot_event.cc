#include "runtime/one_shot_event.h"

#include <condition_variable>
#include <memory>
#include <mutex>

#include "common/assert.h"
#include "runtime/fiber.h"

namespace quorate {
namespace {

struct BlockedThread {
  std::mutex mutex;
  std::condition_variable condition;
  bool is_woken = false;
};

}  // namespace

// Lives on the waiter's stack. Exactly one field is set.
struct OneShotEvent::Waiter {
  Fiber* fiber = nullptr;
  BlockedThread* thread = nullptr;
};

void OneShotEvent::signal() {
  void* const previous_state = state_.exchange(this, std::memory_order_acq_rel);
  if (previous_state == nullptr || previous_state == this) {
    return;
  }
  const Waiter waiter = *static_cast<Waiter*>(previous_state);
  if (Fiber* fiber = waiter.fiber) {
    get_fiber_executor(*fiber).post([fiber] { resume_fiber(*fiber); });
    return;
  }
  // Notifying under the lock keeps the condition variable alive during the call.
  const std::lock_guard lock(waiter.thread->mutex);
  waiter.thread->is_woken = true;
  waiter.thread->condition.notify_one();
}

bool OneShotEvent::is_signaled() const {
  return state_.load(std::memory_order_acquire) == this;
}

// Returns false if the event is already signaled.
bool OneShotEvent::add_waiter(Waiter& waiter) {
  void* expected = nullptr;
  if (state_.compare_exchange_strong(expected, &waiter, std::memory_order_acq_rel)) {
    return true;
  }
  QUORATE_ASSERT(expected == this, "OneShotEvent already has a waiter");
  return false;
}

// Returns false if signal() has claimed the waiter and will wake it.
bool OneShotEvent::remove_waiter(Waiter& waiter) {
  void* expected = &waiter;
  return state_.compare_exchange_strong(expected, nullptr, std::memory_order_acq_rel);
}

void OneShotEvent::wait() {
  if (Fiber* fiber = get_current_fiber()) {
    Waiter waiter{.fiber = fiber};
    if (add_waiter(waiter)) {
      suspend_fiber();
    }
    return;
  }
  while (!wait_for(std::chrono::hours(1))) {
  }
}

bool OneShotEvent::wait_for(Duration timeout) {
  if (Fiber* fiber = get_current_fiber()) {
    Waiter waiter{.fiber = fiber};
    if (!add_waiter(waiter)) {
      return true;
    }
    // The timer runs on this fiber's thread, so the flag needs no synchronization.
    const auto is_waiting = std::make_shared<bool>(true);
    get_fiber_executor(*fiber).post_after(timeout, [this, &waiter, is_waiting] {
      if (*is_waiting && remove_waiter(waiter)) {
        *is_waiting = false;
        resume_fiber(*waiter.fiber);
      }
    });
    suspend_fiber();
    return std::exchange(*is_waiting, false);
  }
  BlockedThread thread;
  Waiter waiter{.thread = &thread};
  if (!add_waiter(waiter)) {
    return true;
  }
  const auto is_woken = [&thread] { return thread.is_woken; };
  std::unique_lock lock(thread.mutex);
  if (!thread.condition.wait_for(lock, timeout, is_woken) && remove_waiter(waiter)) {
    return false;
  }
  thread.condition.wait(lock, is_woken);
  return true;
}

}  // namespace quorate

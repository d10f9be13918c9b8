#include "runtime/one_shot_event.h"

#include <condition_variable>
#include <memory>
#include <mutex>

#include "common/assert.h"
#include "runtime/fiber.h"

namespace quorate {

struct OneShotEvent::BlockedThread {
  std::mutex mutex;
  std::condition_variable condition;
  bool is_woken = false;
};

void OneShotEvent::signal() {
  wake_waiter(/*resumes_inline=*/false);
}

void OneShotEvent::signal_and_resume() {
  wake_waiter(/*resumes_inline=*/true);
}

void OneShotEvent::wake_waiter(bool resumes_inline) {
  if (state_.exchange(State::signaled, std::memory_order_acq_rel) != State::waiting) {
    return;
  }
  const Waiter waiter = waiter_;
  if (Fiber* fiber = waiter.fiber) {
    if (resumes_inline) {
      resume_fiber(*fiber);
    } else {
      waiter.executor->post([fiber] { resume_fiber(*fiber); });
    }
    return;
  }
  // Notifying under the lock keeps the condition variable alive during the call.
  const std::lock_guard lock(waiter.thread->mutex);
  waiter.thread->is_woken = true;
  waiter.thread->condition.notify_one();
}

bool OneShotEvent::is_signaled() const {
  return state_.load(std::memory_order_acquire) == State::signaled;
}

// Returns false if the event is already signaled.
bool OneShotEvent::add_waiter(const Waiter& waiter) {
  waiter_ = waiter;
  State expected = State::idle;
  if (state_.compare_exchange_strong(expected, State::waiting, std::memory_order_acq_rel)) {
    return true;
  }
  QUORATE_ASSERT(expected == State::signaled, "OneShotEvent already has a waiter");
  return false;
}

// Returns false if signal() has claimed the waiter and will wake it.
bool OneShotEvent::remove_waiter() {
  State expected = State::waiting;
  return state_.compare_exchange_strong(expected, State::idle, std::memory_order_acq_rel);
}

void OneShotEvent::wait() {
  if (Fiber* fiber = get_current_fiber()) {
    if (add_waiter({fiber, &get_fiber_executor(*fiber)})) {
      suspend_fiber();
    }
    return;
  }
  while (!wait_for(std::chrono::hours(1))) {
  }
}

bool OneShotEvent::wait_for(Duration timeout) {
  if (Fiber* fiber = get_current_fiber()) {
    if (!add_waiter({fiber, &get_fiber_executor(*fiber)})) {
      return true;
    }
    // The timer runs on this fiber's thread, so the flag needs no synchronization.
    const auto is_waiting = std::make_shared<bool>(true);
    get_fiber_executor(*fiber).post_after(timeout, [this, fiber, is_waiting] {
      if (*is_waiting && remove_waiter()) {
        *is_waiting = false;
        resume_fiber(*fiber);
      }
    });
    suspend_fiber();
    return std::exchange(*is_waiting, false);
  }
  BlockedThread thread;
  if (!add_waiter({.thread = &thread})) {
    return true;
  }
  const auto is_woken = [&thread] { return thread.is_woken; };
  std::unique_lock lock(thread.mutex);
  if (!thread.condition.wait_for(lock, timeout, is_woken) && remove_waiter()) {
    return false;
  }
  thread.condition.wait(lock, is_woken);
  return true;
}

}  // namespace quorate

#pragma once

#include <atomic>
#include <cstdint>

#include "common/time.h"

namespace quorate {

class Executor;
class Fiber;

// An event that any thread signals and that one waiter at a time waits for. Writes made before
// signal() are visible after wait(). The waiter may destroy the event as soon as wait() returns.
class OneShotEvent {
 public:
  OneShotEvent() = default;
  OneShotEvent(const OneShotEvent&) = delete;
  OneShotEvent& operator=(const OneShotEvent&) = delete;

  // Never runs the waiter inside this call. Later calls do nothing.
  void signal();
  // The same, but runs a waiting fiber inside this call, which saves an iteration of its loop.
  // Precondition: called outside any fiber, on the thread of a waiting fiber's executor.
  void signal_and_resume();
  [[nodiscard]] bool is_signaled() const;

  // Suspends the current fiber, or blocks the thread outside a fiber.
  void wait();
  // Returns false on timeout; the event must then still outlive any call of signal().
  // In a fiber this starts a timer that lasts until `timeout`, so keep it off hot paths.
  [[nodiscard]] bool wait_for(Duration timeout);

 private:
  enum class State : std::uint8_t { idle, waiting, signaled };
  struct BlockedThread;
  // Either a fiber and its executor, or a thread.
  struct Waiter {
    Fiber* fiber = nullptr;
    Executor* executor = nullptr;
    BlockedThread* thread = nullptr;
  };

  void wake_waiter(bool resumes_inline);
  [[nodiscard]] bool add_waiter(const Waiter& waiter);
  [[nodiscard]] bool remove_waiter();

  std::atomic<State> state_ = State::idle;
  // Held by value, so that signal() touches no memory of the waiter's.
  Waiter waiter_;
};

}  // namespace quorate

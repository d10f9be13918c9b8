#pragma once

#include <atomic>

#include "common/time.h"

namespace quorate {

// An event that any thread signals and that one waiter at a time waits for. Writes made before
// signal() are visible after wait(). The waiter may destroy the event as soon as wait() returns.
class OneShotEvent {
 public:
  OneShotEvent() = default;
  OneShotEvent(const OneShotEvent&) = delete;
  OneShotEvent& operator=(const OneShotEvent&) = delete;

  // Never runs the waiter inside this call. Later calls do nothing.
  void signal();
  [[nodiscard]] bool is_signaled() const;

  // Suspends the current fiber, or blocks the thread outside a fiber.
  void wait();
  // Returns false on timeout; the event must then still outlive any call of signal().
  // In a fiber this starts a timer that lasts until `timeout`, so keep it off hot paths.
  [[nodiscard]] bool wait_for(Duration timeout);

 private:
  struct Waiter;
  [[nodiscard]] bool add_waiter(Waiter& waiter);
  [[nodiscard]] bool remove_waiter(Waiter& waiter);

  // Null, the waiter, or `this` once signaled.
  std::atomic<void*> state_ = nullptr;
};

}  // namespace quorate

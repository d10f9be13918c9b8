#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "common/time.h"

namespace quorate {

// What a connection's fiber waits for. sql/session/monitoring/activity_views.cc has the names that
// users see.
enum class WaitEvent : std::uint8_t {
  none,
  client_read,
  client_write,
  commit,
  barrier,
  lock,
  admission,
  disk_read,
  time_slice,
  sleep,
};

// By WaitEvent.
using WaitDurations = std::array<Duration, static_cast<std::size_t>(WaitEvent::sleep) + 1>;

// The waits of one connection. Other threads may read the atomic members.
struct WaitState {
  // Precondition: `event` is none.
  void begin_wait(WaitEvent new_event) {
    start_time.store(SystemClock().get_monotonic_time(), std::memory_order_relaxed);
    event.store(new_event, std::memory_order_release);
  }
  void end_wait() {
    durations[static_cast<std::size_t>(event.load(std::memory_order_relaxed))] +=
        SystemClock().get_monotonic_time() - start_time.load(std::memory_order_relaxed);
    event.store(WaitEvent::none, std::memory_order_relaxed);
  }

  std::atomic<WaitEvent> event = WaitEvent::none;
  std::atomic<MonotonicTime> start_time;
  // Of the waits that have ended since the owner cleared it.
  WaitDurations durations{};
};

// Where the current fiber publishes its waits until its body ends. Null outside a fiber.
[[nodiscard]] WaitState* get_wait_event_destination();
void set_wait_event_destination(WaitState* destination);

// Publishes and times `event` while it exists, unless an outer scope has named the wait.
class WaitScope {
 public:
  explicit WaitScope(WaitEvent event) {
    if (destination_ != nullptr &&
        destination_->event.load(std::memory_order_relaxed) == WaitEvent::none) {
      destination_->begin_wait(event);
    } else {
      destination_ = nullptr;
    }
  }
  WaitScope(const WaitScope&) = delete;
  WaitScope& operator=(const WaitScope&) = delete;
  ~WaitScope() {
    if (destination_ != nullptr) {
      destination_->end_wait();
    }
  }

 private:
  WaitState* destination_ = get_wait_event_destination();
};

}  // namespace quorate

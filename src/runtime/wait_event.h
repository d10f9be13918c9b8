#pragma once

#include <atomic>
#include <cstdint>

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

// Where the current fiber publishes its waits until its body ends. Null outside a fiber.
[[nodiscard]] std::atomic<WaitEvent>* get_wait_event_destination();
void set_wait_event_destination(std::atomic<WaitEvent>* destination);

// Publishes `event` while it exists, unless an outer scope has named the wait.
class WaitScope {
 public:
  explicit WaitScope(WaitEvent event) {
    if (destination_ != nullptr &&
        destination_->load(std::memory_order_relaxed) == WaitEvent::none) {
      destination_->store(event, std::memory_order_relaxed);
    } else {
      destination_ = nullptr;
    }
  }
  WaitScope(const WaitScope&) = delete;
  WaitScope& operator=(const WaitScope&) = delete;
  ~WaitScope() {
    if (destination_ != nullptr) {
      destination_->store(WaitEvent::none, std::memory_order_relaxed);
    }
  }

 private:
  std::atomic<WaitEvent>* destination_ = get_wait_event_destination();
};

}  // namespace quorate

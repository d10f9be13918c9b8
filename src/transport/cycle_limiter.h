#pragma once

#include <algorithm>
#include <thread>

#include "common/time.h"

namespace quorate {

// Limits how often the network thread receives and sends. A wake-up and a packet each cost far more
// than the bytes that they carry, so under load the thread sleeps between cycles and handles what
// has accumulated. The interval is a fixed share of the round trip, which makes it vanish within
// one site, and occasional cycles never wait. See journal/transport-cpu.md.
class CycleLimiter {
 public:
  void set_round_trip_time(Duration round_trip_time) {
    interval_ = std::min(round_trip_time / intervals_per_round_trip, max_interval);
  }

  void wait_for_next_cycle() {
    const MonotonicTime now = SystemClock().get_monotonic_time();
    next_cycle_time_ = std::max(next_cycle_time_, now - burst_cycle_count * interval_) + interval_;
    if (next_cycle_time_ - now >= min_sleep_duration) {
      std::this_thread::sleep_until(next_cycle_time_);
    }
  }

 private:
  static constexpr int intervals_per_round_trip = 48;
  static constexpr Duration max_interval{250};
  static constexpr int burst_cycle_count = 16;
  // A shorter sleep would cost more than it saves.
  static constexpr Duration min_sleep_duration{50};

  Duration interval_{};
  MonotonicTime next_cycle_time_;
};

}  // namespace quorate

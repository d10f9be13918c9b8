#pragma once

#include <algorithm>
#include <cmath>

#include "common/time.h"
#include "transport/route_table.h"

namespace quorate {

// Decides when a peer has stopped sending, on every route. The timeout is a multiple of the longest
// recent interval that turned out not to be a failure, so it is short on an idle machine and long
// on a starved one. See journal/failover.md.
class SilenceDetector {
 public:
  static constexpr Duration min_timeout = RouteTable::link_timeout;
  static constexpr Duration max_timeout = std::chrono::milliseconds(500);

  // Starts at max_timeout, because nothing is known about the two machines.
  explicit SilenceDetector(MonotonicTime now)
      : arrival_time_(now), update_time_(now), peak_time_(now) {}

  void record_packet(MonotonicTime arrival_time) {
    // A longer interval was an outage, which says nothing about delays.
    if (const Duration interval = arrival_time - arrival_time_; interval < 2 * max_timeout) {
      record_interval(interval, arrival_time);
    }
    arrival_time_ = std::max(arrival_time_, arrival_time);
  }
  // The interval between these calls counts too: what pauses this thread may pause the peer, or the
  // network between them.
  void update(MonotonicTime now) {
    record_interval(now - update_time_, now);
    update_time_ = now;
  }

  // As of the last update().
  [[nodiscard]] bool is_silent() const { return update_time_ >= get_deadline(); }
  [[nodiscard]] MonotonicTime get_deadline() const {
    return arrival_time_ + get_timeout(arrival_time_);
  }
  [[nodiscard]] Duration get_timeout(MonotonicTime time) const {
    const double decay =
        std::exp2(-std::max(to_seconds(time - peak_time_), 0.0) / half_life_seconds);
    return std::max(std::chrono::duration_cast<Duration>(peak_timeout_ * decay), min_timeout);
  }

 private:
  static constexpr double half_life_seconds = 8;

  void record_interval(Duration interval, MonotonicTime time) {
    if (const Duration timeout = std::min(interval * 5 / 2, max_timeout);
        timeout > min_timeout && timeout > get_timeout(time)) {
      peak_timeout_ = timeout;
      peak_time_ = time;
    }
  }

  MonotonicTime arrival_time_;
  MonotonicTime update_time_;
  Duration peak_timeout_ = max_timeout;
  MonotonicTime peak_time_;
};

}  // namespace quorate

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

  explicit SilenceDetector(MonotonicTime now)
      : arrival_time_(now), update_time_(now), peak_time_(now), start_time_(now) {}

  // `is_new_session` is true for the first packet of the peer's process.
  void record_packet(MonotonicTime arrival_time, bool is_new_session) {
    // A restart or a longer interval was an outage, which says nothing about delays.
    const Duration interval = arrival_time - arrival_time_;
    if (is_new_session) {
      start_time_ = arrival_time;
      longest_interval_ = Duration::zero();
    } else if (interval < 2 * max_timeout) {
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
    return std::max({get_peak_timeout(time), get_initial_timeout(time), min_timeout});
  }

 private:
  static constexpr double half_life_seconds = 8;

  static constexpr Duration observation_duration = std::chrono::seconds(1);
  // The longest interval for which min_timeout suffices.
  static constexpr Duration punctual_interval = min_timeout * 2 / 5;
  static constexpr int lateness_factor = 20;

  static Duration decay_timeout(Duration timeout, Duration age) {
    return std::chrono::duration_cast<Duration>(
        timeout * std::exp2(-std::max(to_seconds(age), 0.0) / half_life_seconds));
  }
  [[nodiscard]] Duration get_peak_timeout(MonotonicTime time) const {
    return decay_timeout(peak_timeout_, time - peak_time_);
  }
  // A new session assumes a long pause at its start, because it has not yet seen the rare ones.
  // Hosts that have those are also late in small ways, so the assumption is limited by the
  // lateness that was observed.
  [[nodiscard]] Duration get_initial_timeout(MonotonicTime time) const {
    const Duration timeout = decay_timeout(max_timeout, time - start_time_);
    return time - start_time_ < observation_duration
               ? timeout
               : std::min(timeout,
                          min_timeout + lateness_factor * (longest_interval_ - punctual_interval));
  }

  void record_interval(Duration interval, MonotonicTime time) {
    longest_interval_ = std::max(longest_interval_, interval);
    if (const Duration timeout = std::min(interval * 5 / 2, max_timeout);
        timeout > min_timeout && timeout > get_peak_timeout(time)) {
      peak_timeout_ = timeout;
      peak_time_ = time;
    }
  }

  MonotonicTime arrival_time_;
  MonotonicTime update_time_;
  Duration peak_timeout_{};
  MonotonicTime peak_time_;
  // Both are of the peer's current session.
  MonotonicTime start_time_;
  Duration longest_interval_{};
};

}  // namespace quorate

#pragma once

// The measurements from which routes and the sequencer are chosen, and the hysteresis of both
// choices. See journal/commit-latency-estimate.md.

#include <algorithm>
#include <array>
#include <cstddef>
#include <map>
#include <optional>
#include <vector>

#include "common/identifiers.h"
#include "common/time.h"

namespace quorate {

// Delays are filtered and published at this interval.
inline constexpr Duration delay_interval = std::chrono::milliseconds(100);

// The tail of the time for which an arrived packet waits for a processor: its p99 within a second.
struct HostTail {
  // Of the last second.
  Duration recent{0};
  // The highest that has occurred twice within 20 s.
  Duration recurring{0};

  void serialize(auto& archive) { archive(recent, recurring); }
};

// Of the route that a node currently uses to `peer`.
struct RouteDelay {
  NodeId peer;
  Duration round_trip_time{0};
  // How long stream messages wait for the route's capacity or for retransmissions.
  Duration queue_delay{0};

  void serialize(auto& archive) { archive(peer, round_trip_time, queue_delay); }
};

// What one node currently adds to a commit that passes through it.
struct NodeDelays {
  // How long an arrived packet waits for a processor.
  Duration host_delay{0};
  Duration sync_duration{0};
  // Without the routes that have not been measured.
  std::vector<RouteDelay> routes;
  // Of this node and of the peers that announce theirs to it, which release 0.5.0 does not. Not
  // serialized.
  std::map<NodeId, HostTail> host_tails;

  [[nodiscard]] const RouteDelay* find_route(NodeId peer) const {
    const auto route = std::ranges::find(routes, peer, &RouteDelay::peer);
    return route != routes.end() ? &*route : nullptr;
  }
  void serialize(auto& archive) { archive(host_delay, sync_duration, routes); }
};

// The median of the minimums of the last five intervals that had a sample. It follows a lasting
// change within three intervals, and ignores bursts and single pauses.
class DelayFilter {
 public:
  void record_sample(Duration delay) { minimum_ = std::min(minimum_, delay); }
  void finish_interval();
  // Empty until an interval with a sample has finished.
  [[nodiscard]] std::optional<Duration> get_delay() const { return median_; }

 private:
  Duration minimum_ = Duration::max();
  std::array<Duration, 5> minimums_{};
  std::size_t interval_count_ = 0;
  std::optional<Duration> median_;
};

// The period for which the queue of an abandoned route or sequencer is assumed to persist, because
// it cannot be measured without the load. The period doubles with each failed retry.
class RetryBackoff {
 public:
  static constexpr int max_factor = 16;

  explicit RetryBackoff(Duration initial_duration) : initial_duration_(initial_duration) {}

  void start_period(MonotonicTime now);
  [[nodiscard]] bool is_active(MonotonicTime now) const { return now < end_time_; }

 private:
  Duration initial_duration_;
  Duration duration_{0};
  MonotonicTime end_time_;
};

// Decides that an alternative is lastingly faster. Time in which it is not counts against it, but
// does not restart the wait, so that an intermittent fault is detected too.
class GainCounter {
 public:
  // An uninterrupted gain becomes lasting after `duration`, which may differ between calls.
  void update(bool is_faster, Duration duration, MonotonicTime now) {
    // A starved process updates it less often, but one pause must not decide.
    const double step =
        std::min(to_seconds(now - update_time_.value_or(now)) / to_seconds(duration), 0.25);
    update_time_ = now;
    progress_ = std::clamp(progress_ + (is_faster ? step : -step), 0.0, 1.0);
  }
  [[nodiscard]] bool is_lasting() const { return progress_ >= 1; }
  // From 0 to 1.
  [[nodiscard]] double get_progress() const { return progress_; }

 private:
  std::optional<MonotonicTime> update_time_;
  double progress_ = 0;
};

// Measures for how long a condition has held without interruption.
class ConditionTimer {
 public:
  void update(bool condition, MonotonicTime now) {
    start_time_ = condition ? std::min(start_time_, now) : MonotonicTime::max();
  }
  [[nodiscard]] bool has_persisted(bool condition, Duration duration, MonotonicTime now) {
    update(condition, now);
    return has_run_for(duration, now);
  }
  // As of the last update().
  [[nodiscard]] bool has_run_for(Duration duration, MonotonicTime now) const {
    return start_time_ <= now - duration;
  }

 private:
  MonotonicTime start_time_ = MonotonicTime::max();
};

}  // namespace quorate

#pragma once

// See journal/expiry-clock.md.

#include <optional>
#include <string_view>

#include "common/time.h"
#include "group/group_member.h"
#include "storage/storage.h"

namespace quorate {

// The payload of a marker that lets the expiry clock skip ahead is this, and the encoded target.
inline constexpr std::string_view expiry_skip_prefix = "expiry-skip/1/";

// Decides the expiry clock of one epoch's batches. Not thread-safe.
class ExpiryClock {
 public:
  // No monotonic clock measures the time during which a quorum's processes were not running.
  static constexpr Duration max_restart_gain = std::chrono::minutes(5);

  // `time` is the expiry clock at the entry that opens the epoch.
  explicit ExpiryClock(WallTime time) : time_(time), measured_time_(time) {}

  [[nodiscard]] WallTime get_time() const { return time_; }
  // The time for a batch that has `timestamp` and is ordered at `cluster_time`, which is the lower
  // median of the wall clocks, or zero. Never less than get_time(), or more than `timestamp`.
  [[nodiscard]] WallTime compute_next_time(const GroupMember& group, WallTime cluster_time,
                                           WallTime timestamp);
  // `time` is the last result of compute_next_time().
  void advance_to(WallTime time) {
    time_ = time;
    target_time_ = {};
  }
  // Up to `target_time`, only the wall clocks limit the next advance.
  void skip_to(WallTime target_time) { target_time_ = target_time; }

 private:
  [[nodiscard]] WallTime compute_limit(const GroupMember& group);

  WallTime time_;
  // time_ when a quorum last had limits.
  WallTime measured_time_;
  WallTime target_time_;
};

// Measures and logs how far a node's applied expiry clock is from the wall clocks.
class ExpiryLagMonitor {
 public:
  static constexpr Duration min_reported_lag = std::chrono::seconds(10);

  // `cluster_time` is the lower median of the wall clocks. Precondition: the node is synced.
  void record_lag(const StorageState& applied, const GroupMember& group, WallTime cluster_time,
                  MonotonicTime current_time);
  // Negative if the expiry clock is ahead.
  [[nodiscard]] Duration get_lag() const { return lag_; }
  // The expiry clock minus the monotonic time at which it last advanced, by the node that saw this
  // first. Nullopt unless it has stopped because the wall clocks are behind it.
  [[nodiscard]] std::optional<Duration> get_stopped_clock_offset() const {
    return lag_ < Duration::zero() ? std::optional(clock_offset_) : std::nullopt;
  }

 private:
  Duration lag_{0};
  WallTime clock_;
  Duration clock_offset_{0};
  // Set while the lag exceeds the threshold.
  std::optional<MonotonicTime> next_warning_time_;
};

}  // namespace quorate

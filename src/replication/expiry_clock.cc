#include "replication/expiry_clock.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

#include "group/quorum.h"

namespace quorate {
namespace {

constexpr Duration warning_interval = std::chrono::minutes(10);

// The highest time that the limits of a quorum reach. A node without a limit counts with
// `default_limit`.
WallTime find_quorum_limit(const GroupMember& group, WallTime default_limit) {
  const auto get_value = [&](const ViewNode& node) {
    const std::optional<WallTime> limit = group.find_expiry_limit(node.id);
    const WallTime time = limit == WallTime() ? default_limit : limit.value_or(WallTime());
    return static_cast<std::uint64_t>(std::max(time, WallTime()).time_since_epoch().count());
  };
  return WallTime(Duration(
      Quorum::from_values(group.get_log().get_latest_view(), get_value).find_highest_value()));
}

}  // namespace

WallTime ExpiryClock::compute_next_time(const GroupMember& group, WallTime cluster_time,
                                        WallTime timestamp) {
  // Release 0.5.0 expires rows by the timestamp, and a new cluster has no time to start from.
  if (group.get_log().get_latest_view().cluster_version < ClusterVersion::v6 ||
      time_ == WallTime()) {
    return measured_time_ = timestamp;
  }
  const WallTime limit = std::max(compute_limit(group), target_time_);
  return std::max(time_, std::min({cluster_time, timestamp, limit}));
}

WallTime ExpiryClock::compute_limit(const GroupMember& group) {
  if (const WallTime limit = find_quorum_limit(group, WallTime()); limit != WallTime()) {
    measured_time_ = time_;
    return limit;
  }
  const WallTime limit = find_quorum_limit(group, measured_time_ + max_restart_gain);
  // Unless every node has restarted, one has measured the outage. It can only lower the limit.
  WallTime highest_limit;
  for (const ViewNode& node : group.get_log().get_latest_view().nodes) {
    highest_limit = std::max(highest_limit, group.find_expiry_limit(node.id).value_or(WallTime()));
  }
  return highest_limit != WallTime() ? std::min(limit, highest_limit) : limit;
}

void ExpiryLagMonitor::record_lag(const StorageState& applied, const GroupMember& group,
                                  WallTime cluster_time, MonotonicTime current_time) {
  // The time since the last entry is no lag, because the next entry makes up for it.
  const Duration previous_lag =
      std::exchange(lag_, std::min(cluster_time, applied.timestamp) - applied.get_expiry_clock());
  if (const WallTime previous_clock = std::exchange(clock_, applied.get_expiry_clock());
      previous_clock != clock_) {
    const Duration offset = clock_.time_since_epoch() - current_time.time_since_epoch();
    // Clocks that are far behind cannot advance it, so this entry was ordered before they went
    // back.
    const bool is_applied_late = previous_clock != WallTime() && lag_ < -ExpiryLimit::max_headroom;
    clock_offset_ = is_applied_late ? std::max(clock_offset_, offset) : offset;
  }
  if (lag_ < Duration::zero()) {
    // This process may have started, or caught up, long after the expiry clock stopped.
    for (const auto& [node, peer] : group.get_peers()) {
      clock_offset_ =
          std::max(clock_offset_, peer.get_stopped_clock_offset().value_or(clock_offset_));
    }
  }
  if (std::chrono::abs(lag_) < min_reported_lag / (next_warning_time_ ? 2 : 1)) {
    if (std::exchange(next_warning_time_, std::nullopt)) {
      spdlog::info("the expiry clock agrees with the nodes' clocks again: lag_s={:.0f}",
                   to_seconds(lag_));
    }
    return;
  }
  const bool is_behind = lag_ > Duration::zero();
  if (current_time < next_warning_time_.value_or(current_time) &&
      is_behind == (previous_lag > Duration::zero())) {
    return;
  }
  next_warning_time_ = current_time + warning_interval;
  if (is_behind) {
    spdlog::warn(
        "the expiry clock is behind the nodes' clocks, so rows outlive their deadlines; if the "
        "clocks are correct, `quorate expiry resume --time` skips ahead: lag_s={:.0f}",
        to_seconds(lag_));
  } else {
    spdlog::warn(
        "the expiry clock is ahead of the nodes' clocks, so no row expires until they reach it: "
        "lead_s={:.0f}",
        to_seconds(-lag_));
  }
}

}  // namespace quorate

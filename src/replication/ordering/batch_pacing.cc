#include "replication/ordering/batch_pacing.h"

#include <algorithm>
#include <vector>

#include "group/group_member.h"

namespace quorate {
namespace {

constexpr int batches_per_round_trip = 12;
constexpr Duration max_batch_interval = std::chrono::milliseconds(1);
// Fewer submissions arrive too rarely to share wake-ups.
constexpr std::size_t min_deferring_pending_count = 16;
// The farthest node has the highest commit latency, so it spends wake-ups on submitting earlier.
constexpr int farthest_interval_divisor = 2;
constexpr int farthest_deferral_divisor = 32;

}  // namespace

Duration estimate_majority_round_trip(const GroupMember& group) {
  std::vector<Duration> round_trips{Duration::zero()};
  for (const auto& [node, peer] : group.get_peers()) {
    if (peer.is_reachable()) {
      round_trips.push_back(group.estimate_round_trip(node));
    }
  }
  std::ranges::sort(round_trips);
  return round_trips[round_trips.size() / 2];
}

bool is_farthest_node(const GroupMember& group) {
  Duration own_distance{0};
  Duration max_peer_distance{0};
  for (const auto& [node, peer] : group.get_peers()) {
    if (peer.is_reachable()) {
      own_distance += group.estimate_round_trip(node);
      max_peer_distance = std::max(max_peer_distance, peer.get_status().distance);
    }
  }
  return own_distance * 4 / 5 > max_peer_distance;
}

BatchPacing compute_batch_pacing(const ReplicaOptions& options, Duration round_trip,
                                 std::size_t pending_count, bool is_farthest) {
  const Duration interval = std::min(round_trip / batches_per_round_trip, max_batch_interval);
  if (interval <= options.min_batch_interval) {
    return {options.min_batch_interval, options.min_batch_interval};
  }
  const Duration max_deferral = interval / (is_farthest ? farthest_deferral_divisor : 2);
  return {interval, options.min_batch_interval / (is_farthest ? farthest_interval_divisor : 1),
          pending_count >= min_deferring_pending_count ? max_deferral : Duration::zero()};
}

}  // namespace quorate

#include "replication/batch_pacing.h"

#include <algorithm>
#include <vector>

#include "group/group_member.h"

namespace quorate {
namespace {

constexpr int batches_per_round_trip = 12;
constexpr Duration max_batch_interval = std::chrono::milliseconds(1);
// Fewer submissions arrive too rarely to share wake-ups.
constexpr std::size_t min_deferring_pending_count = 16;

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

BatchPacing compute_batch_pacing(const ReplicaOptions& options, Duration round_trip,
                                 std::size_t pending_count) {
  const Duration interval = std::min(round_trip / batches_per_round_trip, max_batch_interval);
  if (interval <= options.min_batch_interval) {
    return {options.min_batch_interval, options.min_batch_interval};
  }
  return {interval, options.min_batch_interval,
          pending_count >= min_deferring_pending_count ? interval / 2 : Duration::zero()};
}

}  // namespace quorate

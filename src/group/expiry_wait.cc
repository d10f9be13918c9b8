#include "group/expiry_wait.h"

#include <algorithm>
#include <utility>

#include "group/expiry_limit.h"

namespace quorate {

PeerTimes estimate_peer_times(const std::map<NodeId, Peer>& peers, NodeId sequencer,
                              MonotonicTime current_time) {
  PeerTimes times;
  for (const auto& [node, peer] : peers) {
    if (peer.has_answered_since(MonotonicTime::min())) {
      const WallTime time = peer.estimate_wall_time(WallTime::max(), current_time);
      times.of_all = std::max(times.of_all, time);
      times.of_followers = std::max(times.of_followers, node != sequencer ? time : WallTime());
    }
  }
  return times;
}

bool ExpiryWait::delay_write(std::span<const Batch> batches, WallTime wall_time,
                             MonotonicTime current_time,
                             absl::FunctionRef<PeerTimes()> estimate_times) {
  if (current_time >= next_sample_time_) {
    next_sample_time_ = current_time + ExpiryLimit::max_headroom;
    peer_leads_[sample_count_++ % peer_leads_.size()] =
        std::max(estimate_times().of_all - wall_time, Duration::zero());
  }
  if (end_time_ && current_time < *end_time_) {
    return true;
  }
  // Later batches do not prolong a wait, or clocks that disagree would prevent every write.
  const bool has_waited = std::exchange(end_time_, std::nullopt).has_value();
  const auto last_batch = std::find_if(batches.rbegin(), batches.rend(), [](const Batch& batch) {
    return batch.get_header().kind == BatchKind::data;
  });
  if (last_batch == batches.rend()) {
    return false;
  }
  const WallTime clock = last_batch->get_header().timestamp - last_batch->get_header().expiry_lag;
  if (std::exchange(checked_clock_, clock) >= clock || has_waited ||
      clock <= wall_time + max_tolerated_lead) {
    return false;
  }
  // This node's own wall clock may be slow.
  const Duration lead =
      clock - std::max(estimate_times().of_followers, wall_time + std::ranges::min(peer_leads_));
  // No jump gains more than the headroom. A larger lead means that the wall clocks have gone back.
  if (lead <= max_tolerated_lead || lead > ExpiryLimit::max_headroom) {
    return false;
  }
  end_time_ = current_time + lead;
  return true;
}

}  // namespace quorate

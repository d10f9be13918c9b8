#include "replication/transfer/donor_selector.h"

#include <algorithm>
#include <tuple>

namespace quorate {
namespace {

// After this many timeouts, or half as many with a stalled disk, a donor's range no longer prevents
// a snapshot from another donor.
constexpr unsigned max_timeout_count = 4;
// Round trips within one such step count as equal, so that a donor is not changed for noise.
constexpr Duration round_trip_step = std::chrono::milliseconds(4);

}  // namespace

bool is_in_local_site(const GroupMember& group, NodeId node) {
  const View& view = group.get_log().get_latest_view();
  const ViewNode* local_node = view.find_node(group.get_identity().node);
  const ViewNode* other_node = view.find_node(node);
  return local_node != nullptr && other_node != nullptr &&
         local_node->descriptor.site == other_node->descriptor.site;
}

bool DonorSelector::has_range(NodeId node, const MemberStatus& status) {
  const LogPosition last_position = group_.get_log().get_last_position();
  if (!group_.is_verified()) {
    return status.base_position.epoch <= last_position.epoch &&
           status.last_position.epoch > last_position.epoch;
  }
  if (histories_[node].timeout_count >= max_timeout_count / (status.is_disk_stalled ? 2 : 1)) {
    return false;
  }
  // The sequencer has every later entry, even if its last heartbeat does not show it.
  return status.base_position.sequence_number <= last_position.sequence_number &&
         (status.durable_sequence_number > last_position.sequence_number ||
          node == group_.get_sequencer()) &&
         histories_[node].refused_sequence_number != last_position.sequence_number + 1;
}

std::optional<NodeId> DonorSelector::select_donor(
    absl::FunctionRef<bool(NodeId, const MemberStatus&)> is_eligible) {
  std::optional<std::tuple<MonotonicTime, bool, bool, bool, std::int64_t, bool, NodeId>> best_rank;
  for (const auto& [node, peer] : group_.get_peers()) {
    const MemberStatus& status = peer.get_status();
    if (peer.is_reachable() && status.is_verified &&
        status.promised_epoch == group_.get_promised_epoch() && is_eligible(node, status)) {
      // The sequencer's neighbor must win although a step may lie between their round trips.
      const bool is_sequencer = node == group_.get_sequencer();
      // Failures do not expire during a catch-up, so that every donor gets its turn.
      const std::tuple rank(
          histories_[node].failure_time, status.service.is_storage_damaged,
          !status.service.is_synced, status.is_disk_stalled,
          group_.estimate_round_trip(node) / round_trip_step + (is_sequencer ? 1 : 0), is_sequencer,
          node);
      best_rank = std::min(best_rank.value_or(rank), rank);
    }
  }
  return best_rank ? std::optional(std::get<NodeId>(*best_rank)) : std::nullopt;
}

std::optional<NodeId> DonorSelector::select_log_donor(NodeId required_node) {
  return select_donor([&](NodeId node, const MemberStatus& status) {
    return (!required_node || node == required_node) && has_range(node, status);
  });
}

void DonorSelector::reset_histories(bool is_donor_needed) {
  for (auto& [node, history] : histories_) {
    history = {.failure_time = is_donor_needed ? history.failure_time : MonotonicTime()};
  }
}

}  // namespace quorate

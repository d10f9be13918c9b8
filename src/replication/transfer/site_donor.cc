#include "replication/transfer/site_donor.h"

#include <algorithm>
#include <utility>

#include "replication/transfer/donor_selector.h"

namespace quorate {
namespace {

// A node is not awaited if its storage lacks more of this node's entries. Its storage then limits
// its pace, and not the link.
constexpr std::uint64_t max_unapplied_entry_count = 300'000;
constexpr Duration stall_timeout = std::chrono::milliseconds(500);
constexpr Duration measurement_period = std::chrono::seconds(3);

}  // namespace

std::optional<NodeId> SiteDonor::find_node(MonotonicTime current_time) {
  // A neighbor makes no progress while the site is cut off.
  if (group_.get_service_status().is_synced || !group_.has_live_sequencer()) {
    has_failed_ = false;
    awaited_.reset();
    return std::nullopt;
  }
  if (has_failed_ || !group_.is_verified()) {
    return std::nullopt;
  }
  const SequenceNumber last_sequence_number = group_.get_log().get_last_position().sequence_number;
  for (const auto& [node, peer] : group_.get_peers()) {
    const MemberStatus& status = peer.get_status();
    if (!peer.is_reachable() || !group_.is_in_local_site(node) || status.service.is_synced ||
        status.is_disk_stalled || status.base_position.sequence_number > last_sequence_number) {
      continue;
    }
    if (status.is_verified && status.promised_epoch == group_.get_promised_epoch() &&
        status.durable_sequence_number > last_sequence_number) {
      return node;
    }
    if (node < group_.get_identity().node &&
        status.service.applied_sequence_number + max_unapplied_entry_count >=
            last_sequence_number) {
      has_failed_ = !record_progress(node, status.durable_sequence_number, current_time);
      return has_failed_ ? std::nullopt : std::optional(node);
    }
  }
  return std::nullopt;
}

bool SiteDonor::record_progress(NodeId node, SequenceNumber durable_sequence_number,
                                MonotonicTime current_time) {
  const std::uint64_t missing_entry_count =
      std::max(group_.get_cluster_stable_sequence_number(), durable_sequence_number) -
      durable_sequence_number;
  if (!awaited_ || awaited_->node != node) {
    awaited_ = {node, durable_sequence_number, current_time, missing_entry_count, current_time};
  }
  if (std::exchange(awaited_->durable_sequence_number, durable_sequence_number) !=
      durable_sequence_number) {
    awaited_->progress_time = current_time;
  }
  if (current_time - awaited_->period_start_time >= measurement_period) {
    awaited_->period_start_time = current_time;
    return missing_entry_count < std::exchange(awaited_->missing_entry_count, missing_entry_count);
  }
  return current_time - awaited_->progress_time < stall_timeout;
}

}  // namespace quorate

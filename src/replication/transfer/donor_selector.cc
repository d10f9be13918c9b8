#include "replication/transfer/donor_selector.h"

#include <algorithm>
#include <functional>
#include <set>
#include <tuple>

namespace quorate {
namespace {

// After this many timeouts, or half as many with a stalled disk, a donor's range no longer prevents
// a snapshot from another donor.
constexpr unsigned max_timeout_count = 4;
// Round trips within one such step count as equal, so that a donor is not changed for noise.
constexpr Duration round_trip_step = std::chrono::milliseconds(4);

// All false for a healthy node. The worst condition is first.
using HealthRank = std::tuple<bool, bool, bool, bool>;

HealthRank rank_health(const MemberStatus& status) {
  return {status.service.is_storage_damaged, !status.service.is_synced, status.is_disk_stalled,
          status.service.is_degraded};
}

}  // namespace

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

std::vector<NodeId> DonorSelector::rank_donors(Filter is_eligible) {
  std::set<std::tuple<MonotonicTime, HealthRank, std::int64_t, bool, NodeId>> ranks;
  for (const auto& [node, peer] : group_.get_peers()) {
    const MemberStatus& status = peer.get_status();
    if (peer.is_reachable() && status.is_verified &&
        status.promised_epoch == group_.get_promised_epoch() && is_eligible(node, status)) {
      // The sequencer's neighbor must win although a step may lie between their round trips.
      const bool is_sequencer = node == group_.get_sequencer();
      // Failures do not expire during a catch-up, so that every donor gets its turn.
      ranks.emplace(histories_[node].failure_time, rank_health(status),
                    group_.estimate_round_trip(node) / round_trip_step + (is_sequencer ? 1 : 0),
                    is_sequencer, node);
    }
  }
  std::vector<NodeId> donors;
  std::ranges::transform(ranks, std::back_inserter(donors),
                         [](const auto& rank) { return std::get<NodeId>(rank); });
  return donors;
}

std::optional<NodeId> DonorSelector::select_donor(Filter is_eligible) {
  const std::vector<NodeId> donors = rank_donors(is_eligible);
  return donors.empty() ? std::nullopt : std::optional(donors.front());
}

std::vector<NodeId> DonorSelector::list_healthy_donors(Filter is_eligible) {
  return rank_donors([&](NodeId node, const MemberStatus& status) {
    return rank_health(status) == HealthRank{} && is_eligible(node, status);
  });
}

std::vector<NodeId> DonorSelector::list_healthy_log_donors() {
  return list_healthy_donors(std::bind_front(&DonorSelector::has_range, this));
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

#include "group/node_table.h"

#include <algorithm>
#include <vector>

namespace quorate {

void NodeTable::add_node(NodeId node, const std::string& name, const PeerRecord& record) {
  node_names_.try_emplace(node, name);
  if (node != identity_.node) {
    peers_.try_emplace(node, record);
  }
}

std::string NodeTable::get_node_name(NodeId node) const {
  const auto name = node_names_.find(node);
  return name != node_names_.end() ? name->second : fmt::format("{:016x}", node);
}

Duration NodeTable::estimate_round_trip(NodeId peer) const {
  const RouteDelay* route = own_delays_.find_route(peer);
  return route != nullptr ? route->round_trip_time + route->queue_delay
                          : peers_.at(peer).get_round_trip_time();
}

std::optional<NodeTable::Observation> NodeTable::observe_node(NodeId node) const {
  if (node == identity_.node) {
    return Observation{identity_.boot, &own_status_, own_status_.acknowledged_position};
  }
  const auto peer = peers_.find(node);
  if (peer == peers_.end() || !peer->second.is_reachable()) {
    return std::nullopt;
  }
  return Observation{peer->second.get_boot(), &peer->second.get_status(),
                     peer->second.get_acknowledgement().position};
}

bool NodeTable::is_reachable_with(NodeId node, StatusPredicate predicate) const {
  const std::optional<Observation> observation = observe_node(node);
  return observation && predicate(*observation->status);
}

VoteKind NodeTable::classify_vote(const View& view, NodeId node, const MemberStatus& status,
                                  StatusPredicate has_answered) const {
  if (status.is_confirmed) {
    return VoteKind::confirmed;
  }
  // No peer can vouch for a sole voter, but its disk may predate the other nodes in its file.
  const bool is_exempt = view.is_sole_voter(node) && !status.file_nodes.empty() &&
                         std::ranges::all_of(status.file_nodes, [&](NodeId file_node) {
                           return file_node == node || is_reachable_with(file_node, has_answered);
                         });
  return is_exempt ? VoteKind::confirmed : VoteKind::unconfirmed;
}

Quorum NodeTable::collect_votes(const View& view, StatusPredicate is_in_favor,
                                StatusPredicate has_answered) const {
  const auto get_vote = [&](const ViewNode& node) -> Vote {
    const std::optional<Observation> observation = observe_node(node.id);
    if (!observation) {
      return {};
    }
    const MemberStatus& status = *observation->status;
    if (!node.is_voter || node.incarnation != status.incarnation) {
      return {has_answered(status) ? VoteKind::abstention : VoteKind::absent};
    }
    return {is_in_favor(status) ? classify_vote(view, node.id, status, has_answered)
                                : VoteKind::absent};
  };
  return {view, get_vote};
}

Quorum NodeTable::collect_acknowledgements(const View& view, Epoch epoch,
                                           const Acknowledgement& own_acknowledgement) const {
  // A node that cannot vote may need hours for a snapshot, so its promise is its answer.
  const auto has_answered = [&](const MemberStatus& status) {
    return status.promised_epoch == epoch;
  };
  const auto get_vote = [&](const ViewNode& node) -> Vote {
    const auto peer = peers_.find(node.id);
    const bool is_peer = peer != peers_.end();
    if (!is_peer && node.id != identity_.node) {
      return {};
    }
    const MemberStatus& status = is_peer ? peer->second.get_status() : own_status_;
    const Acknowledgement& acknowledgement =
        is_peer ? peer->second.get_acknowledgement() : own_acknowledgement;
    if (!node.is_voter || status.incarnation != node.incarnation) {
      return {is_reachable_with(node.id, has_answered) ? VoteKind::abstention : VoteKind::absent};
    }
    if (acknowledgement.incarnation != node.incarnation ||
        acknowledgement.position.epoch != epoch) {
      return {};
    }
    // A confirmation in a later epoch does not cover an acknowledgement that may have broken a
    // forgotten promise.
    return {status.promised_epoch > epoch ? VoteKind::unconfirmed
                                          : classify_vote(view, node.id, status, has_answered),
            acknowledgement.position.sequence_number.value};
  };
  return {view, get_vote};
}

std::vector<WallTime> NodeTable::list_clock_times(const View& view, WallTime own_time,
                                                  MonotonicTime current_time) const {
  std::vector<WallTime> times;
  std::size_t weighted_count = 0;
  for (const ViewNode& node : view.nodes) {
    if (node.descriptor.weight == 0) {
      continue;
    }
    ++weighted_count;
    if (observe_node(node.id)) {
      times.push_back(node.id == identity_.node
                          ? own_time
                          : peers_.at(node.id).estimate_wall_time(own_time, current_time));
    }
  }
  if (2 * times.size() <= weighted_count) {
    return {};
  }
  std::ranges::sort(times);
  return times;
}

void NodeTable::record_reference_time(const View& view, WallTime own_time,
                                      MonotonicTime current_time) {
  if (const std::vector times = list_clock_times(view, own_time, current_time); times.size() >= 3) {
    reference_offset_ =
        times[(times.size() - 1) / 2].time_since_epoch() - current_time.time_since_epoch();
  }
}

ClusterTime NodeTable::estimate_cluster_time(const View& view, WallTime own_time,
                                             MonotonicTime current_time) const {
  const std::vector<WallTime> times = list_clock_times(view, own_time, current_time);
  if (times.empty()) {
    return {};
  }
  if (times.size() == 2 && reference_offset_) {
    const WallTime time = std::clamp(WallTime(current_time.time_since_epoch() + *reference_offset_),
                                     times[0], times[1]);
    return {time, time};
  }
  return {times[(times.size() - 1) / 2], times[times.size() / 2]};
}

}  // namespace quorate

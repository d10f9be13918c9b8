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

std::vector<NodeTable::NodeTime> NodeTable::list_clock_times(const View& view,
                                                             const ClockReading& now,
                                                             MonotonicTime cutoff_time) const {
  std::vector<NodeTime> times;
  std::size_t weighted_count = 0;
  for (const ViewNode& node : view.nodes) {
    if (node.descriptor.weight == 0) {
      continue;
    }
    ++weighted_count;
    if (node.id == identity_.node) {
      times.push_back({now.wall_time});
      if (reference_offset_) {
        times.back().reference_time =
            WallTime(now.monotonic_time.time_since_epoch() + *reference_offset_);
      }
    } else if (const auto peer = peers_.find(node.id);
               peer != peers_.end() && peer->second.is_reachable() &&
               peer->second.has_answered_since(cutoff_time)) {
      times.push_back({peer->second.estimate_wall_time(now.wall_time, now.monotonic_time),
                       peer->second.estimate_reference_time(now.monotonic_time)});
    }
  }
  if (2 * times.size() <= weighted_count) {
    return {};
  }
  std::ranges::sort(times, {}, &NodeTime::time);
  return times;
}

void NodeTable::record_reference_time(const View& view, const ClockReading& now) {
  const std::vector times = list_clock_times(view, now, now.min_answered_time);
  if (times.size() < 3) {
    return;
  }
  const WallTime median = find_medians(times).earliest;
  reference_offset_ = median.time_since_epoch() - now.monotonic_time.time_since_epoch();
  for (auto& [node, peer] : peers_) {
    if (peer.has_answered_since(now.min_answered_time)) {
      peer.record_reference_time(median, now.monotonic_time);
    }
  }
}

ClusterTime NodeTable::find_medians(const std::vector<NodeTime>& times) {
  if (times.empty()) {
    return {};
  }
  // A step changes only a node's wall clock, but a drift or a jump also its monotonic clock. So
  // only one of the two references is sure to be right.
  if (times.size() == 2 && times[0].reference_time && times[1].reference_time) {
    const auto [earliest, latest] =
        std::minmax({times[0].reference_time.value(), times[1].reference_time.value()});
    return {std::clamp(earliest, times[0].time, times[1].time),
            std::clamp(latest, times[0].time, times[1].time)};
  }
  return {times[(times.size() - 1) / 2].time, times[times.size() / 2].time};
}

// A time that is too late does harm only as `earliest`. After a pause, `latest` must advance.
ClusterTime NodeTable::estimate_cluster_time(const View& view, const ClockReading& now) const {
  const ClusterTime time = find_medians(list_clock_times(view, now, now.min_answered_time));
  return time.earliest != WallTime()
             ? time
             : ClusterTime{
                   .latest =
                       find_medians(list_clock_times(view, now, MonotonicTime::min())).latest};
}

}  // namespace quorate

#include "group/node_table.h"

#include <algorithm>
#include <vector>

namespace quorate {
namespace {

// What an unreachable node adds to a distance.
constexpr Duration unreachable_distance = std::chrono::seconds(1);

}  // namespace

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

bool NodeTable::has_voter_quorum(const View& view, StatusPredicate predicate) const {
  return view.is_quorum([&](const ViewNode& node) {
    const std::optional<Observation> observation = observe_node(node.id);
    return observation && node.is_voter && node.incarnation == observation->status->incarnation &&
           predicate(*observation->status);
  });
}

Duration NodeTable::compute_distance(const View& view) const {
  Duration distance{0};
  for (const ViewNode& node : view.nodes) {
    const auto peer = peers_.find(node.id);
    if (node.descriptor.weight > 0 && peer != peers_.end()) {
      distance +=
          peer->second.is_reachable() ? peer->second.get_round_trip_time() : unreachable_distance;
    }
  }
  return distance;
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

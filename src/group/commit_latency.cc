#include "group/commit_latency.h"

#include <algorithm>
#include <optional>
#include <vector>

namespace quorate {
namespace {

using namespace std::chrono_literals;

// What an unreachable node adds to a distance, and the delay of a route that nobody has measured.
constexpr Duration unreachable_delay = 1s;
// Ranks a node without weight below every node that has some.
constexpr Duration learner_distance = 1min;
// Bounds what peers report, so that sums cannot overflow.
constexpr Duration max_reported_delay = 10s;
constexpr Duration infinite_delay = 1h;
// The stream's congestion control lets about this much queue at the sequencer's network device.
// That prolongs all of its round trips, and would prolong a successor's too.
constexpr Duration max_device_queue_delay = 25ms;
// A host or a disk is slow if its delay exceeds twice the median of all nodes by this much.
constexpr Duration min_outlier_delay = 5ms;
// The same in a distance, which has no median to compare with.
constexpr Duration min_distance_delay = 20ms;
// An origin is far slower than a quorum if it exceeds twice the quorum's latency by this much.
constexpr Duration slow_origin_delay = 50ms;

Duration clamp_delay(Duration delay) {
  return std::clamp(delay, Duration::zero(), max_reported_delay);
}

// Nodes on one busy machine or disk differ at random, so all but the outliers count as equal.
// Returns their common value.
Duration remove_noise(std::vector<Duration>& delays, Duration usual_delay) {
  std::vector<Duration> sorted = delays;
  std::ranges::sort(sorted);
  const Duration median = sorted[(sorted.size() - 1) / 2];
  for (Duration& delay : delays) {
    delay = delay > 2 * std::max(median, usual_delay) + min_outlier_delay ? delay : median;
  }
  return median;
}

// A congested link loses heartbeats too. That must not hide the quorum behind it.
bool is_briefly_lost(const GroupContext& context, NodeId node) {
  const std::map<NodeId, Peer>& peers = context.nodes.get_peers();
  return peers.contains(node) &&
         peers.at(node).was_lost_after(context.current_time -
                                       context.options.quorum_loss_timeout) &&
         std::ranges::any_of(peers, [&](const auto& entry) {
           return entry.second.is_reachable() &&
                  entry.second.get_delays().find_route(node) != nullptr;
         });
}

// The delays between the running nodes of the latest view. Indexes refer to nodes_.
class DelayModel {
 public:
  explicit DelayModel(const GroupContext& context) : view_(context.get_latest_view()) {
    const NodeTable& table = context.nodes;
    for (const ViewNode& node : view_.nodes) {
      const auto observation = table.observe_node(node.id);
      if (const bool is_lost = is_briefly_lost(context, node.id); observation || is_lost) {
        const MemberStatus& status =
            observation ? *observation->status : table.get_peers().at(node.id).get_status();
        const NodeDelays& delays = table.get_delays(node.id);
        nodes_.push_back(
            {&node, &delays,
             node.is_voter && (node.member_boot || is_lost) && !status.is_disk_stalled});
        host_delays_.push_back(clamp_delay(delays.host_delay));
        sync_durations_.push_back(clamp_delay(delays.sync_duration));
      }
    }
    if (nodes_.empty()) {
      return;
    }
    const Duration usual_tail = read_host_tails(table.get_delays(table.get_own_node()).host_tails);
    common_host_delay_ = remove_noise(host_delays_, usual_tail);
    remove_noise(sync_durations_, Duration::zero());
    links_.assign(nodes_.size(), std::vector<Link>(nodes_.size()));
    read_round_trips(table);
    infer_round_trips();
    read_queues(table.get_own_node());
  }

  [[nodiscard]] std::map<NodeId, CommitLatency> estimate_latencies() const {
    std::map<NodeId, CommitLatency> estimates;
    std::vector<std::vector<Duration>> latencies(nodes_.size());
    Duration lowest_latency = infinite_delay;
    for (std::size_t sequencer = 0; sequencer < nodes_.size(); ++sequencer) {
      for (std::size_t origin = 0; origin < nodes_.size(); ++origin) {
        latencies[sequencer].push_back(estimate_commit(origin, sequencer));
      }
      const Duration latency =
          find_quorum_delay([&](std::size_t origin) { return latencies[sequencer][origin]; });
      estimates[nodes_[sequencer].entry->id] = {
          .of_quorum = latency,
          .excess_sync_duration = sync_durations_[sequencer] - std::ranges::min(sync_durations_),
          .is_host_slow = host_delays_[sequencer] > common_host_delay_};
      lowest_latency = std::min(lowest_latency, latency);
    }
    if (lowest_latency == infinite_delay) {
      return {};
    }
    for (std::size_t sequencer = 0; !has_queue_ && sequencer < nodes_.size(); ++sequencer) {
      Duration& mean = estimates[nodes_[sequencer].entry->id].mean.emplace(0);
      for (const Duration latency : latencies[sequencer]) {
        mean += std::min(latency, 2 * lowest_latency + slow_origin_delay) / std::ssize(nodes_);
      }
    }
    return estimates;
  }

 private:
  struct Node {
    const ViewNode* entry = nullptr;
    const NodeDelays* delays = nullptr;
    bool can_acknowledge = false;
  };
  struct Link {
    std::optional<Duration> round_trip_time;
    Duration queue_delay{0};
  };

  [[nodiscard]] const RouteDelay* find_route(std::size_t source, std::size_t destination) const {
    return nodes_[source].delays->find_route(nodes_[destination].entry->id);
  }
  [[nodiscard]] bool is_same_site(std::size_t first, std::size_t second) const {
    return nodes_[first].entry->descriptor.site == nodes_[second].entry->descriptor.site;
  }
  void visit_pairs(absl::FunctionRef<void(std::size_t, std::size_t)> visit_pair) const {
    for (std::size_t source = 0; source < nodes_.size(); ++source) {
      for (std::size_t destination = 0; destination < nodes_.size(); ++destination) {
        if (source != destination) {
          visit_pair(source, destination);
        }
      }
    }
  }

  // Raises host_delays_ to the recent tails, and returns the tail that every host has at times. A
  // node of release 0.5.0 would appear to have no tail, so none counts beside one.
  Duration read_host_tails(const std::map<NodeId, HostTail>& tails) {
    if (!std::ranges::all_of(nodes_,
                             [&](const Node& node) { return tails.contains(node.entry->id); })) {
      return Duration::zero();
    }
    Duration common_tail = max_reported_delay;
    for (std::size_t index = 0; index < nodes_.size(); ++index) {
      const HostTail& tail = tails.at(nodes_[index].entry->id);
      host_delays_[index] = std::max(host_delays_[index], clamp_delay(tail.recent));
      common_tail = std::min(common_tail, tail.recurring);
    }
    return common_tail;
  }

  void read_round_trips(const NodeTable& table) {
    Duration common_excess = infinite_delay;
    visit_pairs([&](std::size_t source, std::size_t destination) {
      const RouteDelay* route = find_route(source, destination);
      if (route == nullptr) {
        return;
      }
      std::optional<Duration>& time = links_[source][destination].round_trip_time;
      time = links_[destination][source].round_trip_time =
          std::min(time.value_or(infinite_delay), clamp_delay(route->round_trip_time));
      if (nodes_[source].entry->id == table.get_own_node()) {
        const Peer& peer = table.get_peers().at(route->peer);
        common_excess = std::min(common_excess,
                                 clamp_delay(route->round_trip_time - peer.get_round_trip_time()));
      }
    });
    // A larger excess has another cause.
    const Duration device_queue_delay =
        clamp_delay(std::min(common_excess, 2 * max_device_queue_delay - common_excess));
    visit_pairs([&](std::size_t source, std::size_t destination) {
      std::optional<Duration>& time = links_[source][destination].round_trip_time;
      if (time && nodes_[source].entry->id == table.get_own_node()) {
        time = links_[destination][source].round_trip_time =
            clamp_delay(*time - device_queue_delay);
      }
    });
  }

  // Between two nodes that have not reported yet, the way through a third node is an upper bound.
  void infer_round_trips() {
    visit_pairs([&](std::size_t source, std::size_t destination) {
      std::optional<Duration>& time = links_[source][destination].round_trip_time;
      if (time) {
        return;
      }
      time = is_same_site(source, destination) ? Duration::zero() : unreachable_delay;
      for (std::size_t third = 0; third < nodes_.size(); ++third) {
        time = std::min(*time,
                        links_[source][third].round_trip_time.value_or(infinite_delay) +
                            links_[third][destination].round_trip_time.value_or(infinite_delay));
      }
    });
  }

  // Only a route that carries the stream shows a queue. The opposite direction, and the routes that
  // the rest of the source's site or of this node's site would use, are assumed to have no more
  // capacity.
  void read_queues(NodeId own_node) {
    visit_pairs([&](std::size_t source, std::size_t destination) {
      const RouteDelay* route = find_route(source, destination);
      if (route == nullptr || route->queue_delay <= Duration::zero()) {
        return;
      }
      has_queue_ = true;
      const bool crosses_sites = !is_same_site(source, destination);
      const bool is_submission_route = crosses_sites && route->peer == own_node;
      visit_pairs([&](std::size_t first, std::size_t second) {
        if ((first == source || (crosses_sites && is_same_site(first, source))) &&
            (second == destination || (is_submission_route && is_same_site(second, destination)))) {
          Duration& delay = links_[first][second].queue_delay;
          delay = links_[second][first].queue_delay =
              std::max(delay, clamp_delay(route->queue_delay));
        }
      });
    });
  }

  [[nodiscard]] Duration get_control_delay(std::size_t source, std::size_t destination) const {
    const std::optional<Duration>& time = links_[source][destination].round_trip_time;
    return time ? *time / 2 + host_delays_[destination] : Duration::zero();
  }
  [[nodiscard]] Duration get_stream_delay(std::size_t source, std::size_t destination) const {
    return get_control_delay(source, destination) + links_[source][destination].queue_delay;
  }

  // The lowest delay that a quorum does not exceed; infinite_delay without a quorum.
  [[nodiscard]] Duration find_quorum_delay(
      absl::FunctionRef<Duration(std::size_t)> get_delay) const {
    const auto get_margin = [&](const ViewNode& entry) -> std::uint64_t {
      const auto node = std::ranges::find(nodes_, &entry, &Node::entry);
      if (node == nodes_.end() || !node->can_acknowledge) {
        return 0;
      }
      return std::max(infinite_delay - get_delay(node - nodes_.begin()), Duration::zero()).count();
    };
    return infinite_delay - Duration(Quorum::from_values(view_, get_margin).find_highest_value());
  }

  // The submission goes to the sequencer, its entry to every node, and the acknowledgements to the
  // origin.
  [[nodiscard]] Duration estimate_commit(std::size_t origin, std::size_t sequencer) const {
    const Duration stability_delay = find_quorum_delay([&](std::size_t voter) {
      return get_stream_delay(sequencer, voter) + sync_durations_[voter] +
             get_control_delay(voter, origin);
    });
    return get_stream_delay(origin, sequencer) +
           std::max(stability_delay, get_stream_delay(sequencer, origin));
  }

  const View& view_;
  std::vector<Node> nodes_;
  std::vector<Duration> host_delays_;
  Duration common_host_delay_{0};
  std::vector<Duration> sync_durations_;
  bool has_queue_ = false;
  std::vector<std::vector<Link>> links_;
};

}  // namespace

std::map<NodeId, CommitLatency> estimate_commit_latencies(const GroupContext& context) {
  return DelayModel(context).estimate_latencies();
}

Duration compute_distance(const NodeTable& nodes, const View& view) {
  const NodeDelays& delays = nodes.get_delays(nodes.get_own_node());
  const auto remove_small_delay = [](Duration delay) {
    return delay < min_distance_delay ? Duration::zero() : delay;
  };
  Duration distance = remove_small_delay(delays.sync_duration) +
                      (view.has_weight(nodes.get_own_node()) ? Duration::zero() : learner_distance);
  for (const ViewNode& node : view.nodes) {
    const auto peer = nodes.get_peers().find(node.id);
    if (node.descriptor.weight == 0 || peer == nodes.get_peers().end()) {
      continue;
    }
    distance +=
        remove_small_delay(delays.host_delay) +
        (peer->second.is_reachable() ? nodes.estimate_round_trip(node.id) : unreachable_delay);
  }
  return distance;
}

}  // namespace quorate

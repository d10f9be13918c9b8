#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/assert.h"
#include "common/codec.h"
#include "group/group_member.h"

namespace quorate {

// GroupMembers without storage, joined by links of fixed delay, in simulated time.
// Deterministic.
class TestCluster {
 public:
  static constexpr Duration step_duration = std::chrono::milliseconds(1);

  // Node i is named "n<i>". round_trip_times[i][j] is the round trip between nodes i and j.
  explicit TestCluster(const std::vector<std::vector<Duration>>& round_trip_times) {
    for (std::size_t index = 0; index < round_trip_times.size(); ++index) {
      descriptors_.push_back({.name = fmt::format("n{}", index)});
    }
    for (const std::vector<Duration>& row : round_trip_times) {
      const std::uint64_t number = nodes_.size() + 1;
      Node& node = nodes_.emplace_back();
      node.member =
          std::make_unique<GroupMember>(GroupIdentity{get_id(number - 1), BootId{number}, number},
                                        GroupOptions{}, DurableState{.incarnation = {number}},
                                        LogIndex({}, {}, {}, {View{}}, {}), SequenceNumber{}, now_);
      node.member->set_service_status({.is_synced = true});
      for (std::size_t index = 0; index < row.size(); ++index) {
        node.member->add_peer(descriptors_[index].name);
        node.link_delays[get_id(index)] = row[index] / 2;
      }
    }
  }

  // Makes the node the first sequencer.
  void initialize_cluster(std::size_t index) {
    advance_time(std::chrono::milliseconds(500));
    const absl::Status status =
        get_member(index).initialize_cluster(make_seed_view(ClusterId{1}, descriptors_));
    QUORATE_ASSERT(status.ok(), "cannot initialize the cluster: {}", status.ToString());
    advance_time(std::chrono::milliseconds(500));
  }

  GroupMember& get_member(std::size_t index) { return *nodes_[index].member; }
  [[nodiscard]] const DurableState& get_durable_state(std::size_t index) const {
    return nodes_[index].durable_state;
  }
  // The one-way delay of the messages that `source` sends to `destination`.
  Duration& get_link_delay(std::size_t source, std::size_t destination) {
    return nodes_[source].link_delays[get_id(destination)];
  }
  // Added to every message of whichever node is the sequencer, like a queue at its network device.
  void set_sequencer_queue_delay(Duration delay) { sequencer_queue_delay_ = delay; }
  // These two change only what the node's network reports, the second while it is the sequencer.
  void set_host_delay(std::size_t index, Duration delay) { nodes_[index].host_delay = delay; }
  void set_stream_queue_delay(std::size_t index, Duration delay) {
    nodes_[index].stream_queue_delay = delay;
  }
  // What the node announces to its peers, unless it runs an earlier release.
  void set_host_tail(std::size_t index, HostTail tail) { nodes_[index].host_tail = tail; }
  // Call it before initialize_cluster().
  void set_weight(std::size_t index, std::uint32_t weight) { descriptors_[index].weight = weight; }
  void set_entry_interval(Duration interval) { entry_interval_ = interval; }
  // No log write of the node is confirmed for `duration`.
  void stall_disk(std::size_t index, Duration duration) {
    nodes_[index].stall_end_time = now_ + duration;
  }
  // The node does nothing for `duration`.
  void pause_node(std::size_t index, Duration duration) {
    nodes_[index].pause_end_time = now_ + duration;
  }
  // The node gets no further batch from the cluster.
  void withhold_batches(std::size_t index) { withheld_node_ = get_id(index); }
  [[nodiscard]] const Batch& get_batch(NodeId node, SequenceNumber sequence_number) const {
    return logs_.at(node).at(sequence_number);
  }
  // The node's links report a sequencer that has sent nothing for `timeout` as silent.
  void set_silence_timeout(std::size_t index, Duration timeout) {
    nodes_[index].silence_timeout = timeout;
  }
  // The node sends the heartbeats of the earliest release that can be a member.
  void set_earlier_release(std::size_t index, bool is_earlier) {
    is_earlier_release_[get_id(index)] = is_earlier;
  }
  [[nodiscard]] std::vector<std::size_t> list_sequencers() const {
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < nodes_.size(); ++index) {
      if (nodes_[index].member->get_role() == Role::sequencer) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }

  void advance_time(Duration duration) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += step_duration) {
      for (Node& node : nodes_) {
        if (now_ >= node.pause_end_time) {
          run_node(node);
        }
      }
    }
  }

 private:
  static constexpr Duration tick_interval = std::chrono::milliseconds(5);

  struct Arrival {
    GroupIdentity sender;
    GroupMessage message;
  };
  struct Node {
    std::unique_ptr<GroupMember> member;
    std::map<NodeId, Duration> link_delays;
    Duration host_delay{};
    HostTail host_tail;
    Duration stream_queue_delay{};
    bool has_outstanding_write = false;
    DurableState durable_state;
    MonotonicTime stall_end_time;
    MonotonicTime pause_end_time;
    Duration silence_timeout = Duration::max();
    std::map<NodeId, MonotonicTime> arrival_times;
  };

  [[nodiscard]] NodeId get_id(std::size_t index) const {
    return make_node_id(descriptors_[index].name);
  }
  [[nodiscard]] bool is_due(Duration interval) const {
    return now_.time_since_epoch() % interval == Duration::zero();
  }

  // Takes no time, unlike a real fetch.
  void fetch_next_batch(GroupMember& member) {
    const std::map<SequenceNumber, Batch>& log = logs_[member.get_sequencer()];
    const auto entry = log.find(member.get_log().get_last_position().sequence_number + 1);
    if (entry != log.end()) {
      member.handle_fetched_batch(member.get_promised_epoch(), entry->second);
    }
  }

  [[nodiscard]] Duration get_delay(const Node& source, NodeId destination) const {
    return source.link_delays.at(destination) + (source.member->get_role() == Role::sequencer
                                                     ? sequencer_queue_delay_
                                                     : Duration::zero());
  }

  [[nodiscard]] NodeDelays measure_delays(const Node& node) const {
    const bool is_sequencer = node.member->get_role() == Role::sequencer;
    NodeDelays delays{.host_delay = node.host_delay};
    for (const Node& peer : nodes_) {
      const NodeId id = peer.member->get_identity().node;
      if (const auto entry = is_earlier_release_.find(id);
          entry == is_earlier_release_.end() || !entry->second) {
        delays.host_tails[id] = peer.host_tail;
      }
      if (&peer != &node) {
        delays.routes.push_back(
            {id, get_delay(node, id) + get_delay(peer, node.member->get_identity().node),
             is_sequencer ? node.stream_queue_delay : Duration::zero()});
      }
    }
    return delays;
  }

  void run_node(Node& node) {
    GroupMember& member = *node.member;
    member.advance_clock(now_, WallTime(now_.time_since_epoch()));
    if (now_ >= node.stall_end_time && std::exchange(node.has_outstanding_write, false)) {
      member.confirm_log_write();
    }
    std::multimap<MonotonicTime, Arrival>& arrivals = arrivals_[member.get_identity().node];
    for (; !arrivals.empty() && arrivals.begin()->first <= now_; arrivals.erase(arrivals.begin())) {
      const Arrival& arrival = arrivals.begin()->second;
      node.arrival_times[arrival.sender.node] = now_;
      member.handle_message(arrival.sender.node, arrival.sender.boot, arrival.message);
    }
    if (is_due(delay_interval)) {
      member.set_network_delays(measure_delays(node));
    }
    if (is_due(tick_interval)) {
      member.set_sequencer_silent(member.get_role() == Role::follower &&
                                  now_ - node.arrival_times[member.get_sequencer()] >
                                      node.silence_timeout);
      member.handle_tick();
    }
    if (member.can_order() && is_due(entry_interval_)) {
      member.order_view_change();
      member.order_batch(1, WallTime{}, "entry");
    }
    if (member.is_fetch_needed() && member.get_identity().node != withheld_node_) {
      fetch_next_batch(member);
    }
    const GroupEffects effects = member.take_effects();
    if (effects.log_write) {
      node.has_outstanding_write = true;
      node.durable_state = effects.log_write->state.value_or(node.durable_state);
      for (const Batch& batch : effects.log_write->batches) {
        logs_[member.get_identity().node][batch.get_header().first_sequence_number] = batch;
      }
    }
    for (const OutboundGroupMessage& outbound : effects.messages) {
      for (const NodeId destination : outbound.destinations) {
        GroupMessage message = outbound.message;
        if (destination == withheld_node_ && std::holds_alternative<LiveBatch>(message)) {
          continue;
        }
        if (auto* heartbeat = std::get_if<Heartbeat>(&message);
            heartbeat != nullptr && is_earlier_release_[member.get_identity().node]) {
          heartbeat->status.supported_cluster_version = min_member_cluster_version;
        }
        arrivals_[destination].emplace(
            now_ + get_delay(node, destination),
            Arrival{member.get_identity(), decode<GroupMessage>(encode(message))});
      }
    }
  }

  MonotonicTime now_{std::chrono::hours(1)};
  std::vector<NodeDescriptor> descriptors_;
  std::vector<Node> nodes_;
  std::map<NodeId, std::multimap<MonotonicTime, Arrival>> arrivals_;
  std::map<NodeId, std::map<SequenceNumber, Batch>> logs_;
  std::map<NodeId, bool> is_earlier_release_;
  NodeId withheld_node_;
  Duration sequencer_queue_delay_{};
  Duration entry_interval_ = std::chrono::milliseconds(50);
};

// Nodes 0 and 1 are in east, 2 and 3 in central, and 4 in west.
inline TestCluster make_three_site_cluster() {
  using namespace std::chrono_literals;
  return TestCluster({{0ms, 0ms, 12ms, 12ms, 30ms},
                      {0ms, 0ms, 12ms, 12ms, 30ms},
                      {12ms, 12ms, 0ms, 0ms, 20ms},
                      {12ms, 12ms, 0ms, 0ms, 20ms},
                      {30ms, 30ms, 20ms, 20ms, 0ms}});
}

}  // namespace quorate

#pragma once

#include <map>
#include <optional>
#include <string>

#include <absl/functional/function_ref.h>

#include "group/peer.h"
#include "group/quorum.h"

namespace quorate {

struct GroupIdentity {
  NodeId node;
  BootId boot;
  std::uint64_t random_seed = 0;
};

// The lower and upper median of a majority's clocks; zero without a majority. One wrong clock makes
// neither `earliest` too late nor `latest` too early.
struct ClusterTime {
  WallTime earliest;
  WallTime latest;
};

// This node's clocks.
struct ClockReading {
  WallTime wall_time;
  MonotonicTime monotonic_time;
  // Between heartbeats, this node's monotonic clock advances a peer's time. It may have jumped
  // unless the peer has answered a heartbeat that was sent after this.
  MonotonicTime min_answered_time;
};

// The latest status of every node, this node's own included, for counting quorums.
class NodeTable {
 public:
  struct Observation {
    BootId boot;
    const MemberStatus* status = nullptr;
    LogPosition acknowledged_position;
  };
  using StatusPredicate = absl::FunctionRef<bool(const MemberStatus&)>;

  explicit NodeTable(const GroupIdentity& identity) : identity_(identity) {}

  // `record` is what the disk holds about the node. Ignored if the node is known.
  void add_node(NodeId node, const std::string& name, const PeerRecord& record);

  [[nodiscard]] std::map<NodeId, Peer>& get_peers() { return peers_; }
  [[nodiscard]] const std::map<NodeId, Peer>& get_peers() const { return peers_; }
  // GroupMember refreshes it before any part counts a quorum.
  [[nodiscard]] MemberStatus& get_own_status() { return own_status_; }
  [[nodiscard]] const MemberStatus& get_own_status() const { return own_status_; }
  [[nodiscard]] std::string get_node_name(NodeId node) const;
  [[nodiscard]] NodeId get_own_node() const { return identity_.node; }
  void set_own_delays(NodeDelays delays) { own_delays_ = std::move(delays); }
  [[nodiscard]] const NodeDelays& get_delays(NodeId node) const {
    return node == identity_.node ? own_delays_ : peers_.at(node).get_delays();
  }

  // To a peer, with the queue of the current route. Until that is measured, the heartbeats'
  // minimum.
  [[nodiscard]] Duration estimate_round_trip(NodeId peer) const;

  // Empty if the node is unreachable.
  [[nodiscard]] std::optional<Observation> observe_node(NodeId node) const;
  // A reachable node votes if it has its voting incarnation and satisfies `is_in_favor`. With
  // another incarnation, it abstains if it satisfies `has_answered`.
  [[nodiscard]] Quorum collect_votes(const View& view, StatusPredicate is_in_favor,
                                     StatusPredicate has_answered) const;
  [[nodiscard]] bool has_voter_quorum(const View& view, StatusPredicate predicate) const {
    return collect_votes(view, predicate, predicate).is_complete();
  }
  // The values are the sequence numbers that the nodes, reachable or not, have acknowledged in
  // `epoch`.
  [[nodiscard]] Quorum collect_acknowledgements(const View& view, Epoch epoch,
                                                const Acknowledgement& own_acknowledgement) const;
  [[nodiscard]] ClusterTime estimate_cluster_time(const View& view, const ClockReading& now) const;
  // Remembers the median while three clocks are reachable, to decide between two later.
  void record_reference_time(const View& view, const ClockReading& now);

 private:
  struct NodeTime {
    WallTime time;
    // The last median of three or more clocks, advanced by that node's monotonic clock.
    std::optional<WallTime> reference_time;
  };

  [[nodiscard]] bool is_reachable_with(NodeId node, StatusPredicate predicate) const;
  // The kind of the vote that the process with `status` casts as a voter.
  [[nodiscard]] VoteKind classify_vote(const View& view, NodeId node, const MemberStatus& status,
                                       StatusPredicate has_answered) const;
  // Those of the reachable nodes with weight that have answered since `cutoff_time`, sorted. Empty
  // unless they are a majority.
  [[nodiscard]] std::vector<NodeTime> list_clock_times(const View& view, const ClockReading& now,
                                                       MonotonicTime cutoff_time) const;
  [[nodiscard]] static ClusterTime find_medians(const std::vector<NodeTime>& times);

  GroupIdentity identity_;
  std::map<NodeId, Peer> peers_;
  std::map<NodeId, std::string> node_names_;
  MemberStatus own_status_;
  NodeDelays own_delays_;
  // The last median of three or more clocks, minus the monotonic time.
  std::optional<Duration> reference_offset_;
};

}  // namespace quorate

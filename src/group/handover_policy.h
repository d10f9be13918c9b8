#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string_view>

#include "common/delays.h"
#include "group/commit_latency.h"
#include "group/group_context.h"

namespace quorate {

// Decides when a sequencer ends its epoch: by resigning, by opening a later one, or by naming a
// successor. Affects availability and latency, never safety.
//
// The rule for latency: a sequencer's cost is the sum of CommitLatency::of_quorum and mean. Each
// peer accumulates the cost that it would have saved as the sequencer, less the cost that it would
// have added. The role moves once a sum reaches the cost of a handover. See
// journal/sequencer-placement.md.
class HandoverPolicy {
 public:
  explicit HandoverPolicy(GroupContext& context) : context_(context) {}

  // The node is no longer the sequencer.
  void reset() { tenure_ = {}; }
  // In any role. Publishes `delays`, with the queues that are retained from the last handover.
  void set_measured_delays(NodeDelays delays);

  // These three measure how long a condition has held, so the sequencer calls them on every tick.

  [[nodiscard]] std::optional<std::string_view> find_resignation_reason();
  // True if a node cannot follow this epoch, because it has promised a later one.
  [[nodiscard]] bool is_later_epoch_needed();
  // Starts a handover that is due, or abandons one that has timed out.
  void update_handover();

  // The synced node with the lowest estimated commit latency.
  [[nodiscard]] std::optional<NodeId> find_successor() const;
  void start_handover(NodeId successor, std::string_view reason);
  // The operator's choice. Another node gets the role. This node keeps it for the epoch, unless it
  // becomes unfit or slows a quorum. Returns false if `node` is not a synced voter with weight.
  [[nodiscard]] bool choose_sequencer(NodeId node);
  // Zero unless a handover is in progress, during which the sequencer orders nothing.
  [[nodiscard]] NodeId get_successor() const { return tenure_.successor; }
  // See MemberStatus::requests_election.
  [[nodiscard]] bool is_election_requested() const { return tenure_.is_election_requested; }
  // See MemberStatus::slow_sequencer_count.
  [[nodiscard]] std::uint8_t get_slow_sequencer_count() const {
    return tenure_.slow_sequencer_count + (tenure_.is_slow_host_replaced ? 1 : 0);
  }
  // Call it once this node has become a candidate as the successor.
  void accept_handover(std::uint8_t slow_sequencer_count);

 private:
  // A node that gave up the role because of its queues first reports them for this long.
  static constexpr Duration queue_retention_duration = std::chrono::minutes(2);

  using Latencies = std::map<NodeId, CommitLatency>;
  struct Candidate {
    GainCounter gain;
    // Its cost as the sequencer, averaged over the last seconds.
    std::optional<Duration> smoothed_cost;
    ConditionTimer without_gain;
    // There was none for handover_delay, so a later gain results from a change that may not last.
    bool has_lacked_gain = false;
  };
  // The state of one epoch as the sequencer.
  struct Tenure {
    NodeId successor;
    // The handover continues as an election if the successor does not receive the log in time.
    bool is_urgent = false;
    bool is_election_requested = false;
    bool is_handed_over = false;
    bool is_chosen_by_operator = false;
    bool is_slow_host_replaced = false;
    // Of the predecessors, until this host has been fast for a while.
    std::uint8_t slow_sequencer_count = 0;
    ConditionTimer fast_host_timer;
    std::map<NodeId, Candidate> candidates;
    ConditionTimer higher_promise_timer;
    ConditionTimer stall_timer;
  };

  [[nodiscard]] bool was_lost_recently(const Peer& peer) const;
  [[nodiscard]] bool can_become_sequencer(NodeId node, const Peer& peer) const;
  [[nodiscard]] std::optional<NodeId> find_best_peer(
      const Latencies& latencies, absl::FunctionRef<bool(NodeId, const Peer&)> is_selected) const;
  // Why this node must give up the role, whatever the latency.
  [[nodiscard]] std::optional<std::string_view> find_unfitness_reason() const;
  [[nodiscard]] bool is_gain_admissible(NodeId node, const Latencies& latencies) const;
  // For how long a gain must last to pay for a handover, or a loss to cancel such a sum.
  [[nodiscard]] Duration compute_payback_duration(NodeId node, const Latencies& latencies,
                                                  Duration gain) const;
  void update_candidate(NodeId node, const Latencies& latencies);
  void compare_sequencers();
  void retain_queues();
  void handle_handover_timeout();

  GroupContext& context_;
  Tenure tenure_;
  MonotonicTime handover_deadline_;
  MonotonicTime next_comparison_time_;
  NodeDelays retained_delays_;
  RetryBackoff retention_{queue_retention_duration};
};

}  // namespace quorate

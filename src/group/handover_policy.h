#pragma once

#include <map>
#include <optional>
#include <string_view>

#include "common/delays.h"
#include "group/commit_latency.h"
#include "group/group_context.h"

namespace quorate {

// Decides when a sequencer ends its epoch: by resigning, by opening a later one, or by naming a
// successor. Affects availability and latency, never safety.
class HandoverPolicy {
 public:
  // A node that gave up the role because of its delays first reports them for this long.
  static constexpr Duration slow_sequencer_retry_interval = std::chrono::minutes(2);

  explicit HandoverPolicy(GroupContext& context) : context_(context) {}

  // The node is no longer the sequencer.
  void reset() { tenure_ = {}; }
  // In any role. Publishes `delays`, raised to those that are retained from the last handover.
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

 private:
  using Latencies = std::map<NodeId, CommitLatency>;
  // For how long a peer has been the better sequencer.
  struct GainTimers {
    GainCounter for_quorum;
    ConditionTimer in_mean;
    ConditionTimer without_mean_gain;
    // There was none for handover_delay, so a later gain results from a change that may not last.
    bool has_lacked_mean_gain = false;
  };
  // The state of one epoch as the sequencer.
  struct Tenure {
    NodeId successor;
    // The handover continues as an election if the successor does not receive the log in time.
    bool is_urgent = false;
    bool is_election_requested = false;
    bool is_chosen_by_operator = false;
    std::map<NodeId, GainTimers> gain_timers;
    ConditionTimer higher_promise_timer;
    ConditionTimer stall_timer;
  };

  [[nodiscard]] bool was_lost_recently(const Peer& peer) const;
  [[nodiscard]] bool can_become_sequencer(NodeId node, const Peer& peer) const;
  [[nodiscard]] std::optional<NodeId> find_best_peer(
      const Latencies& latencies, absl::FunctionRef<bool(NodeId, const Peer&)> is_selected) const;
  // Why this node must give up the role, whatever the latency.
  [[nodiscard]] std::optional<std::string_view> find_unfitness_reason() const;
  void update_gain_timers(const Latencies& latencies);
  [[nodiscard]] bool has_lasting_mean_gain(NodeId node, const Peer& peer) const;
  void compare_sequencers();
  void handle_handover_timeout();

  GroupContext& context_;
  Tenure tenure_;
  MonotonicTime handover_deadline_;
  MonotonicTime next_comparison_time_;
  NodeDelays retained_delays_;
  RetryBackoff retention_{slow_sequencer_retry_interval};
};

}  // namespace quorate

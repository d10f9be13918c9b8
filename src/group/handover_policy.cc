#include "group/handover_policy.h"

#include <algorithm>
#include <tuple>

namespace quorate {
namespace {

using namespace std::chrono_literals;

// A handover pauses commits for a few round trips, so a small gain is not worth one.
constexpr Duration min_mean_gain = 1ms;
constexpr Duration min_distance_gain = 5ms;
// Half of what an unreachable node adds to a distance.
constexpr Duration max_distance_loss = std::chrono::milliseconds(500);
// A sequencer slows a quorum if its latency exceeds another node's by a quarter and by this much.
constexpr Duration min_quorum_gain = 10ms;
// Queues this long soon delay heartbeats beyond suspicion_timeout. The election that follows would
// choose the longest log, which is behind the same links.
constexpr Duration severe_quorum_gain = 200ms;
// After a failed handover, the sequencer orders for this many election timeouts.
constexpr int handover_retry_factor = 4;

bool is_slower_for_quorum(const CommitLatency& latency, const CommitLatency& other) {
  return latency.of_quorum > other.of_quorum * 5 / 4 + min_quorum_gain;
}

double to_milliseconds(Duration duration) {
  return 1000 * to_seconds(duration);
}

}  // namespace

void HandoverPolicy::set_measured_delays(NodeDelays delays) {
  // Both may have been caused by the sequencer's load, and would return with it.
  if (retention_.is_active(context_.current_time) &&
      context_.nodes.get_own_status().role != Role::sequencer) {
    delays.host_delay = std::max(delays.host_delay, retained_delays_.host_delay);
    for (RouteDelay& route : delays.routes) {
      if (const RouteDelay* retained = retained_delays_.find_route(route.peer)) {
        route.queue_delay = std::max(route.queue_delay, retained->queue_delay);
      }
    }
  }
  context_.nodes.set_own_delays(std::move(delays));
}

bool HandoverPolicy::was_lost_recently(const Peer& peer) const {
  return peer.was_lost_after(context_.current_time - context_.options.handover_stability_period);
}

std::optional<std::string_view> HandoverPolicy::find_resignation_reason() {
  // A resignation would let the nodes that share the slow links stand, with their longer logs.
  if (tenure_.is_urgent || tenure_.is_election_requested) {
    return std::nullopt;
  }
  const View& view = context_.get_latest_view();
  if (!context_.nodes.has_voter_quorum(view, [&](const MemberStatus& status) {
        return status.promised_epoch <= context_.get_promised_epoch();
      })) {
    return "it lost the quorum";
  }
  // A handover is not enough: it needs a synced successor, which may need entries that only this
  // disk would supply. And while this node has followers, they elect no sequencer for a working
  // quorum that it cannot reach.
  const bool is_disk_stalled = context_.nodes.get_own_status().is_disk_stalled;
  const bool has_working_quorum = context_.nodes.has_voter_quorum(
      view, [](const MemberStatus& status) { return !status.is_disk_stalled; });
  const Duration timeout = has_working_quorum ? 2 * context_.options.election_timeout
                                              : context_.options.quorum_loss_timeout;
  if (tenure_.stall_timer.has_persisted(is_disk_stalled || !has_working_quorum, timeout,
                                        context_.current_time)) {
    return is_disk_stalled ? "its disk is stalled" : "its quorum depends on a stalled disk";
  }
  return std::nullopt;
}

bool HandoverPolicy::is_later_epoch_needed() {
  const bool has_higher_promise =
      std::ranges::any_of(context_.nodes.get_peers(), [&](const auto& entry) {
        const MemberStatus& status = entry.second.get_status();
        return entry.second.is_reachable() &&
               status.promised_epoch > context_.get_promised_epoch() && !status.has_sequencer &&
               context_.get_latest_view().find_node(entry.first) != nullptr;
      });
  return tenure_.higher_promise_timer.has_persisted(
      has_higher_promise && !tenure_.is_election_requested &&
          !context_.nodes.get_own_status().is_disk_stalled,
      2 * context_.options.election_timeout, context_.current_time);
}

bool HandoverPolicy::can_become_sequencer(NodeId node, const Peer& peer) const {
  const View& view = context_.get_latest_view();
  const MemberStatus& status = peer.get_status();
  return peer.is_reachable() && view.has_voter(node, status.incarnation) && view.has_weight(node) &&
         status.promised_epoch == context_.get_promised_epoch() && !status.service.is_leaving &&
         !status.is_disk_stalled;
}

std::optional<NodeId> HandoverPolicy::find_best_peer(
    const Latencies& latencies, absl::FunctionRef<bool(NodeId, const Peer&)> is_selected) const {
  std::optional<std::tuple<bool, bool, Duration, NodeId>> best_rank;
  for (const auto& [node, peer] : context_.nodes.get_peers()) {
    if (can_become_sequencer(node, peer) && is_selected(node, peer)) {
      const auto latency = latencies.find(node);
      const std::tuple rank(!peer.get_status().service.is_synced, was_lost_recently(peer),
                            latency != latencies.end()
                                ? latency->second.mean + latency->second.excess_sync_duration
                                : peer.get_status().distance,
                            node);
      best_rank = std::min(best_rank.value_or(rank), rank);
    }
  }
  return best_rank ? std::optional(std::get<NodeId>(*best_rank)) : std::nullopt;
}

std::optional<NodeId> HandoverPolicy::find_successor() const {
  return find_best_peer(estimate_commit_latencies(context_), [](NodeId, const Peer& peer) {
    return peer.get_status().service.is_synced;
  });
}

std::optional<std::string_view> HandoverPolicy::find_unfitness_reason() const {
  const MemberStatus& status = context_.nodes.get_own_status();
  // Nodes that share a disk stall together. The delay lets their reports of that arrive.
  const bool has_slower_disk =
      status.is_disk_stalled &&
      tenure_.stall_timer.has_run_for(context_.options.election_timeout, context_.current_time);
  if (status.service.is_leaving) {
    return "it is shutting down";
  }
  if (has_slower_disk || status.service.is_lagging) {
    return "its disk or storage is too slow";
  }
  if (!context_.get_latest_view().has_weight(context_.identity.node)) {
    return "it has no weight";
  }
  return std::nullopt;
}

void HandoverPolicy::update_handover() {
  const MonotonicTime current_time = context_.current_time;
  if (tenure_.successor && current_time >= handover_deadline_) {
    handle_handover_timeout();
  }
  if (current_time <
      handover_deadline_ + handover_retry_factor * context_.options.election_timeout) {
    return;
  }
  if (const std::optional<std::string_view> reason = find_unfitness_reason()) {
    if (const std::optional<NodeId> successor = find_successor()) {
      start_handover(*successor, *reason);
      return;
    }
  }
  if (current_time >= next_comparison_time_) {
    next_comparison_time_ = current_time + delay_interval;
    compare_sequencers();
  }
}

void HandoverPolicy::handle_handover_timeout() {
  if (std::exchange(tenure_.is_urgent, false)) {
    tenure_.is_election_requested = true;
    handover_deadline_ =
        context_.current_time + handover_retry_factor * context_.options.election_timeout;
    context_.add_notice("requesting an election: {} has not received the log in time",
                        context_.nodes.get_node_name(tenure_.successor));
  } else {
    tenure_.successor = {};
    tenure_.is_election_requested = false;
  }
}

void HandoverPolicy::update_gain_timers(const Latencies& latencies) {
  // Routes that carry no stream merely appear to be free of such a queue.
  const bool has_queue = std::ranges::any_of(latencies, [&](const auto& entry) {
    return std::ranges::any_of(
        context_.nodes.get_delays(entry.first).routes,
        [](const RouteDelay& route) { return route.queue_delay > Duration::zero(); });
  });
  // A congested link also loses heartbeats, so the gain for a quorum outlasts a node's absence.
  for (auto& [node, timers] : tenure_.gain_timers) {
    if (!latencies.contains(node)) {
      timers.in_mean = {};
    }
  }
  for (const auto& [node, latency] : latencies) {
    const CommitLatency& own = latencies.at(context_.identity.node);
    GainTimers& timers = tenure_.gain_timers[node];
    const bool is_severe = own.of_quorum > 2 * latency.of_quorum + severe_quorum_gain;
    timers.for_quorum.update(is_slower_for_quorum(own, latency),
                             context_.options.handover_delay * (is_severe ? 1 : 3) / 2,
                             context_.current_time);
    const bool has_mean_gain =
        !has_queue && latency.mean + latency.excess_sync_duration + min_mean_gain < own.mean &&
        !is_slower_for_quorum(latency, own);
    timers.in_mean.update(has_mean_gain, context_.current_time);
    timers.has_lacked_mean_gain |= timers.without_mean_gain.has_persisted(
        !has_mean_gain, context_.options.handover_delay, context_.current_time);
  }
}

bool HandoverPolicy::has_lasting_mean_gain(NodeId node, const Peer& peer) const {
  const GroupOptions& options = context_.options;
  const MemberStatus& status = peer.get_status();
  const GainTimers& timers = tenure_.gain_timers.at(node);
  const MemberStatus& own_status = context_.nodes.get_own_status();
  // The estimate infers unmeasured routes, so it can favor a node that reaches no quorum. Its
  // failed elections would also keep interrupting the catch-up that this epoch waits for.
  if (!own_status.has_quorum || status.distance > own_status.distance + max_distance_loss) {
    return false;
  }
  const bool is_closer = status.distance + min_distance_gain < own_status.distance;
  const bool has_just_started =
      context_.current_time - context_.start_time < options.handover_stability_period;
  // A flapping link changes the estimates without any node being lost.
  const Duration duration = has_just_started && is_closer && !timers.has_lacked_mean_gain
                                ? options.handover_delay
                                : options.handover_stability_period / 2;
  return !was_lost_recently(peer) && timers.in_mean.has_run_for(duration, context_.current_time);
}

void HandoverPolicy::compare_sequencers() {
  const Latencies latencies = estimate_commit_latencies(context_);
  if (!latencies.contains(context_.identity.node)) {
    update_gain_timers({});
    return;
  }
  update_gain_timers(latencies);
  std::optional<NodeId> successor = find_best_peer(latencies, [&](NodeId node, const Peer&) {
    return tenure_.gain_timers.at(node).for_quorum.is_lasting();
  });
  const bool is_urgent = successor.has_value();
  if (!is_urgent && !tenure_.is_chosen_by_operator) {
    successor = find_best_peer(latencies, [&](NodeId node, const Peer& peer) {
      return has_lasting_mean_gain(node, peer);
    });
  }
  if (!successor) {
    return;
  }
  const auto field = is_urgent ? &CommitLatency::of_quorum : &CommitLatency::mean;
  start_handover(*successor,
                 fmt::format("the estimated commit latency {} falls from {:.1f} to {:.1f} ms",
                             is_urgent ? "of a quorum" : "of the average node",
                             to_milliseconds(latencies.at(context_.identity.node).*field),
                             to_milliseconds(latencies.at(*successor).*field)));
  tenure_.is_urgent = is_urgent;
  retained_delays_ = context_.nodes.get_delays(context_.identity.node);
  retention_.start_period(context_.current_time);
}

void HandoverPolicy::start_handover(NodeId successor, std::string_view reason) {
  const RouteDelay* route = context_.nodes.get_delays(context_.identity.node).find_route(successor);
  tenure_.successor = successor;
  tenure_.gain_timers.clear();
  handover_deadline_ = context_.current_time + context_.options.election_timeout +
                       (route != nullptr ? route->round_trip_time : Duration::zero());
  context_.add_notice("handing the sequencer's role to {}: {}",
                      context_.nodes.get_node_name(successor), reason);
}

bool HandoverPolicy::choose_sequencer(NodeId node) {
  if (node == context_.identity.node) {
    tenure_.is_chosen_by_operator = true;
    return true;
  }
  const auto peer = context_.nodes.get_peers().find(node);
  if (peer == context_.nodes.get_peers().end() || !can_become_sequencer(node, peer->second) ||
      !peer->second.get_status().service.is_synced) {
    return false;
  }
  start_handover(node, "the operator has chosen it");
  return true;
}

}  // namespace quorate

#include "group/handover_policy.h"

#include <algorithm>
#include <tuple>

namespace quorate {
namespace {

using namespace std::chrono_literals;

// A gain of this much, for GroupOptions::handover_delay, pays for a handover.
constexpr Duration handover_cost = 150ms;
// Smaller differences are errors of measurement, which the mean over the origins reduces.
constexpr Duration min_gain = 1ms;
constexpr Duration max_quorum_error = 5ms;
// The tail of one pause lasts for a second, so a host must be slow for this many handover delays.
constexpr int slow_host_delay_count = 4;
// If the successor of a slow host is slow too, the cause may be the role's own load. Each such
// predecessor multiplies the cost of a handover, until a host has been fast for fast_host_duration.
constexpr int slow_sequencer_cost_factor = 4;
constexpr std::uint8_t max_slow_sequencer_count = 3;
constexpr Duration fast_host_duration = 8s;
// The number of comparisons over which the ranking of the candidates is smoothed.
constexpr int smoothing_count = 20;
constexpr Duration min_distance_gain = 5ms;
// Half of what an unreachable node adds to a distance.
constexpr Duration max_distance_loss = std::chrono::milliseconds(500);
// A sequencer slows a quorum if its latency exceeds another node's by a quarter and by this much.
constexpr Duration min_quorum_gain = 10ms;
// After a failed handover, the sequencer orders for this many election timeouts.
constexpr int handover_retry_factor = 4;

bool is_slower_for_quorum(const CommitLatency& latency, const CommitLatency& other) {
  return latency.of_quorum > other.of_quorum * 5 / 4 + min_quorum_gain;
}

Duration compute_cost(const CommitLatency& latency) {
  return latency.of_quorum + latency.mean.value_or(latency.of_quorum);
}

// The difference of the costs, if `other` replaces the sequencer.
Duration compute_gain(const CommitLatency& own, const CommitLatency& other) {
  Duration quorum_gain = own.of_quorum - other.of_quorum;
  if (std::chrono::abs(quorum_gain) < max_quorum_error) {
    quorum_gain = {};
  }
  return quorum_gain + (own.mean && other.mean ? *own.mean - *other.mean : quorum_gain) -
         other.excess_sync_duration;
}

double to_milliseconds(Duration duration) {
  return 1000 * to_seconds(duration);
}

}  // namespace

void HandoverPolicy::set_measured_delays(NodeDelays delays) {
  // A queue shows only under the sequencer's load, and would return with it.
  if (retention_.is_active(context_.current_time) &&
      context_.nodes.get_own_status().role != Role::sequencer) {
    for (RouteDelay& route : delays.routes) {
      if (const RouteDelay* retained = retained_delays_.find_route(route.peer)) {
        route.queue_delay = std::max(route.queue_delay, retained->queue_delay);
      }
    }
  }
  context_.nodes.set_own_delays(std::move(delays));
}

void HandoverPolicy::accept_handover(std::uint8_t slow_sequencer_count) {
  tenure_.is_handed_over = true;
  tenure_.slow_sequencer_count = std::min(slow_sequencer_count, max_slow_sequencer_count);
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
      Duration cost = peer.get_status().distance;
      if (const auto latency = latencies.find(node); latency != latencies.end()) {
        cost = compute_cost(latency->second);
        if (const auto candidate = tenure_.candidates.find(node);
            candidate != tenure_.candidates.end()) {
          cost = std::max(cost, candidate->second.smoothed_cost.value_or(cost));
        }
        // Of two nodes that are equal now, the closer one stays the best once a slow host recovers.
        cost += latency->second.excess_sync_duration +
                2 * peer.get_status().distance / std::ssize(latencies);
      }
      const std::tuple rank(!peer.get_status().service.is_synced, was_lost_recently(peer), cost,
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

bool HandoverPolicy::is_gain_admissible(NodeId node, const Latencies& latencies) const {
  // Without a quorum, failed handovers would keep interrupting the catch-up that the epoch waits
  // for.
  if (!context_.is_primary()) {
    return false;
  }
  if (is_slower_for_quorum(latencies.at(context_.identity.node), latencies.at(node))) {
    return true;
  }
  // A smaller gain yields to the operator's choice and to a stable group. The estimate infers
  // unmeasured routes, so it can favor a node that reaches no quorum.
  const Peer& peer = context_.nodes.get_peers().at(node);
  const MemberStatus& own_status = context_.nodes.get_own_status();
  return !tenure_.is_chosen_by_operator && own_status.has_quorum &&
         peer.get_status().distance <= own_status.distance + max_distance_loss &&
         !peer.was_lost_after(context_.current_time -
                              context_.options.handover_stability_period / 2);
}

Duration HandoverPolicy::compute_payback_duration(NodeId node, const Latencies& latencies,
                                                  Duration gain) const {
  const GroupOptions& options = context_.options;
  const bool is_gain = gain > min_gain;
  const bool is_due_to_host = latencies.at(is_gain ? context_.identity.node : node).is_host_slow;
  // The first election was decided before the nodes had measured their distances.
  const bool is_first_choice =
      context_.current_time - context_.start_time < options.handover_stability_period &&
      !tenure_.is_handed_over && !tenure_.candidates.at(node).has_lacked_gain &&
      context_.nodes.get_peers().at(node).get_status().distance + min_distance_gain <
          context_.nodes.get_own_status().distance;
  const Duration max_duration = is_gain && is_first_choice
                                    ? options.handover_delay
                                    : options.handover_stability_period * 2 / 3;
  // A queue that lasted for longer than half a handover delay would delay the heartbeats too. The
  // election that follows would choose the longest log, which is behind the same links.
  const Duration min_duration =
      is_due_to_host ? slow_host_delay_count * options.handover_delay : options.handover_delay / 2;
  Duration duration = std::max(std::min(options.handover_delay * handover_cost.count() /
                                            std::max(std::chrono::abs(gain), min_gain).count(),
                                        max_duration),
                               min_duration);
  for (int index = 0; is_gain && is_due_to_host && index < tenure_.slow_sequencer_count; ++index) {
    duration *= slow_sequencer_cost_factor;
  }
  return duration;
}

void HandoverPolicy::update_candidate(NodeId node, const Latencies& latencies) {
  Candidate& candidate = tenure_.candidates[node];
  const Duration cost = compute_cost(latencies.at(node));
  const Duration previous_cost = candidate.smoothed_cost.value_or(cost);
  candidate.smoothed_cost = previous_cost + (cost - previous_cost) / smoothing_count;
  Duration gain = compute_gain(latencies.at(context_.identity.node), latencies.at(node));
  if (!is_gain_admissible(node, latencies)) {
    gain = std::min(gain, Duration::zero());
  }
  candidate.has_lacked_gain |= candidate.without_gain.has_persisted(
      gain <= min_gain, context_.options.handover_delay, context_.current_time);
  candidate.gain.update(gain > min_gain, compute_payback_duration(node, latencies, gain),
                        context_.current_time);
}

void HandoverPolicy::compare_sequencers() {
  const Latencies latencies = estimate_commit_latencies(context_);
  if (!latencies.contains(context_.identity.node)) {
    return;
  }
  const CommitLatency& own = latencies.at(context_.identity.node);
  if (tenure_.fast_host_timer.has_persisted(!own.is_host_slow, fast_host_duration,
                                            context_.current_time)) {
    tenure_.slow_sequencer_count = 0;
  }
  // The estimate includes nodes whose heartbeats a congested link has just lost.
  std::erase_if(tenure_.candidates,
                [&](const auto& entry) { return !latencies.contains(entry.first); });
  for (const auto& [node, latency] : latencies) {
    if (node != context_.identity.node) {
      update_candidate(node, latencies);
    }
  }
  const auto find_best_candidate = [&](double min_progress) {
    return find_best_peer(latencies, [&](NodeId node, const Peer&) {
      return latencies.contains(node) &&
             tenure_.candidates.at(node).gain.get_progress() >= min_progress &&
             compute_gain(own, latencies.at(node)) > min_gain;
    });
  };
  // Against a very slow sequencer, all sums grow at the same bounded rate, so the first need not be
  // that of the best candidate.
  const std::optional<NodeId> successor =
      find_best_candidate(1) ? find_best_candidate(0.5) : std::nullopt;
  if (!successor) {
    return;
  }
  const CommitLatency& best = latencies.at(*successor);
  start_handover(
      *successor,
      fmt::format("{}the estimated commit latency falls from {:.1f} to {:.1f} ms",
                  own.is_host_slow ? "this host is slow, and " : "",
                  to_milliseconds(compute_cost(own) / 2), to_milliseconds(compute_cost(best) / 2)));
  tenure_.is_urgent = is_slower_for_quorum(own, best);
  tenure_.is_slow_host_replaced = own.is_host_slow;
  retain_queues();
}

// The submissions' queues end with the role too.
void HandoverPolicy::retain_queues() {
  retained_delays_ = context_.nodes.get_delays(context_.identity.node);
  for (RouteDelay& route : retained_delays_.routes) {
    if (const auto peer = context_.nodes.get_peers().find(route.peer);
        peer != context_.nodes.get_peers().end()) {
      if (const RouteDelay* reverse =
              peer->second.get_delays().find_route(context_.identity.node)) {
        route.queue_delay = std::max(route.queue_delay, reverse->queue_delay);
      }
    }
  }
  retention_.start_period(context_.current_time);
}

void HandoverPolicy::start_handover(NodeId successor, std::string_view reason) {
  const RouteDelay* route = context_.nodes.get_delays(context_.identity.node).find_route(successor);
  tenure_.successor = successor;
  tenure_.is_slow_host_replaced = false;
  tenure_.candidates.clear();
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

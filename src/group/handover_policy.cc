#include "group/handover_policy.h"

#include <algorithm>

namespace quorate {
namespace {

// A handover pauses commits for a few round trips, so a small gain in distance is not worth one.
constexpr Duration min_handover_distance_gain = std::chrono::milliseconds(5);
// After a failed handover, the sequencer orders for this many election timeouts.
constexpr int handover_retry_factor = 4;

}  // namespace

void HandoverPolicy::reset() {
  successor_ = {};
  closer_node_time_.reset();
  higher_promise_time_.reset();
  stall_time_.reset();
}

bool HandoverPolicy::has_persisted(bool condition, Duration duration,
                                   std::optional<MonotonicTime>& start_time) const {
  start_time = condition ? std::optional(start_time.value_or(context_.current_time)) : std::nullopt;
  return condition && context_.current_time - *start_time >= duration;
}

bool HandoverPolicy::was_lost_recently(const Peer& peer) const {
  return peer.was_lost_after(context_.current_time - context_.options.handover_stability_period);
}

std::optional<std::string_view> HandoverPolicy::find_resignation_reason() {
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
  if (has_persisted(is_disk_stalled || !has_working_quorum, timeout, stall_time_)) {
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
  return has_persisted(has_higher_promise && !context_.nodes.get_own_status().is_disk_stalled,
                       2 * context_.options.election_timeout, higher_promise_time_);
}

std::optional<NodeId> HandoverPolicy::find_successor() const {
  const View& view = context_.get_latest_view();
  std::optional<std::tuple<bool, Duration, NodeId>> best_rank;
  for (const auto& [node, peer] : context_.nodes.get_peers()) {
    const MemberStatus& status = peer.get_status();
    if (peer.is_reachable() && view.has_voter(node, status.incarnation) && view.has_weight(node) &&
        status.promised_epoch == context_.get_promised_epoch() && status.service.is_synced &&
        !status.service.is_leaving && !status.is_disk_stalled) {
      const std::tuple rank(was_lost_recently(peer), status.distance, node);
      best_rank = std::min(best_rank.value_or(rank), rank);
    }
  }
  return best_rank ? std::optional(std::get<NodeId>(*best_rank)) : std::nullopt;
}

void HandoverPolicy::update_handover() {
  const GroupOptions& options = context_.options;
  const MonotonicTime current_time = context_.current_time;
  if (current_time >= handover_deadline_) {
    successor_ = {};
  }
  const std::optional<NodeId> successor = find_successor();
  if (!successor ||
      current_time < handover_deadline_ + handover_retry_factor * options.election_timeout) {
    closer_node_time_.reset();
    return;
  }
  const MemberStatus& own_status = context_.nodes.get_own_status();
  const Peer& peer = context_.nodes.get_peers().at(*successor);
  const bool is_closer =
      !was_lost_recently(peer) &&
      peer.get_status().distance + min_handover_distance_gain < own_status.distance;
  // A flapping link changes the distances without any node being lost.
  const Duration closer_duration =
      current_time - context_.start_time < options.handover_stability_period
          ? options.handover_delay
          : options.handover_stability_period / 2;
  // Nodes that share a disk stall together. The delay lets their reports of that arrive.
  const bool has_slower_disk = own_status.is_disk_stalled && stall_time_ &&
                               current_time - *stall_time_ >= options.election_timeout;
  if (own_status.service.is_leaving) {
    start_handover(*successor, "it is shutting down");
  } else if (has_slower_disk || own_status.service.is_lagging) {
    start_handover(*successor, "its disk or storage is too slow");
  } else if (!context_.get_latest_view().has_weight(context_.identity.node)) {
    start_handover(*successor, "it has no weight");
  } else if (has_persisted(is_closer, closer_duration, closer_node_time_)) {
    start_handover(*successor, "that node is closer to the others");
  }
}

void HandoverPolicy::start_handover(NodeId successor, std::string_view reason) {
  successor_ = successor;
  handover_deadline_ = context_.current_time + context_.options.election_timeout;
  context_.add_notice("handing the sequencer's role to {}: {}",
                      context_.nodes.get_node_name(successor), reason);
}

}  // namespace quorate

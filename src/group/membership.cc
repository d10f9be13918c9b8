// The sequencer's duties besides ordering: views, the configuration, and handing its role over.

#include <algorithm>

#include "group/group_member.h"

namespace quorate {
namespace {

// A handover pauses commits for a few round trips, so a small gain in distance is not worth one.
constexpr Duration min_handover_distance_gain = std::chrono::milliseconds(5);
// After a failed handover, the sequencer orders for this many election timeouts.
constexpr int handover_retry_factor = 4;

void add_reason(View& view, const ViewNode& node, std::string_view change) {
  view.reason +=
      fmt::format("{}{} {}", view.reason.empty() ? "" : "; ", node.descriptor.name, change);
}

// Returns true once `condition` has held without interruption for `duration`.
bool has_persisted(bool condition, Duration duration, MonotonicTime current_time,
                   std::optional<MonotonicTime>& start_time) {
  start_time = condition ? std::optional(start_time.value_or(current_time)) : std::nullopt;
  return condition && current_time - *start_time >= duration;
}

}  // namespace

void GroupMember::evaluate_sequencer() {
  if (!has_voter_quorum(log_.get_latest_view(), [&](const MemberStatus& status) {
        return status.promised_epoch <= state_.promised_epoch;
      })) {
    resign("it lost the quorum");
    return;
  }
  // A handover is not enough: it needs a synced successor, which may need entries that only this
  // disk would supply. And while this node has followers, they elect no sequencer for a working
  // quorum that it cannot reach.
  const bool has_working_quorum = has_voter_quorum(
      log_.get_latest_view(), [](const MemberStatus& status) { return !status.is_disk_stalled; });
  if (has_persisted(
          is_disk_stalled() || !has_working_quorum,
          has_working_quorum ? 2 * options_.election_timeout : options_.quorum_loss_timeout,
          current_time_, stall_time_)) {
    resign(is_disk_stalled() ? "its disk is stalled" : "its quorum depends on a stalled disk");
    return;
  }
  const bool is_peer_stranded = std::ranges::any_of(peers_, [&](const auto& entry) {
    const MemberStatus& status = entry.second.get_status();
    return entry.second.is_reachable() && status.promised_epoch > state_.promised_epoch &&
           !status.has_sequencer && log_.get_latest_view().find_node(entry.first) != nullptr;
  });
  if (has_persisted(is_peer_stranded && !is_disk_stalled(), 2 * options_.election_timeout,
                    current_time_, higher_promise_time_)) {
    start_election("a node has promised a later epoch");
    return;
  }
  is_view_check_due_ = true;
  update_streams();
  consider_handover();
}

void GroupMember::update_streams() {
  const SequenceNumber last_sequence_number = log_.get_last_position().sequence_number;
  for (const auto& [node, peer] : peers_) {
    const MemberStatus& status = peer.get_status();
    if (peer.is_reachable() && log_.get_latest_view().find_node(node) != nullptr &&
        status.last_position.sequence_number + options_.max_stream_lag_entry_count >=
            last_sequence_number) {
      stream_starts_.try_emplace(node, last_sequence_number + 1);
    } else {
      stream_starts_.erase(node);
    }
  }
}

void GroupMember::order_view_change() {
  if (!std::exchange(is_view_check_due_, false)) {
    return;
  }
  update_own_status();
  View view = log_.get_latest_view();
  view.reason.clear();
  if (proposed_nodes_) {
    view = replace_configuration(std::move(view), *std::exchange(proposed_nodes_, std::nullopt));
    view.configuration_sequence_number = log_.get_last_position().sequence_number + 1;
    view.reason = "configuration changed";
  }
  update_view_nodes(view);
  if (!view.reason.empty()) {
    append_view(std::move(view));
  }
}

void GroupMember::update_view_nodes(View& view) const {
  const SequenceNumber last_sequence_number = log_.get_last_position().sequence_number;
  for (ViewNode& node : view.nodes) {
    const std::optional<Observation> observation = observe_node(node.id);
    const MemberStatus* status = observation ? observation->status : nullptr;
    const auto is_within_lag = [&](std::uint64_t entry_count) {
      return status->last_position.sequence_number + entry_count >= last_sequence_number;
    };
    if (node.member_boot) {
      const std::string_view departure =
          !observation                                          ? "is unreachable"
          : observation->boot != node.member_boot               ? "restarted"
          : status->incarnation != node.incarnation             ? "changed its disk"
          : status->service.is_leaving                          ? "left"
          : !is_within_lag(options_.max_stream_lag_entry_count) ? "fell behind"
                                                                : "";
      if (!departure.empty()) {
        node.member_boot = {};
        add_reason(view, node, departure);
      }
    }
    if (!observation || status->promised_epoch != state_.promised_epoch) {
      continue;
    }
    if (status->incarnation != node.incarnation) {
      node.incarnation = status->incarnation;
      node.incarnation_sequence_number = last_sequence_number + 1;
      node.is_voter = false;
      add_reason(view, node, "has a new disk");
    }
    if (!node.is_voter && stable_sequence_number_ >= node.incarnation_sequence_number &&
        observation->acknowledgement.position >=
            LogPosition{state_.promised_epoch, node.incarnation_sequence_number}) {
      node.is_voter = true;
      add_reason(view, node, "became a voter");
    }
    if (!node.member_boot && node.is_voter && !status->service.is_leaving &&
        is_within_lag(options_.max_stream_lag_entry_count / 2)) {
      node.member_boot = observation->boot;
      add_reason(view, node, "joined");
    }
  }
}

void GroupMember::append_view(View view) {
  ++view.view_id;
  view.sequence_number = log_.get_last_position().sequence_number + 1;
  append_and_broadcast(encode_view_batch(view, state_.promised_epoch, log_.get_timestamp()));
}

absl::Status GroupMember::propose_configuration(const std::vector<NodeDescriptor>& nodes) {
  update_own_status();
  if (!can_order() || !own_status_.has_quorum) {
    return absl::UnavailableError("this node is not the sequencer of a primary component");
  }
  const View& current = log_.get_latest_view();
  if (proposed_nodes_ || current.configuration_sequence_number > stable_sequence_number_) {
    return absl::UnavailableError("the previous configuration change is not stable yet");
  }
  const View proposed = replace_configuration(current, nodes);
  if (absl::Status status = validate_configuration_change(current, proposed); !status.ok()) {
    return status;
  }
  if (!has_voter_quorum(proposed,
                        [](const MemberStatus& status) { return status.service.is_synced; })) {
    return absl::FailedPreconditionError(
        "the proposed configuration has no quorum of synced nodes");
  }
  const ViewNode* own_node = proposed.find_node(identity_.node);
  if (own_node == nullptr || own_node->descriptor.weight == 0) {
    const std::optional<NodeId> successor = find_successor();
    if (!successor) {
      return absl::FailedPreconditionError("no synced node can take over from the sequencer");
    }
    start_handover(*successor, "it is being removed");
    return absl::UnavailableError("the sequencer is handing its role over before it is removed");
  }
  proposed_nodes_ = nodes;
  is_view_check_due_ = true;
  return absl::OkStatus();
}

std::optional<NodeId> GroupMember::find_successor() const {
  const View& view = log_.get_latest_view();
  std::optional<std::tuple<bool, Duration, NodeId>> best_rank;
  for (const auto& [node, peer] : peers_) {
    const MemberStatus& status = peer.get_status();
    if (peer.is_reachable() && view.has_voter(node, status.incarnation) &&
        view.find_node(node)->descriptor.weight > 0 &&
        status.promised_epoch == state_.promised_epoch && status.service.is_synced &&
        !status.service.is_leaving && !status.is_disk_stalled) {
      const std::tuple rank(peer.was_lost_after(current_time_ - options_.handover_stability_period),
                            status.distance, node);
      best_rank = std::min(best_rank.value_or(rank), rank);
    }
  }
  return best_rank ? std::optional(std::get<NodeId>(*best_rank)) : std::nullopt;
}

void GroupMember::consider_handover() {
  if (current_time_ >= handover_deadline_) {
    successor_ = {};
  }
  const std::optional<NodeId> successor = find_successor();
  if (!successor ||
      current_time_ < handover_deadline_ + handover_retry_factor * options_.election_timeout) {
    closer_node_time_.reset();
    return;
  }
  const ViewNode* own_node = log_.get_latest_view().find_node(identity_.node);
  const Peer& peer = peers_.at(*successor);
  const bool is_closer =
      !peer.was_lost_after(current_time_ - options_.handover_stability_period) &&
      peer.get_status().distance + min_handover_distance_gain < own_status_.distance;
  // A flapping link changes the distances without any node being lost.
  const Duration closer_duration = current_time_ - start_time_ < options_.handover_stability_period
                                       ? options_.handover_delay
                                       : options_.handover_stability_period / 2;
  if (service_status_.is_leaving) {
    start_handover(*successor, "it is shutting down");
  } else if (is_disk_stalled() || service_status_.is_lagging) {
    start_handover(*successor, "its disk or storage is too slow");
  } else if (own_node == nullptr || own_node->descriptor.weight == 0) {
    start_handover(*successor, "it has no weight");
  } else if (has_persisted(is_closer, closer_duration, current_time_, closer_node_time_)) {
    start_handover(*successor, "that node is closer to the others");
  }
}

void GroupMember::start_handover(NodeId successor, std::string_view reason) {
  successor_ = successor;
  handover_deadline_ = current_time_ + options_.election_timeout;
  effects_.notices.push_back(
      fmt::format("handing the sequencer's role to {}: {}", get_node_name(successor), reason));
}

WallTime GroupMember::estimate_cluster_time() const {
  std::vector<WallTime> times;
  std::size_t weighted_count = 0;
  for (const ViewNode& node : log_.get_latest_view().nodes) {
    if (node.descriptor.weight == 0) {
      continue;
    }
    ++weighted_count;
    if (observe_node(node.id)) {
      times.push_back(node.id == identity_.node
                          ? wall_time_
                          : peers_.at(node.id).estimate_wall_time(current_time_));
    }
  }
  if (2 * times.size() <= weighted_count) {
    return {};
  }
  std::ranges::sort(times);
  return times[(times.size() - 1) / 2];
}

SequenceNumber GroupMember::get_quorum_applied_sequence_number() const {
  return find_quorum_sequence_number([&](const ViewNode& node) {
    const std::optional<Observation> observation = observe_node(node.id);
    return observation ? observation->status->service.applied_sequence_number : SequenceNumber{};
  });
}

}  // namespace quorate

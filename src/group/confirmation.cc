#include "group/confirmation.h"

#include <algorithm>
#include <utility>

namespace quorate {
namespace {

constexpr Duration quorum_wait_report_interval = std::chrono::minutes(1);

}  // namespace

void Confirmation::confirm_process(std::string_view reason) {
  if (!std::exchange(is_confirmed_, true)) {
    context_.add_notice("this node is confirmed: {}", reason);
  }
}

void Confirmation::update_confirmation() {
  const View& view = context_.disk.get_log().get_stable_view();
  if (!is_confirmed_ && view.has_member(context_.identity.node, context_.identity.boot) &&
      context_.disk.get_synced_state().last_sequence_number >= view.sequence_number) {
    confirm_process("a stable view admits it");
  }
  missing_view_ = find_missing_view();
}

std::optional<LogPosition> Confirmation::find_missing_view() const {
  const View& latest_view = context_.get_latest_view();
  if (!latest_view.is_sole_voter(context_.identity.node)) {
    return std::nullopt;
  }
  const SequenceNumber last_sequence_number = context_.get_last_position().sequence_number;
  std::optional<LogPosition> missing_view;
  for (const auto& [node, view] : committed_views_) {
    if (view.cluster_id == latest_view.cluster_id &&
        (view.sequence_number > last_sequence_number ||
         find_divergence({latest_view.epoch_history, last_sequence_number},
                         {{view.epoch_opening}, view.sequence_number}))) {
      const LogPosition position{view.epoch_opening.position.epoch, view.sequence_number};
      missing_view = std::max(missing_view.value_or(position), position);
    }
  }
  return missing_view;
}

void Confirmation::report_missing_view() {
  if (!missing_view_ || context_.current_time < next_missing_view_report_time_) {
    return;
  }
  next_missing_view_report_time_ = context_.current_time + quorum_wait_report_interval;
  context_.effects.errors.push_back(fmt::format(
      "the data directory was rolled back: another node holds the committed view at "
      "position={}, which this node lacks. It serves no client until it has caught up. Put "
      "back the current configuration file",
      *missing_view_));
}

void Confirmation::update_quorum_wait(bool has_quorum,
                                      SequenceNumber cluster_stable_sequence_number) {
  std::optional<QuorumWait> wait;
  if (!has_quorum) {
    wait = find_quorum_wait([](const MemberStatus&) { return true; });
  }
  // A node that cannot acknowledge yet is as good as absent.
  if (!has_quorum && !wait) {
    wait = find_quorum_wait([&](const MemberStatus& status) {
      return !status.is_disk_stalled &&
             status.last_position.sequence_number >= cluster_stable_sequence_number;
    });
  }
  // Neither an absent node nor the operator's confirmation would end that wait.
  if (lacks_committed_view()) {
    wait.reset();
  }
  if (wait != quorum_wait_) {
    quorum_wait_ = std::move(wait);
    next_report_time_ = context_.current_time + context_.options.startup_timeout;
  } else if (quorum_wait_ && context_.current_time >= next_report_time_) {
    next_report_time_ = context_.current_time + quorum_wait_report_interval;
    context_.effects.errors.push_back(quorum_wait_->format_message());
  }
}

std::optional<QuorumWait> Confirmation::find_quorum_wait(
    NodeTable::StatusPredicate can_vote) const {
  const NodeTable& nodes = context_.nodes;
  const Quorum quorum = nodes.collect_votes(context_.get_latest_view(), can_vote,
                                            [](const MemberStatus&) { return true; });
  if (!quorum.has_majority() || quorum.is_complete()) {
    return std::nullopt;
  }
  QuorumWait wait;
  std::vector<NodeId> absent_nodes = quorum.list_absent_nodes();
  for (const NodeId voter : quorum.list_blocking_voters()) {
    wait.unconfirmed_node_names.push_back(nodes.get_node_name(voter));
    if (!context_.get_latest_view().is_sole_voter(voter)) {
      continue;
    }
    for (const NodeId node : nodes.observe_node(voter).value().status->file_nodes) {
      if (!nodes.observe_node(node) && std::ranges::count(absent_nodes, node) == 0) {
        absent_nodes.push_back(node);
      }
    }
  }
  for (const NodeId node : absent_nodes) {
    wait.absent_node_names.push_back(nodes.get_node_name(node));
  }
  return wait;
}

}  // namespace quorate

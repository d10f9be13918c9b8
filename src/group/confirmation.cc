#include "group/confirmation.h"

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

#include "replication/node_state_tracker.h"

#include <spdlog/spdlog.h>

namespace quorate {
namespace {

// A node becomes synced at a fraction of the lag at which it leaves, so that it does not oscillate.
constexpr std::uint64_t sync_lag_divisor = 8;

}  // namespace

NodeStateTracker::NodeStateTracker(Dependencies dependencies,
                                   absl::AnyInvocable<void(NodeState)> handle_state_change)
    : parts_(dependencies), handle_state_change_(std::move(handle_state_change)) {
  state_ = compute_state();
  parts_.status_publisher.publish_status(state_);
}

NodeState NodeStateTracker::compute_state() {
  const GroupMember& group = parts_.context.group;
  const GroupIdentity& identity = group.get_identity();
  const View& view = parts_.applier.get_view();
  const bool is_member = view.has_member(identity.node, identity.boot);
  was_member_ |= is_member;
  if (!group.is_primary() || (was_member_ && view.find_node(identity.node) == nullptr)) {
    sync_target_.reset();
    return group.get_log().get_latest_view().nodes.empty() && !group.has_live_sequencer()
               ? NodeState::uninitialized
               : NodeState::non_primary;
  }
  sync_target_ = sync_target_.value_or(group.get_cluster_stable_sequence_number());
  const std::uint64_t max_lag_entry_count = parts_.context.options.max_apply_lag_entry_count /
                                            (state_ == NodeState::synced ? 1 : sync_lag_divisor);
  const bool is_synced = is_member && parts_.applier.get_sequence_number() >= *sync_target_ &&
                         parts_.applier.get_lag_entry_count() <= max_lag_entry_count &&
                         !parts_.applier.is_stalled() && !parts_.joiner.is_receiving_snapshot() &&
                         !is_draining_;
  return is_synced ? NodeState::synced : NodeState::catching_up;
}

void NodeStateTracker::update_state() {
  const NodeState state = compute_state();
  set_state(state);
  const ReplicaOptions& options = parts_.context.options;
  if (state != NodeState::synced && !parts_.origin.is_idle()) {
    // A node that is only briefly behind still learns its outcomes.
    if (state != NodeState::catching_up) {
      parts_.origin.abandon_submissions(OutcomeKind::not_primary);
    } else if (parts_.context.current_time - state_change_time_ >
               options.group.quorum_loss_timeout) {
      parts_.origin.abandon_submissions(OutcomeKind::not_synced);
    }
  }
  parts_.context.group.set_service_status(
      {.applied_sequence_number = parts_.applier.get_sequence_number(),
       .is_synced = state == NodeState::synced,
       .is_lagging =
           parts_.applier.is_stalled() ||
           (state != NodeState::synced && parts_.applier.get_lag_entry_count() >
                                              options.max_apply_lag_entry_count / sync_lag_divisor),
       .is_leaving = is_leaving_});
  if (parts_.status_publisher.is_outdated()) {
    parts_.status_publisher.publish_status(state);
  }
}

void NodeStateTracker::stop_serving() {
  set_state(NodeState::non_primary);
  can_serve_stale_reads_ = false;
}

void NodeStateTracker::set_state(NodeState state) {
  const NodeState previous_state = state_;
  if (state == previous_state) {
    return;
  }
  can_serve_stale_reads_ = previous_state == NodeState::synced && state == NodeState::non_primary;
  state_ = state;
  state_change_time_ = parts_.context.current_time;
  spdlog::info("state changed: state={} previous_state={} applied_sequence_number={} lag={}",
               get_state_name(state), get_state_name(previous_state),
               parts_.applier.get_sequence_number(), parts_.applier.get_lag_entry_count());
  parts_.transfer_progress.set_synced(state == NodeState::synced);
  parts_.status_publisher.publish_status(state);
  if (handle_state_change_) {
    handle_state_change_(state);
  }
}

}  // namespace quorate

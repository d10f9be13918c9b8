// Whether the node serves clients, and what it reports.

#include <spdlog/spdlog.h>

#include "log/log.h"
#include "replication/replica_implementation.h"

namespace quorate {
namespace {

// A node becomes synced at a fraction of the lag at which it leaves, so that it does not oscillate.
constexpr std::uint64_t sync_lag_divisor = 8;
constexpr int ticks_per_status = 4;

}  // namespace

NodeState Replica::Implementation::compute_state() {
  const GroupMember& group = context_.group;
  const GroupIdentity& identity = group.get_identity();
  const View& view = applier_.get_view();
  const bool is_member = view.has_member(identity.node, identity.boot);
  was_member_ |= is_member;
  if (!group.is_primary() || (was_member_ && view.find_node(identity.node) == nullptr)) {
    sync_target_.reset();
    return group.get_log().get_latest_view().nodes.empty() && !group.has_live_sequencer()
               ? NodeState::uninitialized
               : NodeState::non_primary;
  }
  sync_target_ = sync_target_.value_or(group.get_cluster_stable_sequence_number());
  const std::uint64_t max_lag_entry_count = context_.options.max_apply_lag_entry_count /
                                            (state_ == NodeState::synced ? 1 : sync_lag_divisor);
  const bool is_synced = is_member && applier_.get_sequence_number() >= *sync_target_ &&
                         applier_.get_lag_entry_count() <= max_lag_entry_count &&
                         !applier_.is_stalled() && !joiner_.is_receiving_snapshot() &&
                         !is_draining_;
  return is_synced ? NodeState::synced : NodeState::catching_up;
}

void Replica::Implementation::update_state() {
  const NodeState state = compute_state();
  set_state(state);
  const ReplicaOptions& options = context_.options;
  if (state != NodeState::synced && !origin_.is_idle()) {
    // A node that is only briefly behind still learns its outcomes.
    if (state != NodeState::catching_up) {
      origin_.abandon_submissions(OutcomeKind::not_primary);
    } else if (context_.current_time - state_change_time_ > options.group.quorum_loss_timeout) {
      origin_.abandon_submissions(OutcomeKind::not_synced);
    }
  }
  context_.group.set_service_status(
      {.applied_sequence_number = applier_.get_sequence_number(),
       .is_synced = state == NodeState::synced,
       .is_lagging =
           applier_.is_stalled() ||
           (state != NodeState::synced &&
            applier_.get_lag_entry_count() > options.max_apply_lag_entry_count / sync_lag_divisor),
       .is_leaving = is_leaving_});
  if (context_.current_time >= next_status_time_) {
    publish_status();
  }
}

void Replica::Implementation::set_state(NodeState state) {
  const NodeState previous_state = state_;
  if (state == previous_state) {
    return;
  }
  can_serve_stale_reads_ = previous_state == NodeState::synced && state == NodeState::non_primary;
  state_ = state;
  state_change_time_ = context_.current_time;
  spdlog::info("state changed: state={} previous_state={} applied_sequence_number={} lag={}",
               get_state_name(state), get_state_name(previous_state),
               applier_.get_sequence_number(), applier_.get_lag_entry_count());
  transfer_progress_.set_synced(state == NodeState::synced);
  publish_status();
  if (hooks_.handle_state_change) {
    hooks_.handle_state_change(state);
  }
}

void Replica::Implementation::publish_status() {
  next_status_time_ = context_.current_time + ticks_per_status * context_.options.tick_interval;
  const GroupMember& group = context_.group;
  const LogIndex& log = group.get_log();
  ReplicaStatus status{
      .state = state_,
      .boot = group.get_identity().boot,
      .incarnation = group.get_incarnation(),
      .is_sequencer = group.get_role() == Role::sequencer,
      .promised_epoch = group.get_promised_epoch(),
      .view = log.get_latest_view(),
      .first_retained_sequence_number = log.get_base_position().sequence_number + 1,
      .last_position = log.get_last_position(),
      .durable_sequence_number = group.get_durable_sequence_number(),
      .stable_sequence_number = group.get_stable_sequence_number(),
      .applied_sequence_number = applier_.get_sequence_number(),
      .log_byte_count = context_.environment.log.get_size(),
      .is_disk_stalled = group.is_disk_stalled(),
      .last_transfer = transfer_progress_.get_status(),
      .counters = context_.counters};
  for (const auto& [node, peer] : group.get_peers()) {
    const MemberStatus& peer_status = peer.get_status();
    status.peers.push_back(
        {.name = peer_addresses_.at(node).name,
         .is_reachable = peer.is_reachable(),
         .state = peer_status.service.is_synced ? NodeState::synced
                  : peer_status.has_sequencer   ? NodeState::catching_up
                  : peer_status.cluster_id      ? NodeState::non_primary
                                                : NodeState::uninitialized,
         .round_trip_time = peer.get_round_trip_time(),
         .durable_sequence_number = peer_status.durable_sequence_number,
         .applied_sequence_number = peer_status.service.applied_sequence_number});
  }
  const std::scoped_lock lock(status_mutex_);
  std::swap(status_, status);
}

}  // namespace quorate

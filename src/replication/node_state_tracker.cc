#include "replication/node_state_tracker.h"

#include <spdlog/spdlog.h>

#include "common/assert.h"

namespace quorate {
namespace {

// A node becomes synced at a fraction of the lag at which it leaves, so that it does not oscillate.
constexpr Duration::rep sync_lag_divisor = 8;

}  // namespace

NodeStateTracker::NodeStateTracker(Dependencies dependencies,
                                   absl::AnyInvocable<void(NodeState)> handle_state_change,
                                   absl::AnyInvocable<void()> abandon_waits)
    : parts_(dependencies),
      handle_state_change_(std::move(handle_state_change)),
      abandon_waits_(std::move(abandon_waits)) {
  state_ = compute_state();
  parts_.status_publisher.publish_status(state_);
}

// A paused process, or a protocol thread without a processor, cannot change state_ in time.
NodeState NodeStateTracker::get_state() const {
  const NodeState state = state_;
  return state == NodeState::synced && parts_.clock.get_monotonic_time() > synced_deadline_.load()
             ? NodeState::non_primary
             : state;
}

bool NodeStateTracker::is_lagging() const {
  return parts_.applier.get_lag() >
         parts_.options.max_lag / (state_ == NodeState::synced ? 1 : sync_lag_divisor);
}

NodeState NodeStateTracker::compute_state() {
  const GroupMember& group = parts_.group;
  const GroupIdentity& identity = group.get_identity();
  const View& view = parts_.applier.get_view();
  const bool is_member = view.has_member(identity.node, identity.boot);
  was_member_ |= is_member;
  const bool is_removed = was_member_ && view.find_node(identity.node) == nullptr;
  if (is_removed) {
    has_served_prefix_ = false;
  }
  if (!group.is_primary() || is_removed) {
    return group.get_log().get_latest_view().nodes.empty() && !group.has_live_sequencer()
               ? NodeState::uninitialized
               : NodeState::non_primary;
  }
  // A node that is cut off while it lacks entries has nothing to catch up from.
  if (state_ != NodeState::catching_up && !group.has_quorum() && is_lagging()) {
    return NodeState::non_primary;
  }
  // Only a sequencer of an earlier release can keep the cluster below that version.
  const bool is_supported = view.cluster_version >= min_member_cluster_version;
  const bool is_synced = is_member && is_supported && !is_lagging() &&
                         !parts_.joiner.is_receiving_snapshot() &&
                         !parts_.applier.get_replacement().get_checkpoint_floor() && !is_draining_;
  return is_synced ? NodeState::synced : NodeState::catching_up;
}

void NodeStateTracker::update_state() {
  const NodeState state = compute_state();
  QUORATE_ASSERT(state != NodeState::synced || parts_.applier.get_sequence_number() <=
                                                   parts_.group.get_stable_sequence_number(),
                 "a synced node has applied_sequence_number={} beyond stable_sequence_number={}",
                 parts_.applier.get_sequence_number(), parts_.group.get_stable_sequence_number());
  const ReplicaOptions& options = parts_.options;
  const MonotonicTime synced_deadline =
      parts_.lag_meter.find_up_to_date_time(parts_.applier.get_sequence_number()) + options.max_lag;
  // Every transaction reads this cache line.
  if (synced_deadline != synced_deadline_.load()) {
    synced_deadline_ = synced_deadline;
  }
  set_state(state);
  // A node that is only briefly behind still learns its outcomes.
  const bool is_lag_prolonged =
      state == NodeState::catching_up &&
      parts_.thread.current_time - state_change_time_ > options.group.quorum_loss_timeout;
  if (state != NodeState::synced && !parts_.origin.is_idle()) {
    if (state != NodeState::catching_up) {
      parts_.origin.abandon_submissions(OutcomeKind::not_primary);
    } else if (is_lag_prolonged) {
      parts_.origin.abandon_submissions(OutcomeKind::not_synced);
    }
  }
  if (!std::exchange(has_abandoned_waits_, is_lag_prolonged) && is_lag_prolonged &&
      abandon_waits_) {
    abandon_waits_();
  }
  const StorageState& applied = parts_.applier.get_state();
  parts_.group.record_applied_clock(
      {.time = applied.get_expiry_clock(), .lag = applied.expiry_lag, .is_member = was_member_});
  parts_.group.set_service_status(
      {.applied_sequence_number = parts_.applier.get_sequence_number(),
       .is_synced = state == NodeState::synced,
       .is_lagging = is_lagging(),
       .is_leaving = is_leaving_,
       .load = parts_.load,
       .is_storage_damaged = parts_.applier.get_replacement().is_damaged(),
       .is_replacing_storage = parts_.applier.get_replacement().is_in_progress(),
       .is_degraded = is_degraded_});
  if (parts_.status_publisher.is_outdated()) {
    parts_.status_publisher.publish_status(state);
  }
}

// While this node has a quorum, the peer's configuration may be the outdated one.
void NodeStateTracker::handle_removal_notice() {
  if (state_ == NodeState::non_primary && has_served_prefix_.exchange(false)) {
    spdlog::warn("refusing stale reads: a peer has removed this node from its configuration");
  }
}

void NodeStateTracker::stop_serving() {
  set_state(NodeState::non_primary);
  has_served_prefix_ = false;
}

void NodeStateTracker::set_state(NodeState state) {
  const NodeState previous_state = state_;
  if (state == previous_state) {
    return;
  }
  has_served_prefix_ =
      state == NodeState::synced || (has_served_prefix_ && state == NodeState::non_primary);
  state_ = state;
  state_change_time_ = parts_.thread.current_time;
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

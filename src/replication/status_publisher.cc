#include "replication/status_publisher.h"

namespace quorate {
namespace {

constexpr int ticks_per_status = 4;
// A load commits a few of its own, for sequences and statistics.
constexpr std::uint64_t min_small_commits_per_second = 10;

}  // namespace

void StatusPublisher::publish_status(NodeState state) {
  next_status_time_ = parts_.thread.current_time + ticks_per_status * parts_.options.tick_interval;
  // Writes that wait for admission when the node leaves `synced` must go on to be refused.
  if (handle_cluster_load_ && (state == NodeState::synced || status_.state == NodeState::synced)) {
    handle_cluster_load_(state == NodeState::synced ? collect_cluster_load() : ClusterLoad());
  }
  const GroupMember& group = parts_.group;
  const LogIndex& log = group.get_log();
  const auto [earliest_time, latest_time] = group.estimate_cluster_time();
  if (state == NodeState::synced && earliest_time != WallTime()) {
    expiry_lag_.record_lag(applier_.get_state(), group, earliest_time, parts_.thread.current_time);
  }
  parts_.group.set_stopped_clock_offset(expiry_lag_.get_stopped_clock_offset());
  const bool has_time = latest_time != WallTime();
  const Duration monotonic_time = parts_.thread.current_time.time_since_epoch();
  if (earliest_time != WallTime()) {
    earliest_time_offset_ = earliest_time.time_since_epoch() - monotonic_time;
  }
  if (has_time) {
    lifetime_start_offset_ =
        std::max(latest_time.time_since_epoch() - monotonic_time,
                 expiry_lag_.get_stopped_clock_offset().value_or(Duration::min()));
  }
  ReplicaStatus status{
      .state = state,
      .boot = group.get_identity().boot,
      .incarnation = group.get_incarnation(),
      .is_sequencer = group.get_role() == Role::sequencer,
      .is_confirmed = group.is_confirmed(),
      .quorum_wait = group.get_quorum_wait(),
      .promised_epoch = group.get_promised_epoch(),
      .view = log.get_latest_view(),
      .first_retained_sequence_number = log.get_base_position().sequence_number + 1,
      .last_position = log.get_last_position(),
      .durable_sequence_number = group.get_durable_sequence_number(),
      .stable_sequence_number = group.get_stable_sequence_number(),
      .applied_sequence_number = applier_.get_sequence_number(),
      .lag = applier_.get_lag(),
      .timestamp_lead =
          has_time ? std::max(log.get_timestamp() - latest_time, Duration(0)) : Duration(0),
      .expiry_lag = expiry_lag_.get_lag(),
      .load = parts_.load,
      .log_byte_count = parts_.log.get_size(),
      .is_disk_stalled = group.is_disk_stalled(),
      .last_transfer = transfer_progress_.get_status(),
      .tree = tree_status_,
      .counters = parts_.counters};
  for (const auto& [node, peer] : group.get_peers()) {
    const MemberStatus& peer_status = peer.get_status();
    status.peers.push_back(
        {.name = group.get_node_name(node),
         .is_reachable = peer.is_reachable(),
         .state = peer_status.service.is_synced ? NodeState::synced
                  : peer_status.has_sequencer   ? NodeState::catching_up
                  : peer_status.cluster_id      ? NodeState::non_primary
                                                : NodeState::uninitialized,
         .round_trip_time = peer.get_round_trip_time(),
         .durable_sequence_number = peer_status.durable_sequence_number,
         .applied_sequence_number = peer_status.service.applied_sequence_number});
  }
  const std::scoped_lock lock(mutex_);
  std::swap(status_, status);
}

ClusterLoad StatusPublisher::collect_cluster_load() {
  const GroupMember& group = parts_.group;
  std::map<NodeId, MemberLoad> members;
  members[group.get_identity().node] = {
      .load = parts_.load, .lag = applier_.get_lag(), .is_synced = true};
  for (const auto& [node, peer] : group.get_peers()) {
    if (const MemberStatus& status = peer.get_status(); peer.is_reachable()) {
      members[node] = {.load = status.service.load,
                       .lag = parts_.lag_meter.compute_lag(status.service.applied_sequence_number,
                                                           parts_.thread.current_time),
                       .is_synced = status.service.is_synced,
                       .is_disk_stalled = status.is_disk_stalled};
    }
  }
  ClusterLoad load =
      compute_cluster_load(group.get_log().get_latest_view(), members, parts_.options.max_lag);
  load.view_id = group.get_log().get_stable_view().view_id;
  for (const auto& [node, peer] : group.get_peers()) {
    load.round_trip_sum += peer.is_reachable() ? group.estimate_round_trip(node) : Duration::zero();
  }
  const std::uint64_t commit_count = parts_.counters.applied_small_commit_count;
  if (const bool has_enough =
          commit_count - period_start_commit_count_ >= min_small_commits_per_second;
      has_enough || parts_.thread.current_time - period_start_time_ >= std::chrono::seconds(1)) {
    has_small_commits_ = has_enough;
    period_start_time_ = parts_.thread.current_time;
    period_start_commit_count_ = commit_count;
  }
  load.has_small_commits = has_small_commits_;
  return load;
}

ReplicaStatus StatusPublisher::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

}  // namespace quorate

#include "group/group_member.h"

#include <utility>

#include "common/assert.h"

namespace quorate {
namespace {

// A node of another cluster or of an outdated release is reported once per this many of its
// heartbeats.
constexpr std::uint64_t heartbeats_per_cluster_mismatch_notice = 1024;

}  // namespace

GroupMember::GroupMember(GroupIdentity identity, GroupOptions options, DurableState state,
                         LogIndex log, SequenceNumber stable_sequence_number,
                         MonotonicTime current_time)
    : context_{.identity = identity,
               .options = options,
               .start_time = current_time,
               .disk = DiskQueue(std::move(state), std::move(log))},
      log_(context_, stable_sequence_number),
      recovered_record_{.incarnation = get_incarnation(),
                        .boot = identity.boot,
                        .promised_epoch = get_promised_epoch(),
                        .held_sequence_number = get_durable_sequence_number()} {}

void GroupMember::add_peer(const std::string& node_name) {
  const NodeId node = make_node_id(node_name);
  const std::map<NodeId, PeerRecord>& records = context_.disk.get_state().peer_records;
  const auto record = records.find(node);
  context_.nodes.add_node(node, node_name, record != records.end() ? record->second : PeerRecord{});
}

void GroupMember::set_file_nodes(const std::vector<NodeDescriptor>& nodes) {
  election_.set_file_nodes(nodes);
  membership_.set_file_nodes(nodes);
  file_nodes_.clear();
  for (const NodeDescriptor& node : nodes) {
    file_nodes_.push_back(make_node_id(node.name));
  }
}

void GroupMember::confirm_process(std::string_view reason) {
  confirmation_.confirm_process(reason);
  update_own_status();
  log_.update_stability();
}

std::optional<DurableProgress> GroupMember::get_confirmed_progress() const {
  if (!is_confirmed() || !context_.disk.is_incarnation_synced()) {
    return std::nullopt;
  }
  const SyncedState& synced = context_.disk.get_synced_state();
  const SequenceNumber stable =
      std::max(std::min(get_stable_sequence_number(), synced.last_sequence_number),
               get_log().get_base_position().sequence_number);
  return DurableProgress{.cluster_id = context_.get_latest_view().cluster_id,
                         .incarnation = synced.incarnation,
                         .promised_epoch = synced.promised_epoch,
                         .last_position = {get_log().get_epoch_at(synced.last_sequence_number),
                                           synced.last_sequence_number},
                         .stable_position = {get_log().get_epoch_at(stable), stable}};
}

void GroupMember::advance_clock(MonotonicTime current_time, WallTime wall_time) {
  context_.current_time = current_time;
  context_.wall_time = wall_time;
  failure_detector_.detect_own_pause();
}

void GroupMember::handle_tick() {
  failure_detector_.record_tick();
  failure_detector_.update_reachability();
  context_.nodes.record_reference_time(context_.get_latest_view(), get_clock_reading());
  expiry_limit_.discard_headroom(estimate_cluster_time().earliest, context_.current_time);
  DiskQueue& disk = context_.disk;
  if (context_.current_time >= next_record_time_) {
    next_record_time_ = context_.current_time + context_.options.peer_record_interval;
    // Only a write reveals a stalled disk, and a sequencer without a quorum orders nothing.
    if (role_ == Role::sequencer) {
      disk.request_write_if_idle_since(context_.current_time - context_.options.stall_timeout);
    }
    for (const auto& [node, peer] : get_peers()) {
      disk.store_peer_record(node, peer.get_record());
    }
  }
  if (get_log().get_stable_view().has_voter(context_.identity.node, get_incarnation())) {
    disk.clear_restored_flag();
  }
  evaluate_role();
  confirmation_.update_quorum_wait(has_quorum(), get_cluster_stable_sequence_number());
  if (!has_live_sequencer()) {
    confirmation_.report_missing_view();
  }
}

void GroupMember::handle_message(NodeId sender, BootId sender_boot, const GroupMessage& message) {
  const auto peer = context_.nodes.get_peers().find(sender);
  if (peer == get_peers().end()) {
    return;
  }
  if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) {
    handle_heartbeat(sender, sender_boot, *heartbeat);
  } else if (sender_boot != peer->second.get_boot()) {
    return;
  } else if (const auto* acknowledgement = std::get_if<Acknowledgement>(&message)) {
    peer->second.handle_acknowledgement(*acknowledgement);
    peer->second.record_acknowledgement_use(acknowledgement->position.sequence_number <=
                                            get_stable_sequence_number());
    log_.update_stability();
    confirmation_.update_confirmation();
  } else if (sender != sequencer_ || !is_election_requested()) {
    // A log that grew during an election would outrank the candidate's.
    log_.handle_live_batch(std::get<LiveBatch>(message));
  }
}

void GroupMember::handle_committed_view(NodeId sender, const CommittedView& view) {
  confirmation_.record_committed_view(sender, view);
  update_own_status();
}

void GroupMember::confirm_log_write() {
  const Epoch previous_epoch = context_.disk.get_synced_state().promised_epoch;
  log_.handle_confirmed_write(context_.disk.confirm_write(context_.current_time));
  confirmation_.update_confirmation();
  if (context_.disk.get_synced_state().promised_epoch != previous_epoch) {
    evaluate_role();
  }
}

void GroupMember::set_network_delays(NodeDelays delays) {
  delays.sync_duration = context_.disk.measure_sync_duration();
  handover_.set_measured_delays(std::move(delays));
}

// A new sequencer admits nothing while the peers appear to lag by the duration of its election.
void GroupMember::set_service_status(const ServiceStatus& status) {
  const SequenceNumber view_sequence_number = get_log().get_stable_view().sequence_number;
  if (service_status_.applied_sequence_number < view_sequence_number &&
      status.applied_sequence_number >= view_sequence_number) {
    context_.request_heartbeat();
  }
  service_status_ = status;
}

GroupEffects GroupMember::take_effects() {
  if (!expiry_wait_.delay_write(
          context_.disk.get_queued_batches(), context_.wall_time, context_.current_time,
          [this] { return estimate_peer_times(get_peers(), sequencer_, context_.current_time); })) {
    context_.effects.log_write = context_.disk.start_write(is_verified(), context_.current_time);
  }
  send_heartbeats();
  return std::exchange(context_.effects, {});
}

void GroupMember::handle_fetched_batch(Epoch epoch, const Batch& batch) {
  if (role_ == Role::follower) {
    log_.handle_fetched_batch(epoch, batch);
  }
}

void GroupMember::handle_installed_snapshot(LogPosition position, View view) {
  if (position.sequence_number <= get_stable_sequence_number()) {
    return;
  }
  if (!get_log().contains(position)) {
    resign_role("it installed a snapshot");
    if (position.epoch > get_promised_epoch()) {
      promise_epoch(position.epoch, BootId{});
    }
    log_.reset_to_snapshot(position, std::move(view));
  }
  log_.advance_stable_sequence_number(position.sequence_number);
}

bool GroupMember::is_fetch_needed() const {
  return role_ == Role::follower && has_live_sequencer() && !is_election_requested() &&
         log_.is_fetch_needed(get_peers().at(sequencer_).get_status());
}

absl::Status GroupMember::initialize_cluster(const View& seed_view) {
  update_own_status();
  if (context_.get_last_position().sequence_number || has_live_sequencer()) {
    return absl::AlreadyExistsError("the node already has data");
  }
  absl::Status status = election_.set_seed_view(seed_view);
  if (status.ok()) {
    evaluate_role();
  }
  return status;
}

void GroupMember::order_batch(std::uint32_t entry_count, WallTime timestamp,
                              std::string_view payload, Duration expiry_lag) {
  append_and_broadcast(
      Batch({.epoch = get_promised_epoch(),
             .first_sequence_number = context_.get_last_position().sequence_number + 1,
             .entry_count = entry_count,
             .timestamp = timestamp,
             .expiry_lag = expiry_lag},
            payload));
}

void GroupMember::order_view_change(bool keeps_unreachable_members) {
  if (!std::exchange(is_view_check_due_, false)) {
    return;
  }
  update_own_status();
  if (const std::optional<Batch> view_entry =
          membership_.take_view_change(keeps_unreachable_members)) {
    append_and_broadcast(*view_entry);
  }
}

absl::Status GroupMember::propose_configuration(const std::vector<NodeDescriptor>& nodes,
                                                std::string mutations) {
  update_own_status();
  if (!can_order() || !has_quorum()) {
    return absl::UnavailableError("this node is not the sequencer of a primary component");
  }
  const absl::StatusOr<View> proposed = membership_.validate_proposal(nodes);
  if (!proposed.ok()) {
    return proposed.status();
  }
  if (!proposed->has_weight(context_.identity.node)) {
    const std::optional<NodeId> successor = find_successor();
    if (!successor) {
      return absl::FailedPreconditionError("no synced node can take over from the sequencer");
    }
    handover_.start_handover(*successor, "it is being removed");
    return absl::UnavailableError("the sequencer is handing its role over before it is removed");
  }
  membership_.accept_proposal(nodes, std::move(mutations));
  is_view_check_due_ = true;
  return absl::OkStatus();
}

absl::Status GroupMember::move_sequencer(NodeId node) {
  if (!can_order() || handover_.get_successor()) {
    return absl::UnavailableError("the node is not the sequencer, or is handing the role over");
  }
  return handover_.choose_sequencer(node)
             ? absl::OkStatus()
             : absl::FailedPreconditionError(
                   "only a synced voter with weight can be the sequencer");
}

std::optional<WallTime> GroupMember::find_expiry_limit(NodeId node) const {
  if (node == context_.identity.node) {
    return expiry_limit_.compute_limit(context_.current_time);
  }
  const auto peer = get_peers().find(node);
  return peer != get_peers().end() && peer->second.is_reachable() &&
                 peer->second.has_answered_since(get_clock_reading().min_answered_time)
             ? std::optional(peer->second.get_expiry_limit())
             : std::nullopt;
}

ClusterTime GroupMember::estimate_cluster_time() const {
  return context_.nodes.estimate_cluster_time(context_.get_latest_view(), get_clock_reading());
}

SequenceNumber GroupMember::get_quorum_applied_sequence_number() const {
  const auto get_applied_value = [&](const ViewNode& node) -> std::uint64_t {
    const auto observation = context_.nodes.observe_node(node.id);
    if (!observation) {
      return 0;
    }
    const MemberStatus& status = *observation->status;
    return status.service.is_replacing_storage && node.id != context_.identity.node
               ? status.durable_sequence_number.value
               : status.service.applied_sequence_number.value;
  };
  return {Quorum::from_values(context_.get_latest_view(), get_applied_value).find_highest_value()};
}

SequenceNumber GroupMember::compute_stable_upper_bound() const {
  const View& view = context_.get_latest_view();
  if (!has_live_sequencer() || view.nodes.empty()) {
    return get_cluster_stable_sequence_number();
  }
  const LogPosition last_ordered_position =
      role_ == Role::sequencer ? context_.get_last_position()
                               : get_peers().at(sequencer_).get_status().last_position;
  const auto get_upper_bound = [&](const ViewNode& node) {
    const auto observation = context_.nodes.observe_node(node.id);
    if (!observation || !node.is_voter || observation->status->incarnation != node.incarnation) {
      return last_ordered_position.sequence_number.value;
    }
    // After a promise or a restart, a node no longer reports what it has acknowledged.
    return std::max(observation->acknowledged_position.sequence_number,
                    observation->status->durable_sequence_number)
        .value;
  };
  return std::max(
      get_cluster_stable_sequence_number(),
      std::min(last_ordered_position.sequence_number,
               SequenceNumber{Quorum::from_values(view, get_upper_bound).find_highest_value()}));
}

bool GroupMember::has_live_sequencer() const {
  if (role_ != Role::follower || !sequencer_) {
    return role_ == Role::sequencer;
  }
  const Peer& peer = get_peers().at(sequencer_);
  return peer.is_reachable() && peer.get_status().role == Role::sequencer &&
         peer.get_status().promised_epoch == get_promised_epoch();
}

bool GroupMember::has_quorum() const {
  if (role_ == Role::sequencer) {
    return context_.nodes.get_own_status().has_quorum;
  }
  return has_live_sequencer() && get_peers().at(sequencer_).get_status().has_quorum;
}

void GroupMember::handle_heartbeat(NodeId sender, BootId sender_boot, const Heartbeat& heartbeat) {
  const ClusterId own_cluster_id = context_.get_latest_view().cluster_id;
  const MemberStatus& status = heartbeat.status;
  if (own_cluster_id && status.cluster_id && status.cluster_id != own_cluster_id) {
    if (heartbeat.counter % heartbeats_per_cluster_mismatch_notice == 1) {
      context_.add_notice("ignoring node {}: its cluster_id={} differs from cluster_id={}",
                          get_node_name(sender), status.cluster_id, own_cluster_id);
    }
    return;
  }
  // An unstable view may still be truncated, by a sequencer of the earlier release too.
  if (const ClusterVersion version = get_log().get_stable_view().cluster_version;
      status.supported_cluster_version < version) {
    if (heartbeat.counter % heartbeats_per_cluster_mismatch_notice == 1) {
      context_.add_notice("ignoring node {}: its release does not support cluster_version={}",
                          get_node_name(sender), fmt::underlying(version));
    }
    return;
  }
  detect_rollback(heartbeat.destination_record, sender);
  if (!heartbeat.epoch_history || detect_divergence(sender, heartbeat)) {
    return;
  }
  Peer& peer = context_.nodes.get_peers().at(sender);
  if (!peer.handle_heartbeat(sender_boot, heartbeat, context_.identity.boot,
                             context_.current_time)) {
    return;
  }
  const ViewNode* stable_node = get_log().get_stable_view().find_node(sender);
  peer.update_record(stable_node != nullptr ? stable_node->incarnation : Incarnation{});
  failure_detector_.update_reachability();
  if (peer.is_reachable()) {
    handle_peer_role(sender, peer);
  }
  if (sequencer_ && status.is_verified && status.promised_epoch == get_promised_epoch()) {
    log_.handle_verified_heartbeat(sender, heartbeat, sender == sequencer_);
  }
  log_.update_stability();
  evaluate_role();
}

void GroupMember::detect_rollback(const PeerRecord& own_record, NodeId sender) {
  const bool has_regressed =
      own_record.incarnation == get_incarnation() &&
      own_record.incarnation == recovered_record_.incarnation &&
      own_record.boot != context_.identity.boot &&
      (own_record.promised_epoch > recovered_record_.promised_epoch ||
       own_record.held_sequence_number > recovered_record_.held_sequence_number);
  if (!has_regressed) {
    return;
  }
  context_.add_notice(
      "the data directory was rolled back: node {} saw promised_epoch={} sequence_number={}, but "
      "it holds promised_epoch={} sequence_number={}; taking a new incarnation",
      get_node_name(sender), own_record.promised_epoch, own_record.held_sequence_number,
      recovered_record_.promised_epoch, recovered_record_.held_sequence_number);
  resign_role("its data directory was rolled back");
  context_.disk.replace_incarnation(generate_identifier<Incarnation>(context_.random));
  log_.discard_acknowledgement();
  confirmation_.confirm_process("its incarnation is new");
}

bool GroupMember::detect_divergence(NodeId sender, const Heartbeat& heartbeat) {
  std::optional<SequenceNumber> divergence =
      find_divergence({get_log().get_stable_view().epoch_history, get_stable_sequence_number()},
                      {*heartbeat.epoch_history, heartbeat.status.stable_sequence_number});
  if (!divergence) {
    divergence =
        find_duplicate_epoch(context_.get_latest_view().epoch_history, *heartbeat.epoch_history);
  }
  if (divergence) {
    log_.report_divergence(sender, *divergence);
  }
  return divergence.has_value();
}

EpochHistory GroupMember::select_epoch_history_for(const Peer& peer) const {
  const EpochHistory& history = get_log().get_stable_view().epoch_history;
  const MemberStatus& status = peer.get_status();
  const bool shares_log = peer.is_reachable() && is_verified() && status.is_verified &&
                          status.promised_epoch == get_promised_epoch();
  return shares_log && !history.empty() ? EpochHistory{history.back()} : history;
}

void GroupMember::handle_peer_role(NodeId sender, const Peer& peer) {
  const MemberStatus& status = peer.get_status();
  if (election_.should_promise(status)) {
    promise_epoch(status.promised_epoch, peer.get_boot());
  }
  if (status.role != Role::sequencer || status.promised_epoch < get_promised_epoch()) {
    return;
  }
  if (status.promised_epoch > get_promised_epoch()) {
    promise_epoch(status.promised_epoch, BootId{});
  }
  if (!sequencer_) {
    role_ = Role::follower;
    sequencer_ = sender;
    election_.discard_seed_view();
    context_.add_notice("following sequencer {} in epoch {} from position {}",
                        get_node_name(sender), get_promised_epoch(), context_.get_last_position());
  }
  election_.record_sequencer_status(status);
}

void GroupMember::update_own_status() {
  const DurableState& state = context_.disk.get_state();
  const SyncedState& synced = context_.disk.get_synced_state();
  const LogIndex& log = get_log();
  MemberStatus& own_status = context_.nodes.get_own_status();
  const MemberStatus previous = own_status;
  confirmation_.update_confirmation();
  own_status = {
      .cluster_id = log.get_latest_view().cluster_id,
      .incarnation = state.incarnation,
      .is_restored = state.is_restored,
      .role = role_,
      .promised_epoch = state.promised_epoch,
      .durable_promised_epoch = synced.promised_epoch,
      .promised_boot = synced.promised_boot,
      .has_sequencer = !is_election_needed(),
      .is_starting = election_.is_starting(),
      .is_verified = is_verified(),
      .base_position = log.get_base_position(),
      .last_position = log.get_last_position(),
      .durable_sequence_number = synced.last_sequence_number,
      .stable_sequence_number = get_stable_sequence_number(),
      .acknowledged_position = log_.get_acknowledged_position(),
      // Only from three nodes on can a quorum do without this one.
      .is_disk_stalled =
          is_disk_stalled() || (is_applier_stalled_ && log.get_latest_view().nodes.size() > 2),
      .distance = compute_distance(context_.nodes, election_.get_view()),
      .service = service_status_,
      .successor = handover_.get_successor(),
      .supported_cluster_version = latest_cluster_version,
      .is_confirmed = is_confirmed(),
      .file_nodes = is_confirmed() || confirmation_.lacks_committed_view() ? std::vector<NodeId>()
                                                                           : file_nodes_,
      .requests_election = handover_.is_election_requested(),
      .slow_sequencer_count = handover_.get_slow_sequencer_count(),
  };
  // A voter that is catching up acknowledges nothing new. Reported positions are exact only while
  // the stable one stands still.
  const bool is_stability_idle =
      context_.current_time - log_.get_stable_time() > context_.options.suspicion_timeout;
  const auto has_promised = [&](const MemberStatus& status) {
    return status.promised_epoch == state.promised_epoch;
  };
  const auto can_acknowledge = [&](const MemberStatus& status) {
    return has_promised(status) && !status.is_disk_stalled &&
           (!is_stability_idle ||
            status.last_position.sequence_number >= get_stable_sequence_number());
  };
  // Outdated reachability would make a minority serve clients.
  own_status.has_quorum =
      role_ == Role::sequencer && !failure_detector_.is_outdated() && !is_ordering_blocked_ &&
      log.contains({state.promised_epoch, get_stable_sequence_number()}) &&
      context_.nodes.collect_votes(log.get_latest_view(), can_acknowledge, has_promised)
          .is_complete();
  const auto get_urgent_fields = [](const MemberStatus& status) {
    return std::tie(status.role, status.promised_epoch, status.durable_promised_epoch,
                    status.has_sequencer, status.is_starting, status.is_verified, status.has_quorum,
                    status.successor, status.service.is_leaving, status.requests_election,
                    status.is_confirmed);
  };
  if (get_urgent_fields(previous) != get_urgent_fields(own_status)) {
    context_.request_heartbeat();
  }
}

MemberStatus GroupMember::make_status_for(const Peer& peer) const {
  MemberStatus status = context_.nodes.get_own_status();
  // A sole voter's exemption from the restart rule then serves only a peer that can repair its log.
  if (confirmation_.lacks_committed_view() &&
      !confirmation_.precedes_missing_view(peer.get_status().last_position)) {
    status.file_nodes = file_nodes_;
  }
  return status;
}

void GroupMember::send_heartbeats() {
  const MonotonicTime current_time = context_.current_time;
  // A new incarnation is announced only once a crash cannot bring the old one back.
  if (current_time < context_.next_heartbeat_time || !context_.disk.is_incarnation_synced()) {
    return;
  }
  failure_detector_.update_reachability();
  update_own_status();
  context_.next_heartbeat_time = current_time + context_.options.heartbeat_interval;
  ++heartbeat_counter_;
  for (const auto& [node, peer] : get_peers()) {
    context_.effects.messages.push_back(
        {{node},
         Heartbeat{.counter = heartbeat_counter_,
                   .send_time = current_time,
                   .wall_time = context_.wall_time,
                   .echo = peer.make_echo(current_time),
                   .status = make_status_for(peer),
                   .destination_record = peer.get_record(),
                   .epoch_end = log_.find_epoch_end_for(peer),
                   .stream_start = membership_.get_stream_start(node),
                   .epoch_history = select_epoch_history_for(peer),
                   .delays = node == sequencer_ ? context_.nodes.get_delays(context_.identity.node)
                                                : NodeDelays(),
                   .accepts_sparse_acknowledgements = peer.are_acknowledgements_redundant(),
                   .expiry_limit = expiry_limit_.compute_limit(current_time),
                   .continued_expiry_clock =
                       stopped_clock_offset_
                           ? WallTime(current_time.time_since_epoch() + *stopped_clock_offset_)
                           : WallTime()}});
  }
}

bool GroupMember::is_election_requested() const {
  const auto peer = get_peers().find(sequencer_);
  if (peer == get_peers().end() || !peer->second.get_status().requests_election) {
    return false;
  }
  const ViewNode* own_node = context_.get_latest_view().find_node(context_.identity.node);
  const ViewNode* sequencer = context_.get_latest_view().find_node(sequencer_);
  return context_.get_last_position() < peer->second.get_status().last_position ||
         (own_node != nullptr && sequencer != nullptr &&
          own_node->descriptor.site != sequencer->descriptor.site);
}

void GroupMember::evaluate_role() {
  QUORATE_ASSERT((role_ == Role::sequencer) == (sequencer_ == context_.identity.node) &&
                     (role_ != Role::candidate || !sequencer_) &&
                     (role_ != Role::sequencer || is_verified()),
                 "role={} contradicts sequencer={} or is_verified={}", fmt::underlying(role_),
                 sequencer_, is_verified());
  update_own_status();
  if (!sequencer_) {
    election_.extend_deadline_for_syncs();
  }
  switch (role_) {
    case Role::follower:
      evaluate_follower();
      break;
    case Role::candidate:
      evaluate_candidate();
      break;
    case Role::sequencer:
      evaluate_sequencer();
      break;
  }
  update_own_status();
  if (has_quorum() && !failure_detector_.is_outdated()) {
    context_.last_quorum_time = context_.current_time;
    election_.reset_backoff();
  }
}

void GroupMember::evaluate_follower() {
  if (!is_election_needed()) {
    election_.reset_eligibility();
    const MemberStatus& status = get_peers().at(sequencer_).get_status();
    if (status.successor == context_.identity.node &&
        status.last_position <= context_.get_last_position()) {
      start_candidacy(fmt::format("handover from {}", get_node_name(sequencer_)));
      handover_.accept_handover(status.slow_sequencer_count);
    }
  } else if (failure_detector_.is_outdated()) {
    // The heartbeats that queued up during the pause describe an election that has ended.
    election_.reset_eligibility();
  } else if (election_.should_start_candidacy(static_cast<bool>(sequencer_))) {
    start_candidacy(election_.get_view().is_seed() ? "cluster created"
                    : sequencer_ ? fmt::format("sequencer {} was lost", get_node_name(sequencer_))
                                 : "no sequencer");
  }
}

void GroupMember::evaluate_candidate() {
  if (std::optional<View> view = election_.count_promises()) {
    open_epoch(*std::move(view));
  } else if (election_.should_repeat_split_vote()) {
    start_candidacy(candidacy_reason_);
  } else if (election_.has_timed_out()) {
    resign_role("the election timed out");
  }
}

void GroupMember::evaluate_sequencer() {
  if (const std::optional<std::string_view> reason = handover_.find_resignation_reason()) {
    // The others may be electing a successor, whom a candidacy with a longer log would depose.
    if (handover_.get_successor() || election_.select_next_epoch() > get_promised_epoch() + 1) {
      election_.defer_candidacy();
    }
    resign_role(*reason);
  } else if (handover_.is_later_epoch_needed()) {
    start_candidacy("a node has promised a later epoch");
  } else {
    is_view_check_due_ = true;
    membership_.update_streams();
    handover_.update_handover();
  }
}

void GroupMember::promise_epoch(Epoch epoch, BootId candidate_boot) {
  resign_role(fmt::format("it promised epoch {}", epoch));
  sequencer_ = {};
  context_.disk.promise_epoch(epoch, candidate_boot);
  log_.handle_promise();
  election_.record_promise();
}

void GroupMember::start_candidacy(std::string reason) {
  promise_epoch(election_.select_next_epoch(), context_.identity.boot);
  role_ = Role::candidate;
  context_.add_notice("candidate for epoch {} at position {}: {}", get_promised_epoch(),
                      context_.get_last_position(), reason);
  candidacy_reason_ = std::move(reason);
}

void GroupMember::open_epoch(View view) {
  QUORATE_ASSERT(role_ == Role::candidate, "role={} cannot open epoch={}", fmt::underlying(role_),
                 get_promised_epoch());
  role_ = Role::sequencer;
  sequencer_ = context_.identity.node;
  election_.discard_seed_view();
  log_.handle_election_victory();
  update_own_status();
  membership_.update_streams();
  view.reason = fmt::format("epoch {} opened: {}", get_promised_epoch(), candidacy_reason_);
  append_and_broadcast(membership_.make_opening_entry(std::move(view)));
}

void GroupMember::resign_role(std::string_view reason) {
  if (role_ == Role::follower) {
    return;
  }
  context_.add_notice("no longer {} of epoch {}: {}",
                      role_ == Role::sequencer ? "sequencer" : "candidate", get_promised_epoch(),
                      reason);
  role_ = Role::follower;
  sequencer_ = {};
  election_.reset_eligibility();
  membership_.reset();
  handover_.reset();
}

void GroupMember::append_and_broadcast(const Batch& batch) {
  QUORATE_ASSERT(can_order(), "role={} cannot order in epoch={}", static_cast<int>(role_),
                 get_promised_epoch());
  log_.append_batch(batch);
  membership_.record_streamed_bytes(batch.get_bytes().size());
  context_.effects.messages.push_back(
      {membership_.list_stream_destinations(), LiveBatch{batch.get_bytes()}});
}

}  // namespace quorate

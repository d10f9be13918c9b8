// Heartbeats, failure detection and the disk.

#include "group/group_member.h"

#include <algorithm>

#include "common/assert.h"

namespace quorate {
namespace {

// What an unreachable node adds to a distance.
constexpr Duration unreachable_distance = std::chrono::seconds(1);
// A log write may take one more stall_timeout for every this many bytes.
constexpr std::size_t stall_byte_count = std::size_t{16} << 20U;

}  // namespace

GroupMember::GroupMember(GroupIdentity identity, GroupOptions options, DurableState state,
                         LogIndex log, SequenceNumber stable_sequence_number,
                         MonotonicTime current_time)
    : identity_(identity),
      options_(options),
      random_(identity.random_seed),
      start_time_(current_time),
      current_time_(current_time),
      last_tick_time_(current_time),
      state_(std::move(state)),
      log_(std::move(log)),
      recovered_record_{.incarnation = state_.incarnation,
                        .boot = identity.boot,
                        .promised_epoch = state_.promised_epoch,
                        .held_sequence_number = log_.get_last_position().sequence_number},
      durable_incarnation_(state_.incarnation),
      durable_promised_epoch_(state_.promised_epoch),
      durable_sequence_number_(log_.get_last_position().sequence_number),
      stable_sequence_number_(stable_sequence_number) {
  QUORATE_ASSERT(state_.promised_epoch >= log_.get_last_position().epoch,
                 "promised_epoch={} is before last_position={}", state_.promised_epoch,
                 log_.get_last_position());
}

void GroupMember::add_peer(const std::string& node_name) {
  const NodeId node = make_node_id(node_name);
  node_names_[node] = node_name;
  if (node != identity_.node) {
    peers_.try_emplace(node, state_.peer_records[node]);
  }
}

void GroupMember::advance_clock(MonotonicTime current_time, WallTime wall_time) {
  current_time_ = current_time;
  wall_time_ = wall_time;
  if (current_time - last_tick_time_ > options_.suspicion_timeout / 2) {
    last_tick_time_ = current_time;
    // Not extended by a second pause, so that a process that always stalls still suspects.
    if (current_time > suspicion_start_time_ + options_.suspicion_timeout) {
      suspicion_start_time_ = current_time + options_.suspicion_timeout / 2;
    }
  }
}

void GroupMember::handle_tick() {
  last_tick_time_ = current_time_;
  update_reachability();
  if (current_time_ >= next_record_time_) {
    next_record_time_ = current_time_ + options_.peer_record_interval;
    // Only a write reveals a stalled disk, and a sequencer without a quorum orders nothing.
    is_state_dirty_ |= role_ == Role::sequencer;
    for (const auto& [node, peer] : peers_) {
      is_state_dirty_ |=
          std::exchange(state_.peer_records[node], peer.get_record()) != peer.get_record();
    }
  }
  if (state_.is_restored && log_.get_stable_view().has_voter(identity_.node, state_.incarnation)) {
    state_.is_restored = false;
    is_state_dirty_ = true;
  }
  evaluate_role();
}

void GroupMember::handle_message(NodeId sender, BootId sender_boot, const GroupMessage& message) {
  const auto peer = peers_.find(sender);
  if (peer == peers_.end()) {
    return;
  }
  if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) {
    handle_heartbeat(sender, sender_boot, *heartbeat);
  } else if (sender_boot != peer->second.get_boot()) {
    return;
  } else if (const auto* acknowledgement = std::get_if<Acknowledgement>(&message)) {
    peer->second.handle_acknowledgement(*acknowledgement);
    update_stability();
  } else {
    handle_live_batch(std::get<LiveBatch>(message));
  }
}

void GroupMember::handle_heartbeat(NodeId sender, BootId sender_boot, const Heartbeat& heartbeat) {
  const ClusterId own_cluster_id = log_.get_latest_view().cluster_id;
  const MemberStatus& status = heartbeat.status;
  if (own_cluster_id && status.cluster_id && status.cluster_id != own_cluster_id) {
    if (heartbeat.counter % 1024 == 1) {
      effects_.notices.push_back(
          fmt::format("ignoring node {}: its cluster_id={} differs from cluster_id={}",
                      get_node_name(sender), status.cluster_id, own_cluster_id));
    }
    return;
  }
  check_own_record(heartbeat.destination_record, sender);
  Peer& peer = peers_.at(sender);
  if (!peer.handle_heartbeat(sender_boot, heartbeat, identity_.boot, current_time_)) {
    return;
  }
  const ViewNode* stable_node = log_.get_stable_view().find_node(sender);
  peer.update_record(stable_node != nullptr ? stable_node->incarnation : Incarnation{});
  update_reachability();
  if (peer.is_reachable()) {
    handle_peer_role(sender, peer);
  }
  if (sequencer_ && status.is_verified && status.promised_epoch == state_.promised_epoch) {
    if (sender == sequencer_) {
      own_stream_start_ = heartbeat.stream_start;
    }
    announced_stable_sequence_number_ =
        std::max(announced_stable_sequence_number_, status.stable_sequence_number);
    verify_log(heartbeat.epoch_end);
  }
  update_stability();
  evaluate_role();
}

void GroupMember::check_own_record(const PeerRecord& record, NodeId sender) {
  const bool has_regressed = record.incarnation == state_.incarnation &&
                             record.incarnation == recovered_record_.incarnation &&
                             record.boot != identity_.boot &&
                             (record.promised_epoch > recovered_record_.promised_epoch ||
                              record.held_sequence_number > recovered_record_.held_sequence_number);
  if (!has_regressed) {
    return;
  }
  effects_.notices.push_back(fmt::format(
      "the data directory was rolled back: node {} saw promised_epoch={} sequence_number={}, but "
      "it holds promised_epoch={} sequence_number={}; taking a new incarnation",
      get_node_name(sender), record.promised_epoch, record.held_sequence_number,
      recovered_record_.promised_epoch, recovered_record_.held_sequence_number));
  if (role_ != Role::follower) {
    resign("its data directory was rolled back");
  }
  state_.incarnation = Incarnation{random_() | 1U};
  state_.is_restored = true;
  is_state_dirty_ = true;
  acknowledgement_ = {};
}

void GroupMember::update_reachability() {
  for (auto& [node, peer] : peers_) {
    if (peer.is_reachable() && current_time_ < suspicion_start_time_) {
      continue;
    }
    if (peer.update_reachability(current_time_ - options_.suspicion_timeout, current_time_)) {
      effects_.notices.push_back(fmt::format("node {} is {}", get_node_name(node),
                                             peer.is_reachable() ? "reachable" : "unreachable"));
    }
  }
}

void GroupMember::evaluate_role() {
  update_own_status();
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
  if (has_quorum() && current_time_ >= suspicion_start_time_) {
    last_quorum_time_ = current_time_;
    election_attempt_count_ = 0;
  }
}

void GroupMember::update_own_status() {
  const MemberStatus previous = own_status_;
  own_status_ = {
      .cluster_id = log_.get_latest_view().cluster_id,
      .incarnation = state_.incarnation,
      .is_restored = state_.is_restored,
      .role = role_,
      .promised_epoch = state_.promised_epoch,
      .durable_promised_epoch = durable_promised_epoch_,
      .promised_boot = durable_promised_boot_,
      .has_sequencer = has_live_sequencer(),
      .is_starting = is_starting(),
      .is_verified = is_verified_,
      .base_position = log_.get_base_position(),
      .last_position = log_.get_last_position(),
      .durable_sequence_number = durable_sequence_number_,
      .stable_sequence_number = stable_sequence_number_,
      .acknowledged_position = acknowledgement_.position,
      .is_disk_stalled = is_disk_stalled(),
      .distance = compute_distance(),
      .service = service_status_,
      .successor = successor_,
  };
  // Just after a pause, reachability is out of date, and would make a minority serve clients.
  own_status_.has_quorum =
      role_ == Role::sequencer && current_time_ >= suspicion_start_time_ &&
      log_.contains({state_.promised_epoch, stable_sequence_number_}) &&
      has_voter_quorum(log_.get_latest_view(), [&](const MemberStatus& status) {
        return status.promised_epoch == state_.promised_epoch && !status.is_disk_stalled;
      });
  // Peers act on these fields, so a change does not wait for the next heartbeat.
  const auto get_urgent_fields = [](const MemberStatus& status) {
    return std::tie(status.role, status.promised_epoch, status.durable_promised_epoch,
                    status.has_sequencer, status.is_starting, status.is_verified, status.has_quorum,
                    status.successor, status.service.is_leaving);
  };
  if (get_urgent_fields(previous) != get_urgent_fields(own_status_)) {
    next_heartbeat_time_ = current_time_;
  }
}

void GroupMember::send_heartbeats() {
  // A new incarnation is announced only once a crash cannot bring the old one back.
  if (current_time_ < next_heartbeat_time_ || durable_incarnation_ != state_.incarnation) {
    return;
  }
  update_reachability();
  update_own_status();
  next_heartbeat_time_ = current_time_ + options_.heartbeat_interval;
  ++heartbeat_counter_;
  for (const auto& [node, peer] : peers_) {
    const auto stream = stream_starts_.find(node);
    effects_.messages.push_back(
        {{node},
         Heartbeat{
             .counter = heartbeat_counter_,
             .send_time = current_time_,
             .wall_time = wall_time_,
             .echo = peer.make_echo(current_time_),
             .status = own_status_,
             .destination_record = peer.get_record(),
             .epoch_end = find_epoch_end_for(peer),
             .stream_start = stream != stream_starts_.end() ? stream->second : SequenceNumber{}}});
  }
}

void GroupMember::start_log_write() {
  if (outstanding_write_ || (!is_state_dirty_ && pending_write_.is_empty())) {
    return;
  }
  if (std::exchange(is_state_dirty_, false)) {
    pending_write_.state = state_;
  }
  outstanding_write_ = {.start_time = current_time_,
                        .incarnation = state_.incarnation,
                        .promised_epoch = state_.promised_epoch,
                        .promised_boot = promised_boot_,
                        .is_verified = is_verified_,
                        .last_sequence_number = log_.get_last_position().sequence_number,
                        .byte_count = unwritten_byte_count_};
  effects_.log_write = std::exchange(pending_write_, {});
}

void GroupMember::confirm_log_write() {
  QUORATE_ASSERT(outstanding_write_.has_value(), "no log write is outstanding");
  const OutstandingWrite write = *std::exchange(outstanding_write_, std::nullopt);
  unwritten_byte_count_ -= write.byte_count;
  durable_incarnation_ = write.incarnation;
  durable_sequence_number_ = write.last_sequence_number;
  const bool is_new_promise = durable_promised_epoch_ != write.promised_epoch;
  durable_promised_epoch_ = write.promised_epoch;
  durable_promised_boot_ = write.promised_boot;
  append_buffered_batches();
  if (write.is_verified) {
    send_acknowledgement();
  }
  if (is_new_promise) {
    evaluate_role();
  }
}

void GroupMember::set_service_status(const ServiceStatus& status) {
  service_status_ = status;
}

GroupEffects GroupMember::take_effects() {
  start_log_write();
  send_heartbeats();
  return std::exchange(effects_, {});
}

bool GroupMember::has_live_sequencer() const {
  if (role_ != Role::follower || !sequencer_) {
    return role_ == Role::sequencer;
  }
  const Peer& peer = peers_.at(sequencer_);
  return peer.is_reachable() && peer.get_status().role == Role::sequencer &&
         peer.get_status().promised_epoch == state_.promised_epoch;
}

bool GroupMember::has_quorum() const {
  if (role_ == Role::sequencer) {
    return own_status_.has_quorum;
  }
  return has_live_sequencer() && peers_.at(sequencer_).get_status().has_quorum;
}

bool GroupMember::is_primary() const {
  return last_quorum_time_ && current_time_ - *last_quorum_time_ < options_.quorum_loss_timeout;
}

bool GroupMember::is_disk_stalled() const {
  return outstanding_write_ &&
         current_time_ - outstanding_write_->start_time >
             options_.stall_timeout * (1 + outstanding_write_->byte_count / stall_byte_count);
}

bool GroupMember::is_starting() const {
  return !last_quorum_time_ && current_time_ - start_time_ < options_.startup_timeout &&
         !std::ranges::all_of(
             peers_, [](const auto& entry) { return entry.second.is_reachable(); });
}

Duration GroupMember::compute_distance() const {
  Duration distance{0};
  for (const ViewNode& node : get_election_view().nodes) {
    const auto peer = peers_.find(node.id);
    if (node.descriptor.weight > 0 && peer != peers_.end()) {
      distance +=
          peer->second.is_reachable() ? peer->second.get_round_trip_time() : unreachable_distance;
    }
  }
  return distance;
}

std::optional<GroupMember::Observation> GroupMember::observe_node(NodeId node) const {
  if (node == identity_.node) {
    return Observation{identity_.boot, &own_status_, acknowledgement_};
  }
  const auto peer = peers_.find(node);
  if (peer == peers_.end() || !peer->second.is_reachable()) {
    return std::nullopt;
  }
  return Observation{peer->second.get_boot(), &peer->second.get_status(),
                     peer->second.get_acknowledgement()};
}

bool GroupMember::has_voter_quorum(const View& view,
                                   absl::FunctionRef<bool(const MemberStatus&)> predicate) const {
  return view.is_quorum([&](const ViewNode& node) {
    const std::optional<Observation> observation = observe_node(node.id);
    return observation && node.is_voter && node.incarnation == observation->status->incarnation &&
           predicate(*observation->status);
  });
}

std::string GroupMember::get_node_name(NodeId node) const {
  const auto name = node_names_.find(node);
  return name != node_names_.end() ? name->second : fmt::format("{:016x}", node);
}

}  // namespace quorate

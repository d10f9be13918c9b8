// Epoch change. The pre-vote is the has_sequencer flag of every heartbeat. The node with the
// highest (epoch, sequence number) then coordinates, and so appoints itself: a node promises an
// epoch only to a candidate whose log is at least as high as its own. That candidate therefore
// holds every stable view entry, and counts promises against a configuration and incarnations that
// are current.

#include <algorithm>

#include "group/group_member.h"

namespace quorate {
namespace {

constexpr unsigned max_election_backoff_factor = 8;

auto get_candidate_rank(NodeId node, const MemberStatus& status) {
  return std::tuple(status.last_position, !status.service.is_leaving, -status.distance, node);
}

}  // namespace

absl::Status GroupMember::initialize_cluster(const View& seed_view) {
  update_own_status();
  if (log_.get_last_position().sequence_number || has_live_sequencer()) {
    return absl::AlreadyExistsError("the cluster is already initialized");
  }
  if (absl::Status status = validate_configuration_change(seed_view, seed_view); !status.ok()) {
    return status;
  }
  for (const ViewNode& node : seed_view.nodes) {
    const std::optional<Observation> observation = observe_node(node.id);
    if (!observation) {
      return absl::UnavailableError(fmt::format(
          "node {} at {} is not reachable", node.descriptor.name, node.descriptor.peer_address));
    }
    if (observation->status->last_position.sequence_number) {
      return absl::AlreadyExistsError(
          fmt::format("node {} already has data, through sequence number {}", node.descriptor.name,
                      observation->status->last_position.sequence_number));
    }
  }
  seed_view_ = seed_view;
  evaluate_role();
  return absl::OkStatus();
}

const View& GroupMember::get_election_view() const {
  return seed_view_ && log_.get_latest_view().nodes.empty() ? *seed_view_ : log_.get_latest_view();
}

void GroupMember::promise_epoch(Epoch epoch, BootId candidate_boot) {
  if (role_ != Role::follower) {
    resign(fmt::format("it promised epoch {}", epoch));
  }
  state_.promised_epoch = epoch;
  is_state_dirty_ = true;
  promised_boot_ = candidate_boot;
  sequencer_ = {};
  is_verified_ = false;
  acknowledgement_ = {};
  own_stream_start_ = {};
  eligible_time_.reset();
  election_attempt_count_ = std::min(election_attempt_count_ + 1, max_election_backoff_factor);
  const Duration timeout = options_.election_timeout * election_attempt_count_;
  election_deadline_ = current_time_ + timeout + Duration(random_() % (timeout.count() / 2 + 1));
}

void GroupMember::handle_peer_role(NodeId sender, const Peer& peer) {
  const MemberStatus& status = peer.get_status();
  if (status.role == Role::candidate && status.promised_epoch > state_.promised_epoch &&
      status.last_position >= log_.get_last_position() &&
      status.last_position.sequence_number >= vote_floor_.value_or(SequenceNumber{}) &&
      !is_starting()) {
    promise_epoch(status.promised_epoch, peer.get_boot());
  }
  if (status.role != Role::sequencer || status.promised_epoch < state_.promised_epoch) {
    return;
  }
  if (status.promised_epoch > state_.promised_epoch) {
    promise_epoch(status.promised_epoch, BootId{});
  }
  if (!sequencer_) {
    role_ = Role::follower;
    sequencer_ = sender;
    seed_view_.reset();
    effects_.notices.push_back(fmt::format("following sequencer {} in epoch {} from position {}",
                                           get_node_name(sender), state_.promised_epoch,
                                           log_.get_last_position()));
  }
  if (status.has_quorum && !vote_floor_) {
    vote_floor_ = status.stable_sequence_number;
  }
}

bool GroupMember::requires_unanimous_election() const {
  const View& view = get_election_view();
  return view.is_seed() || (state_.is_restored && !view.nodes.empty() &&
                            !view.has_voter(identity_.node, state_.incarnation));
}

// A cluster without voters, because it is new or because every directory was restored, needs every
// node: only then is the highest surviving log among the promises. That includes learners, which
// may have gained weight since the copy was made.
bool GroupMember::is_electorate_complete(
    bool is_unanimous, absl::FunctionRef<bool(const MemberStatus&)> predicate) const {
  const View& view = get_election_view();
  if (!is_unanimous) {
    return has_voter_quorum(view, predicate);
  }
  return requires_unanimous_election() &&
         std::ranges::all_of(view.nodes, [&](const ViewNode& node) {
           const std::optional<Observation> observation = observe_node(node.id);
           return observation && predicate(*observation->status) &&
                  (view.is_seed() || observation->status->is_restored ||
                   (node.descriptor.weight == 0 && !observation->status->cluster_id));
         });
}

bool GroupMember::has_better_candidate() const {
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    const MemberStatus& status = entry.second.get_status();
    return entry.second.is_reachable() && status.cluster_id && !status.has_sequencer &&
           !status.is_disk_stalled &&
           get_candidate_rank(entry.first, status) >
               get_candidate_rank(identity_.node, own_status_);
  });
}

void GroupMember::evaluate_follower() {
  if (has_live_sequencer()) {
    eligible_time_.reset();
    const MemberStatus& status = peers_.at(sequencer_).get_status();
    if (status.successor == identity_.node && status.last_position <= log_.get_last_position()) {
      start_election(fmt::format("handover from {}", get_node_name(sequencer_)));
    }
    return;
  }
  const auto is_supporter = [&](const MemberStatus& status) {
    return !status.has_sequencer && !status.is_starting && !status.is_disk_stalled &&
           status.last_position <= log_.get_last_position();
  };
  // After a pause, the heartbeats that queued up describe an election that is long over.
  if (current_time_ < suspicion_start_time_ || !is_supporter(own_status_) ||
      log_.get_last_position().sequence_number < vote_floor_.value_or(SequenceNumber{}) ||
      !(is_electorate_complete(false, is_supporter) ||
        is_electorate_complete(true, is_supporter))) {
    eligible_time_.reset();
    return;
  }
  // The promise's deadline protects the candidate; once it has been a sequencer, it is over.
  if (!sequencer_ && current_time_ < election_deadline_) {
    return;
  }
  // A better candidate goes first, but it may be unable to reach a quorum.
  if (!eligible_time_) {
    eligible_time_ = current_time_ + Duration(random_() % options_.election_timeout.count());
  }
  if (!has_better_candidate() || current_time_ > *eligible_time_ + options_.election_timeout) {
    start_election(get_election_view().is_seed() ? "cluster created"
                   : sequencer_ ? fmt::format("sequencer {} was lost", get_node_name(sequencer_))
                                : "no sequencer");
  }
}

void GroupMember::start_election(std::string reason) {
  Epoch highest_epoch = state_.promised_epoch;
  for (const auto& [node, peer] : peers_) {
    if (peer.is_reachable()) {
      highest_epoch = std::max(highest_epoch, peer.get_status().promised_epoch);
    }
  }
  promise_epoch(highest_epoch + 1, identity_.boot);
  role_ = Role::candidate;
  effects_.notices.push_back(fmt::format("candidate for epoch {} at position {}: {}",
                                         state_.promised_epoch, log_.get_last_position(), reason));
  election_reason_ = std::move(reason);
}

void GroupMember::evaluate_candidate() {
  const auto has_promised = [&](const MemberStatus& status) {
    return status.durable_promised_epoch == state_.promised_epoch &&
           status.promised_boot == identity_.boot;
  };
  // Without its own durable promise, a restart could let this node lead the epoch a second time.
  if (has_promised(own_status_) && durable_incarnation_ == state_.incarnation) {
    for (const bool is_unanimous : {false, true}) {
      if (is_electorate_complete(is_unanimous, has_promised)) {
        open_epoch(is_unanimous);
        return;
      }
    }
  }
  if (current_time_ >= election_deadline_) {
    resign("the election timed out");
  }
}

void GroupMember::open_epoch(bool is_unanimous) {
  View view = get_election_view();
  std::string positions;
  for (ViewNode& node : view.nodes) {
    const std::optional<Observation> observation = observe_node(node.id);
    positions += observation ? fmt::format(" {}={}", node.descriptor.name,
                                           observation->status->last_position)
                             : fmt::format(" {}=unreachable", node.descriptor.name);
    if (is_unanimous && node.descriptor.weight > 0) {
      node.incarnation = observation->status->incarnation;
      node.incarnation_sequence_number = log_.get_last_position().sequence_number + 1;
      node.is_voter = true;
    }
  }
  effects_.notices.push_back(
      fmt::format("elected sequencer of epoch {}{} with the highest position of a quorum:{}",
                  state_.promised_epoch, is_unanimous ? " by every node" : "", positions));
  role_ = Role::sequencer;
  sequencer_ = identity_.node;
  is_verified_ = true;
  seed_view_.reset();
  buffered_batches_.clear();
  buffered_byte_count_ = 0;
  update_own_status();
  update_streams();
  view.sequencer = identity_.node;
  view.reason = fmt::format("epoch {} opened: {}", state_.promised_epoch, election_reason_);
  update_view_nodes(view);
  append_view(std::move(view));
}

void GroupMember::resign(std::string_view reason) {
  effects_.notices.push_back(fmt::format("no longer {} of epoch {}: {}",
                                         role_ == Role::sequencer ? "sequencer" : "candidate",
                                         state_.promised_epoch, reason));
  role_ = Role::follower;
  sequencer_ = {};
  successor_ = {};
  stream_starts_.clear();
  proposed_nodes_.reset();
  closer_node_time_.reset();
  higher_promise_time_.reset();
  stall_time_.reset();
  eligible_time_.reset();
}

}  // namespace quorate

#include "group/election.h"

#include <algorithm>
#include <utility>

#include "common/assert.h"

namespace quorate {
namespace {

constexpr unsigned max_backoff_factor = 8;
constexpr std::uint64_t max_skipped_epoch_count = std::uint64_t{1} << 32U;

auto get_candidate_rank(NodeId node, const MemberStatus& status) {
  return std::tuple(status.last_position, !status.service.is_leaving, -status.distance, node);
}

}  // namespace

absl::Status Election::set_seed_view(const View& seed_view) {
  if (absl::Status status = validate_configuration_change(seed_view, seed_view); !status.ok()) {
    return status;
  }
  for (const ViewNode& node : seed_view.nodes) {
    const auto observation = context_.nodes.observe_node(node.id);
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
  return absl::OkStatus();
}

const View& Election::get_view() const {
  const View& latest_view = context_.get_latest_view();
  return seed_view_ && latest_view.nodes.empty() ? *seed_view_ : latest_view;
}

bool Election::is_starting() const {
  if (context_.last_quorum_time ||
      context_.current_time - context_.start_time >= context_.options.startup_timeout) {
    return false;
  }
  const bool may_lack_added_nodes =
      (!confirmation_.is_confirmed() || context_.disk.get_state().is_restored) &&
      context_.get_latest_view().is_sole_voter(context_.identity.node);
  return may_lack_added_nodes ||
         !std::ranges::all_of(context_.nodes.get_peers(),
                              [](const auto& entry) { return entry.second.is_reachable(); });
}

bool Election::should_promise(const MemberStatus& peer_status) const {
  return peer_status.role == Role::candidate &&
         peer_status.promised_epoch > context_.get_promised_epoch() &&
         peer_status.last_position >= context_.get_last_position() &&
         peer_status.last_position.sequence_number >= vote_floor_.value_or(SequenceNumber{}) &&
         !is_starting();
}

bool Election::has_reachable_quorum() const {
  return satisfies_restart_rule([](const MemberStatus&) { return true; });
}

bool Election::satisfies_restart_rule(NodeTable::StatusPredicate predicate) const {
  const Quorum quorum = context_.nodes.collect_votes(get_view(), predicate, predicate);
  // A unanimous election has no voters, but neither has it absent nodes.
  return quorum.is_complete() || quorum.list_absent_nodes().empty();
}

void Election::record_promise() {
  eligible_time_.reset();
  attempt_count_ = std::min(attempt_count_ + 1, max_backoff_factor);
  const Duration timeout = context_.options.election_timeout * attempt_count_;
  attempt_timeout_ = timeout + Duration(context_.random() % (timeout.count() / 2 + 1));
  deadline_ = context_.current_time + attempt_timeout_;
}

void Election::extend_deadline_for_syncs() {
  const auto is_syncing_promise = [&](const ViewNode& node) {
    const auto observation = context_.nodes.observe_node(node.id);
    const MemberStatus* status = observation ? observation->status : nullptr;
    return status != nullptr && status->promised_epoch == context_.get_promised_epoch() &&
           status->durable_promised_epoch < status->promised_epoch && !status->is_disk_stalled;
  };
  if (std::ranges::any_of(get_view().nodes, is_syncing_promise)) {
    deadline_ = std::max(deadline_, context_.current_time + attempt_timeout_);
  }
}

void Election::record_sequencer_status(const MemberStatus& status) {
  if (status.has_quorum && !vote_floor_) {
    vote_floor_ = status.stable_sequence_number;
  }
}

bool Election::requires_unanimous_election() const {
  const View& view = get_view();
  const DurableState& state = context_.disk.get_state();
  return view.is_seed() || (state.is_restored && !view.nodes.empty() &&
                            !view.has_voter(context_.identity.node, state.incarnation));
}

// A cluster without voters, because it is new or because every directory was restored, needs every
// node: only then is the highest surviving log among the promises. That includes learners, which
// may have gained weight since the copy was made.
bool Election::is_electorate_complete(bool is_unanimous,
                                      NodeTable::StatusPredicate predicate) const {
  const View& view = get_view();
  if (!is_unanimous) {
    return context_.nodes.has_voter_quorum(view, predicate);
  }
  return requires_unanimous_election() && !may_be_outdated_copy() &&
         std::ranges::all_of(view.nodes, [&](const ViewNode& node) {
           const auto observation = context_.nodes.observe_node(node.id);
           return observation && predicate(*observation->status) &&
                  (view.is_seed() || observation->status->is_restored ||
                   (node.descriptor.weight == 0 && !observation->status->cluster_id));
         });
}

// The view in a copy may precede node changes, so the cluster can live on in nodes that it lacks.
bool Election::may_be_outdated_copy() const {
  const auto is_in_view = [&](const ViewNode& node) {
    return get_view().find_node(node.id) != nullptr;
  };
  const auto has_later_log = [&](const ViewNode& node) {
    const auto observation = context_.nodes.observe_node(node.id);
    return !is_in_view(node) && observation &&
           observation->status->last_position > context_.get_last_position();
  };
  return context_.disk.get_state().is_restored && !file_view_.nodes.empty() &&
         (confirmation_.lacks_committed_view() ||
          !Quorum::from_selection(file_view_, is_in_view).is_complete() ||
          std::ranges::any_of(file_view_.nodes, has_later_log));
}

bool Election::has_better_candidate() const {
  const auto own_rank = get_candidate_rank(context_.identity.node, context_.nodes.get_own_status());
  return std::ranges::any_of(context_.nodes.get_peers(), [&](const auto& entry) {
    const MemberStatus& status = entry.second.get_status();
    return entry.second.is_reachable() && status.cluster_id && !status.has_sequencer &&
           !status.is_disk_stalled && get_candidate_rank(entry.first, status) > own_rank;
  });
}

// A peer promises only a candidate whose log is at least as long as its own, so this node will
// promise that candidate too, once its heartbeat arrives. It follows a sequencer whatever its log.
bool Election::has_peer_promised_later_epoch() const {
  return std::ranges::any_of(context_.nodes.get_peers(), [&](const auto& entry) {
    const MemberStatus& status = entry.second.get_status();
    return entry.second.is_reachable() && status.promised_epoch > context_.get_promised_epoch() &&
           (status.has_sequencer || status.last_position >= context_.get_last_position());
  });
}

void Election::report_missing_voters() {
  const View& view = get_view();
  const auto is_reachable = [&](const ViewNode& node) {
    return context_.nodes.observe_node(node.id).has_value();
  };
  const auto accept_status = [](const MemberStatus&) { return true; };
  const bool lacks_voters =
      !requires_unanimous_election() && Quorum::from_selection(view, is_reachable).is_complete() &&
      !context_.nodes.collect_votes(view, accept_status, accept_status).has_majority();
  if (!std::exchange(has_reported_missing_voters_, lacks_voters) && lacks_voters) {
    context_.add_notice(
        "the reachable nodes are no quorum without those that have a new data directory, which "
        "cannot vote yet; start the absent nodes, or put back the original directories, or if "
        "those are lost for good, run `quorate recover`");
  }
}

bool Election::should_start_candidacy(bool had_sequencer) {
  report_missing_voters();
  if (requires_unanimous_election() && may_be_outdated_copy() &&
      !std::exchange(has_reported_outdated_copy_, true)) {
    context_.add_notice(
        "the data directory is a copy from before a change of the nodes, so this node waits for "
        "the configured nodes; if their data is lost for good, run `quorate recover`");
  }
  const LogPosition last_position = context_.get_last_position();
  const auto is_supporter = [&](const MemberStatus& status) {
    return !status.has_sequencer && !status.is_starting && !status.is_disk_stalled &&
           status.last_position <= last_position;
  };
  if (!is_supporter(context_.nodes.get_own_status()) ||
      last_position.sequence_number < vote_floor_.value_or(SequenceNumber{}) ||
      !(is_electorate_complete(false, is_supporter) ||
        is_electorate_complete(true, is_supporter))) {
    eligible_time_.reset();
    return false;
  }
  // The promise's deadline protects the candidate only until it has become the sequencer.
  if (!had_sequencer && !has_timed_out()) {
    return false;
  }
  // A better candidate goes first, as does one that already has promises, such as the successor in
  // a handover. But either may be unable to reach a quorum.
  const Duration timeout = context_.options.election_timeout;
  if (!eligible_time_) {
    eligible_time_ = context_.current_time + Duration(context_.random() % timeout.count());
  }
  const bool should_defer =
      has_better_candidate() || (had_sequencer && has_peer_promised_later_epoch());
  return !should_defer || context_.current_time > *eligible_time_ + timeout;
}

Epoch Election::select_next_epoch() {
  Epoch highest_epoch = context_.get_promised_epoch();
  for (const auto& [node, peer] : context_.nodes.get_peers()) {
    if (peer.is_reachable()) {
      highest_epoch = std::max(highest_epoch, peer.get_status().promised_epoch);
    }
  }
  // The nodes may all have started from an earlier state of their disks. A random epoch keeps the
  // positions of the new history distinct from those of the forgotten one.
  const bool may_start_new_history =
      !context_.last_quorum_time && context_.get_last_position().sequence_number;
  return highest_epoch + 1 +
         (may_start_new_history ? context_.random() % max_skipped_epoch_count : 0);
}

std::optional<View> Election::count_promises() {
  const auto has_promised = [&](const MemberStatus& status) {
    return status.durable_promised_epoch == context_.get_promised_epoch() &&
           status.promised_boot == context_.identity.boot;
  };
  // Without its own durable promise, a restart could let this node lead the epoch a second time.
  if (has_promised(context_.nodes.get_own_status()) && context_.disk.is_incarnation_synced()) {
    for (const bool is_unanimous : {false, true}) {
      if (is_electorate_complete(is_unanimous, has_promised)) {
        return make_elected_view(is_unanimous);
      }
    }
  }
  return std::nullopt;
}

bool Election::should_repeat_split_vote() const {
  const Epoch epoch = context_.get_promised_epoch();
  const auto can_win = [&](BootId candidate_boot) {
    // The sequencer that is being replaced still counts as reachable.
    return context_.nodes.has_voter_quorum(get_view(), [&](const MemberStatus& status) {
      return status.role != Role::sequencer &&
             (status.durable_promised_epoch < epoch || status.promised_boot == candidate_boot);
    });
  };
  bool has_other_candidate = false;
  for (const auto& [node, peer] : context_.nodes.get_peers()) {
    const MemberStatus& status = peer.get_status();
    if (peer.is_reachable() && status.role == Role::candidate && status.promised_epoch == epoch) {
      if (can_win(peer.get_boot()) ||
          std::pair(status.last_position, node) >
              std::pair(context_.get_last_position(), context_.identity.node)) {
        return false;
      }
      has_other_candidate = true;
    }
  }
  return has_other_candidate && !can_win(context_.identity.boot) && !requires_unanimous_election();
}

View Election::make_elected_view(bool is_unanimous) {
  QUORATE_ASSERT(context_.disk.get_synced_state().promised_epoch == context_.get_promised_epoch(),
                 "elected in epoch={} with synced promised_epoch={}", context_.get_promised_epoch(),
                 context_.disk.get_synced_state().promised_epoch);
  View view = get_view();
  view.sequencer = context_.identity.node;
  if (is_unanimous && view.cluster_version >= ClusterVersion::v6) {
    if (!view.is_seed()) {
      view.history_epoch = context_.get_promised_epoch();
    }
    context_.start_position_history(view);
  }
  // No node of the new configuration has its old vote, so the previous one has no quorum left.
  if (is_unanimous && !view.previous_nodes.empty()) {
    view.previous_nodes.clear();
    view.configuration_sequence_number = context_.get_last_position().sequence_number + 1;
  }
  std::string positions;
  for (ViewNode& node : view.nodes) {
    const auto observation = context_.nodes.observe_node(node.id);
    positions += observation ? fmt::format(" {}={}", node.descriptor.name,
                                           observation->status->last_position)
                             : fmt::format(" {}=unreachable", node.descriptor.name);
    if (is_unanimous && node.descriptor.weight > 0) {
      node.incarnation = observation->status->incarnation;
      node.incarnation_sequence_number = context_.get_last_position().sequence_number + 1;
      node.is_voter = true;
    }
  }
  context_.add_notice("elected sequencer of epoch {}{} with the highest position of a quorum:{}",
                      context_.get_promised_epoch(), is_unanimous ? " by every node" : "",
                      positions);
  return view;
}

}  // namespace quorate

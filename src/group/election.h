#pragma once

#include <optional>
#include <string>

#include <absl/status/status.h>

#include "group/confirmation.h"
#include "group/group_context.h"

namespace quorate {

// The decisions of an epoch change; GroupMember carries them out. The pre-vote is the has_sequencer
// flag of every heartbeat. The node with the highest (epoch, sequence number) then coordinates, and
// so appoints itself: a node promises an epoch only to a candidate whose log is at least as high as
// its own. That candidate therefore holds every stable view entry, and counts promises against a
// configuration and incarnations that are current.
class Election {
 public:
  Election(GroupContext& context, const Confirmation& confirmation)
      : context_(context), confirmation_(confirmation) {}

  // Makes the nodes of a new cluster the electorate, if all are reachable and empty.
  absl::Status set_seed_view(const View& seed_view);
  void discard_seed_view() { seed_view_.reset(); }
  // The configuration file's nodes. They can only prevent an election by restored nodes.
  void set_file_nodes(const std::vector<NodeDescriptor>& nodes) {
    file_view_ = make_seed_view({}, nodes);
  }
  // The view against which promises are counted.
  [[nodiscard]] const View& get_view() const;

  // A voter's calls.

  // True while this boot waits for absent nodes, and neither votes nor stands. A sole voter whose
  // disk may be old also waits for nodes that were added later.
  [[nodiscard]] bool is_starting() const;
  [[nodiscard]] bool should_promise(const MemberStatus& peer_status) const;
  // True if the reachable nodes do.
  [[nodiscard]] bool has_reachable_quorum() const;
  // Sets the deadline of the promised epoch's election, with a randomized back-off.
  void record_promise();
  // Restarts that timeout while a working disk is writing a promise of the epoch. A new attempt
  // would only queue another write behind it.
  void extend_deadline_for_syncs();
  void record_sequencer_status(const MemberStatus& status);
  void reset_backoff() { attempt_count_ = 0; }

  // A candidate's calls.

  // Precondition: the node is a follower without a live sequencer. `had_sequencer` says whether the
  // promised epoch had one.
  [[nodiscard]] bool should_start_candidacy(bool had_sequencer);
  // Gives another node's election one timeout to finish.
  void defer_candidacy() { deadline_ = context_.current_time + context_.options.election_timeout; }
  // Restarts the wait for a better candidate.
  void reset_eligibility() { eligible_time_.reset(); }
  [[nodiscard]] Epoch select_next_epoch();
  // If the promises elect this node, returns the view from which its epoch starts.
  [[nodiscard]] std::optional<View> count_promises();
  // True if no candidate can win this epoch any more, and this node is the best of them.
  [[nodiscard]] bool should_repeat_split_vote() const;
  [[nodiscard]] bool has_timed_out() const { return context_.current_time >= deadline_; }

 private:
  [[nodiscard]] bool satisfies_restart_rule(NodeTable::StatusPredicate predicate) const;
  [[nodiscard]] bool requires_unanimous_election() const;
  [[nodiscard]] bool is_electorate_complete(bool is_unanimous,
                                            NodeTable::StatusPredicate predicate) const;
  [[nodiscard]] bool may_be_outdated_copy() const;
  [[nodiscard]] bool has_better_candidate() const;
  [[nodiscard]] bool has_peer_promised_later_epoch() const;
  void report_missing_voters();
  [[nodiscard]] View make_elected_view(bool is_unanimous);

  GroupContext& context_;
  const Confirmation& confirmation_;
  std::optional<View> seed_view_;
  View file_view_;
  bool has_reported_outdated_copy_ = false;
  bool has_reported_missing_voters_ = false;
  // A restarted node supports only candidates that hold what it found the cluster had committed.
  std::optional<SequenceNumber> vote_floor_;
  Duration attempt_timeout_{0};
  MonotonicTime deadline_;
  unsigned attempt_count_ = 0;
  std::optional<MonotonicTime> eligible_time_;
};

}  // namespace quorate

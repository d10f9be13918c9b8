#include "replication/barrier_tracker.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "group/quorum.h"

namespace quorate {
namespace {

// The links repeat lost packets. This covers restarted peers and replaced links.
constexpr Duration request_interval = std::chrono::milliseconds(50);
// A busy log has grown several times within this duration.
constexpr Duration log_growth_window = std::chrono::milliseconds(20);

void invoke_callbacks(std::vector<OutcomeCallback>& callbacks, const Outcome& outcome) {
  for (OutcomeCallback& callback : std::exchange(callbacks, {})) {
    callback(outcome);
  }
}

}  // namespace

bool BarrierTracker::can_complete(BarrierScope scope, MonotonicTime current_time) const {
  return scope == BarrierScope::commits ||
         (is_log_busy(current_time) && group_.estimate_cluster_time().earliest != WallTime());
}

void BarrierTracker::add_barrier(BarrierScope scope, OutcomeCallback callback) {
  if (rounds_.empty() || rounds_.back().id == requested_round_id_) {
    rounds_.push_back({.id = requested_round_id_ + 1});
  }
  Round& round = rounds_.back();
  round.earlier_marker_count = marker_count_;
  if (scope == BarrierScope::commits) {
    round.callbacks.push_back(std::move(callback));
  } else {
    round.clock_wait.min_timestamp = group_.estimate_cluster_time().earliest;
    round.clock_wait.callbacks.push_back(std::move(callback));
  }
}

OutcomeCallback BarrierTracker::track_marker(OutcomeCallback callback) {
  ++marker_count_;
  return [this, callback = std::move(callback)](Outcome outcome) mutable {
    callback(std::move(outcome));
    ++completed_marker_count_;
  };
}

std::optional<PositionRequest> BarrierTracker::take_request(MonotonicTime current_time) {
  if (rounds_.empty() ||
      (rounds_.back().id == requested_round_id_ && current_time < next_request_time_)) {
    return std::nullopt;
  }
  requested_round_id_ = rounds_.back().id;
  next_request_time_ = current_time + request_interval;
  const GroupIdentity& identity = group_.get_identity();
  const PositionRequest request{identity.boot, requested_round_id_};
  if (const std::optional<PositionReply> reply = make_reply(request)) {
    handle_reply(identity.node, *reply);
  }
  return request;
}

std::optional<PositionReply> BarrierTracker::make_reply(const PositionRequest& request) const {
  if (!group_.is_incarnation_synced()) {
    return std::nullopt;
  }
  return PositionReply{.request = request,
                       .incarnation = group_.get_incarnation(),
                       .is_confirmed = group_.is_confirmed(),
                       .last_position = group_.get_log().get_last_position()};
}

void BarrierTracker::handle_reply(NodeId sender, const PositionReply& reply) {
  if (reply.request.boot != group_.get_identity().boot) {
    return;
  }
  // The reply follows the start of the earlier rounds too. Their first reply has the lower
  // position.
  for (auto round = std::ranges::upper_bound(rounds_, reply.request.round_id, {}, &Round::id);
       round != rounds_.begin();) {
    const auto [stored, is_new] = (--round)->replies.try_emplace(sender, reply);
    if (!is_new && stored->second.incarnation == reply.incarnation &&
        stored->second.is_confirmed == reply.is_confirmed) {
      return;
    }
    stored->second = reply;
  }
}

// Any entry that was stable when the round began is in the log of one node of such a quorum. Unless
// it is applied, that node's position is therefore higher than the applied one.
bool BarrierTracker::is_complete(const Round& round, const AppliedState& applied) const {
  const auto get_vote = [&](const ViewNode& node) -> Vote {
    const auto found = round.replies.find(node.id);
    if (found == round.replies.end() || found->second.last_position > applied.storage.position) {
      return {};
    }
    const PositionReply& reply = found->second;
    if (!node.is_voter || reply.incarnation != node.incarnation) {
      return {VoteKind::abstention};
    }
    return {reply.is_confirmed ? VoteKind::confirmed : VoteKind::unconfirmed};
  };
  return completed_marker_count_ >= round.earlier_marker_count &&
         Quorum(applied.view, get_vote).is_complete();
}

std::vector<OutcomeCallback> BarrierTracker::complete_barriers(const AppliedState& applied,
                                                               MonotonicTime current_time) {
  record_log_growth(current_time);
  std::vector<OutcomeCallback> logged_callbacks;
  if (is_idle()) {
    return logged_callbacks;
  }
  const Outcome outcome{OutcomeKind::committed, applied.storage.position.sequence_number};
  for (; !rounds_.empty() && is_complete(rounds_.front(), applied); rounds_.pop_front()) {
    Round& round = rounds_.front();
    invoke_callbacks(round.callbacks, outcome);
    if (!round.clock_wait.callbacks.empty()) {
      clock_waits_.push_back(std::move(round.clock_wait));
    }
  }
  if (!rounds_.empty() && !group_.has_reachable_quorum()) {
    for (Round& round : std::exchange(rounds_, {})) {
      std::ranges::move(round.callbacks, std::back_inserter(logged_callbacks));
      std::ranges::move(round.clock_wait.callbacks, std::back_inserter(logged_callbacks));
    }
  }
  for (; !clock_waits_.empty(); clock_waits_.pop_front()) {
    ClockWait& wait = clock_waits_.front();
    if (applied.storage.get_expiry_clock() >= wait.min_timestamp) {
      invoke_callbacks(wait.callbacks, outcome);
    } else if (applied.storage.expiry_lag > Duration::zero() ||
               group_.get_log().get_timestamp() < wait.min_timestamp) {
      std::ranges::move(wait.callbacks, std::back_inserter(logged_callbacks));
    } else {
      break;
    }
  }
  return logged_callbacks;
}

void BarrierTracker::abandon_barriers(OutcomeKind refusal) {
  for (Round& round : std::exchange(rounds_, {})) {
    invoke_callbacks(round.callbacks, {.kind = refusal});
    invoke_callbacks(round.clock_wait.callbacks, {.kind = refusal});
  }
  for (ClockWait& wait : std::exchange(clock_waits_, {})) {
    invoke_callbacks(wait.callbacks, {.kind = refusal});
  }
}

bool BarrierTracker::is_log_busy(MonotonicTime current_time) const {
  return current_time - log_growth_times_.back() < log_growth_window;
}

void BarrierTracker::record_log_growth(MonotonicTime current_time) {
  const LogPosition position = group_.get_log().get_last_position();
  if (std::exchange(last_position_, position) != position) {
    std::shift_right(log_growth_times_.begin(), log_growth_times_.end(), 1);
    log_growth_times_.front() = current_time;
  }
}

}  // namespace quorate

#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "group/group_member.h"
#include "replication/messages.h"
#include "replication/ordering/unlogged_barriers.h"

namespace quorate {

// Barriers that need no log entry. Those that arrive together form a round, which asks the peers
// where their logs end. It is complete once this node has applied the positions that a quorum of
// its applied view reported after the round began. See journal/unlogged-barriers.md.
//
// Belongs to the protocol thread.
class BarrierTracker final : public UnloggedBarriers {
 public:
  struct AppliedState {
    const StorageState& storage;
    const View& view;
  };

  // `group` must outlive the tracker.
  explicit BarrierTracker(const GroupMember& group) : group_(group) {}

  [[nodiscard]] bool can_complete(BarrierScope scope, MonotonicTime current_time) const override;
  void add_barrier(BarrierScope scope, OutcomeCallback callback) override;
  [[nodiscard]] OutcomeCallback track_marker(OutcomeCallback callback) override;

  // Returns the request for all peers, if one is due.
  [[nodiscard]] std::optional<PositionRequest> take_request(MonotonicTime current_time);
  // Nullopt while this node must not name its incarnation.
  [[nodiscard]] std::optional<PositionReply> make_reply(const PositionRequest& request) const;
  void handle_reply(NodeId sender, const PositionReply& reply);
  // Returns the barriers that need a log entry after all: to advance the log's timestamp, or
  // because this node reaches the sequencer but no quorum.
  [[nodiscard]] std::vector<OutcomeCallback> complete_barriers(const AppliedState& applied,
                                                               MonotonicTime current_time);
  void abandon_barriers(OutcomeKind refusal) override;
  [[nodiscard]] bool is_idle() const override { return rounds_.empty() && clock_waits_.empty(); }

 private:
  struct ClockWait {
    WallTime min_timestamp;
    std::vector<OutcomeCallback> callbacks;
  };
  struct Round {
    std::uint64_t id = 0;
    std::uint64_t earlier_marker_count = 0;
    std::map<NodeId, PositionReply> replies;
    std::vector<OutcomeCallback> callbacks;
    // The barriers of BarrierScope::commits_and_time.
    ClockWait clock_wait;
  };

  [[nodiscard]] bool is_complete(const Round& round, const AppliedState& applied) const;
  [[nodiscard]] bool is_log_busy(MonotonicTime current_time) const;
  void record_log_growth(MonotonicTime current_time);

  const GroupMember& group_;
  std::deque<Round> rounds_;
  // Of complete rounds. The log has held an entry with their timestamp.
  std::deque<ClockWait> clock_waits_;
  std::uint64_t requested_round_id_ = 0;
  MonotonicTime next_request_time_;
  std::uint64_t marker_count_ = 0;
  std::atomic<std::uint64_t> completed_marker_count_ = 0;
  LogPosition last_position_;
  // Newest first.
  std::array<MonotonicTime, 8> log_growth_times_{};
};

}  // namespace quorate

#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "common/codec.h"
#include "replication/messages.h"
#include "replication/ordering/unlogged_barriers.h"

namespace quorate {

// The only marker that a read-only replica can have ordered. It changes nothing.
[[nodiscard]] inline std::string make_lock_listing_marker() {
  return std::string(lock_command_prefix) + encode(LockCommand(LockListing{}));
}

// The barriers of a node outside the view. Those that arrive between two requests to the parent
// form a round, which is complete once this node has applied the entry that the parent names.
class BarrierRounds final : public UnloggedBarriers {
 public:
  // The parent knows nothing of this node's markers, so only the log orders a barrier after them.
  [[nodiscard]] bool can_complete(BarrierScope /*scope*/,
                                  MonotonicTime /*current_time*/) const override {
    return pending_marker_count_ == 0;
  }
  [[nodiscard]] OutcomeCallback track_marker(OutcomeCallback callback) override {
    ++pending_marker_count_;
    return [this, callback = std::move(callback)](Outcome outcome) mutable {
      callback(std::move(outcome));
      --pending_marker_count_;
    };
  }
  [[nodiscard]] bool is_idle() const override { return rounds_.empty(); }

  void add_barrier(BarrierScope scope, OutcomeCallback callback) override {
    if (!has_unrequested_round()) {
      rounds_.push_back({.number = requested_number_ + 1});
    }
    rounds_.back().needs_time |= scope == BarrierScope::commits_and_time;
    rounds_.back().callbacks.push_back(std::move(callback));
  }

  // A barrier after which the lock client has received a complete report.
  void add_lock_listing(OutcomeCallback callback) {
    add_barrier(BarrierScope::commits, std::move(callback));
    rounds_.back().needs_lock_listing = true;
  }

  [[nodiscard]] bool has_unrequested_round() const {
    return !rounds_.empty() && rounds_.back().number > requested_number_;
  }

  // No later barrier joins a round that a request has named.
  void add_to_request(FollowRequest& request) {
    for (const Round& round : rounds_) {
      if (!round.sequence_number) {
        request.barrier_round = requested_number_ = round.number;
        request.needs_barrier_time |= round.needs_time;
        request.needs_lock_listing |= round.needs_lock_listing;
      }
    }
  }

  void record_result(std::uint64_t round_number, SequenceNumber sequence_number) {
    for (Round& round : rounds_) {
      if (round.number <= std::min(round_number, requested_number_) && !round.sequence_number) {
        round.sequence_number = sequence_number;
      }
    }
  }

  void complete_barriers(SequenceNumber applied_sequence_number) {
    while (!rounds_.empty() && rounds_.front().sequence_number.value_or(
                                   SequenceNumber{UINT64_MAX}) <= applied_sequence_number) {
      finish_first_round({OutcomeKind::committed, applied_sequence_number});
    }
  }

  void abandon_barriers(OutcomeKind refusal) override {
    while (!rounds_.empty()) {
      finish_first_round({.kind = refusal});
    }
  }

 private:
  struct Round {
    std::uint64_t number = 0;
    bool needs_time = false;
    bool needs_lock_listing = false;
    std::optional<SequenceNumber> sequence_number;
    std::vector<OutcomeCallback> callbacks;
  };

  void finish_first_round(const Outcome& outcome) {
    std::vector<OutcomeCallback> callbacks = std::move(rounds_.front().callbacks);
    rounds_.pop_front();
    for (OutcomeCallback& callback : callbacks) {
      callback(outcome);
    }
  }

  std::deque<Round> rounds_;
  std::uint64_t requested_number_ = 0;
  std::atomic<std::uint64_t> pending_marker_count_ = 0;
};

}  // namespace quorate

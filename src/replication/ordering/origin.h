#pragma once

#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "replication/commit_stages.h"
#include "replication/messages.h"
#include "replication/options.h"
#include "replication/ordering/unlogged_barriers.h"
#include "replication/submission.h"

namespace quorate {

struct LocalSubmission {
  Submission submission;
  OutcomeCallback callback;
  BarrierScope barrier_scope = BarrierScope::commits;
  SubmissionTimes times;
};

// This node's submissions, from their arrival to their outcome. Each is sent in one epoch, again if
// the sequencer reports a gap. Once a later epoch's entry is applied, those without an outcome were
// never ordered, and never will be.
//
// The applier's thread calls complete_submissions(), and the protocol thread everything else.
class Origin {
 public:
  // `options` and `barriers` must outlive the origin.
  Origin(const ReplicaOptions& options, BootId boot, UnloggedBarriers& barriers,
         Epoch applied_epoch)
      : options_(options), boot_(boot), barriers_(barriers), applied_epoch_(applied_epoch) {}

  void add_submissions(std::vector<LocalSubmission> submissions, MonotonicTime current_time);
  // They share one entry.
  void add_logged_barriers(std::vector<OutcomeCallback> callbacks);
  // Returns the next message for the sequencer of `live_epoch`, if one is due. Pass nullopt while
  // no sequencer answers.
  [[nodiscard]] std::optional<SubmissionBatch> take_batch(std::optional<Epoch> live_epoch,
                                                          MonotonicTime current_time);
  void handle_gap(const SubmissionGap& gap, MonotonicTime current_time);
  // Takes outcomes by counter. Returns the times of the first of them, unless it was abandoned.
  std::optional<SubmissionTimes> complete_submissions(
      std::span<std::pair<std::uint64_t, Outcome>> outcomes);
  // Call it after the outcomes of the entries applied.
  void set_applied_epoch(Epoch epoch);
  // Ends every submission: with `unknown` if it may have an effect, otherwise with `refusal`.
  void abandon_submissions(OutcomeKind refusal);

  [[nodiscard]] bool awaits_log_entry() const {
    const std::scoped_lock lock(mutex_);
    return !pending_.empty();
  }
  [[nodiscard]] bool is_idle() const { return barriers_.is_idle() && !awaits_log_entry(); }
  [[nodiscard]] std::size_t get_pending_count() const {
    const std::scoped_lock lock(mutex_);
    return pending_.size();
  }

 private:
  struct PendingSubmissions {
    std::deque<LocalSubmission> submissions;
    // The length of the prefix that was sent.
    std::uint64_t sent_count = 0;
  };

  [[nodiscard]] std::uint64_t get_end_counter() const { return first_counter_ + pending_.size(); }
  [[nodiscard]] PendingSubmissions take_pending();
  // On the protocol thread. Precondition: mutex_ is held.
  void check_counters() const;

  const ReplicaOptions& options_;
  const BootId boot_;
  UnloggedBarriers& barriers_;
  Epoch applied_epoch_;
  // The first submission that was never sent.
  std::uint64_t unsent_counter_ = 1;
  MonotonicTime last_send_time_;
  MonotonicTime next_resend_time_;

  // Guards the members below. Not held during callbacks.
  mutable std::mutex mutex_;
  // Indexed by counter - first_counter_. A completed submission has no callback.
  std::deque<LocalSubmission> pending_;
  std::uint64_t first_counter_ = 1;
  // The next one to send, which a gap moves back.
  std::uint64_t send_counter_ = 1;
  std::size_t outstanding_byte_count_ = 0;
};

}  // namespace quorate

#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "replication/replica_context.h"

namespace quorate {

struct LocalSubmission {
  Submission submission;
  OutcomeCallback callback;
};

// This node's submissions, from their arrival to their outcome. Each is sent in one epoch, again if
// the sequencer reports a gap. Once a later epoch's entry is applied, those without an outcome were
// never ordered, and never will be.
class Origin {
 public:
  Origin(ReplicaContext& context, Epoch applied_epoch)
      : context_(context), applied_epoch_(applied_epoch) {}

  // Merges the barriers among `submissions` into one.
  void add_submissions(std::vector<LocalSubmission> submissions);
  // Returns the next message for the sequencer, if one is due.
  [[nodiscard]] std::optional<SubmissionBatch> take_batch();
  void handle_gap(const SubmissionGap& gap);
  void complete_submission(std::uint64_t counter, Outcome outcome);
  // Call it after the outcomes of the entries applied.
  void set_applied_epoch(Epoch epoch);
  // Ends every submission: with `unknown` if it may have an effect, otherwise with `refusal`.
  void abandon_submissions(OutcomeKind refusal);

  [[nodiscard]] bool is_idle() const { return pending_.empty(); }

 private:
  [[nodiscard]] std::uint64_t get_end_counter() const { return first_counter_ + pending_.size(); }
  [[nodiscard]] std::deque<LocalSubmission> take_pending();

  ReplicaContext& context_;
  Epoch applied_epoch_;
  // Indexed by counter - first_counter_. A completed submission has no callback.
  std::deque<LocalSubmission> pending_;
  std::uint64_t first_counter_ = 1;
  // The next one to send, which a gap moves back.
  std::uint64_t send_counter_ = 1;
  // The first one that was never sent.
  std::uint64_t unsent_counter_ = 1;
  std::size_t outstanding_byte_count_ = 0;
  MonotonicTime last_send_time_;
  MonotonicTime next_resend_time_;
};

}  // namespace quorate

#include "replication/ordering/origin.h"

#include <algorithm>

#include "common/assert.h"

namespace quorate {

void Origin::add_submissions(std::vector<LocalSubmission> submissions, MonotonicTime current_time) {
  std::vector<OutcomeCallback> logged_barriers;
  std::unique_lock lock(mutex_);
  for (LocalSubmission& local : submissions) {
    if (local.submission.kind == SubmissionKind::marker) {
      local.callback = barriers_.track_marker(std::move(local.callback));
    }
    if (local.submission.kind != SubmissionKind::barrier) {
      pending_.push_back(std::move(local));
    } else if (barriers_.can_complete(local.barrier_scope, current_time)) {
      barriers_.add_barrier(local.barrier_scope, std::move(local.callback));
    } else {
      logged_barriers.push_back(std::move(local.callback));
    }
  }
  lock.unlock();
  add_logged_barriers(std::move(logged_barriers));
}

void Origin::add_logged_barriers(std::vector<OutcomeCallback> callbacks) {
  if (callbacks.empty()) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  pending_.push_back({{.kind = SubmissionKind::barrier},
                      [callbacks = std::move(callbacks)](const Outcome& outcome) mutable {
                        for (OutcomeCallback& callback : callbacks) {
                          callback(outcome);
                        }
                      }});
}

std::optional<SubmissionBatch> Origin::take_batch(std::optional<Epoch> live_epoch,
                                                  MonotonicTime current_time) {
  const std::scoped_lock lock(mutex_);
  check_counters();
  if (pending_.empty() || applied_epoch_ != live_epoch) {
    return std::nullopt;
  }
  SubmissionBatch batch{.epoch = applied_epoch_,
                        .lowest_pending_counter = first_counter_,
                        .first_counter = send_counter_};
  for (std::size_t byte_count = 0;
       send_counter_ < get_end_counter() && byte_count < options_.target_batch_size;
       ++send_counter_) {
    auto& [submission, callback, barrier_scope, times] = pending_[send_counter_ - first_counter_];
    if (send_counter_ == unsent_counter_) {
      if (outstanding_byte_count_ >= options_.max_outstanding_byte_count) {
        break;
      }
      outstanding_byte_count_ += submission.get_size();
      ++unsent_counter_;
      times.send_time = current_time;
      // Barriers share a submission that has not passed through the inbox.
      if (submission.kind == SubmissionKind::barrier) {
        times.submit_time = current_time;
      }
    }
    byte_count += submission.get_size();
    batch.submissions.push_back(submission);
  }
  // If the last message was lost, only a further one reveals the gap.
  if (batch.submissions.empty() && current_time - last_send_time_ < options_.resend_timeout) {
    return std::nullopt;
  }
  last_send_time_ = current_time;
  return batch;
}

void Origin::handle_gap(const SubmissionGap& gap, MonotonicTime current_time) {
  const std::scoped_lock lock(mutex_);
  // Every message behind a lost one reports the same gap.
  if (gap.epoch == applied_epoch_ && gap.boot == boot_ && gap.expected_counter >= first_counter_ &&
      gap.expected_counter < send_counter_ && current_time >= next_resend_time_) {
    send_counter_ = gap.expected_counter;
    next_resend_time_ = current_time + options_.resend_timeout;
  }
}

std::optional<SubmissionTimes> Origin::complete_submissions(
    std::span<std::pair<std::uint64_t, Outcome>> outcomes) {
  std::vector<LocalSubmission> completed(outcomes.size());
  std::unique_lock lock(mutex_);
  for (std::size_t index = 0; index < outcomes.size(); ++index) {
    if (const std::uint64_t counter = outcomes[index].first; counter >= first_counter_) {
      std::swap(completed[index], pending_.at(counter - first_counter_));
      QUORATE_ASSERT(completed[index].callback != nullptr,
                     "the log has two outcomes for submission counter={}", counter);
      outstanding_byte_count_ -= completed[index].submission.get_size();
      // The sequencer accepts in order, so it has all earlier submissions. Should a late gap report
      // still move send_counter_ back, the sequencer drops the emptied ones as duplicates.
      send_counter_ = std::max(send_counter_, counter + 1);
    }
  }
  while (!pending_.empty() && !pending_.front().callback) {
    pending_.pop_front();
    ++first_counter_;
  }
  send_counter_ = std::max(send_counter_, first_counter_);
  lock.unlock();
  for (std::size_t index = 0; index < outcomes.size(); ++index) {
    if (completed[index].callback) {
      completed[index].callback(std::move(outcomes[index].second));
    }
  }
  return !completed.empty() && completed.front().callback ? std::optional(completed.front().times)
                                                          : std::nullopt;
}

void Origin::check_counters() const {
  QUORATE_ASSERT(
      first_counter_ <= send_counter_ && send_counter_ <= unsent_counter_ &&
          unsent_counter_ <= get_end_counter(),
      "first_counter={}, send_counter={}, unsent_counter={} and end_counter={} do not ascend",
      first_counter_, send_counter_, unsent_counter_, get_end_counter());
  QUORATE_ASSERT(first_counter_ < unsent_counter_ || outstanding_byte_count_ == 0,
                 "outstanding_byte_count={} without an outstanding submission",
                 outstanding_byte_count_);
}

Origin::PendingSubmissions Origin::take_pending() {
  const std::scoped_lock lock(mutex_);
  check_counters();
  const std::uint64_t sent_count = unsent_counter_ - first_counter_;
  first_counter_ = send_counter_ = unsent_counter_ = get_end_counter();
  outstanding_byte_count_ = 0;
  return {.submissions = std::exchange(pending_, {}), .sent_count = sent_count};
}

void Origin::set_applied_epoch(Epoch epoch) {
  if (std::exchange(applied_epoch_, epoch) == epoch) {
    return;
  }
  for (LocalSubmission& local : take_pending().submissions) {
    if (!local.callback) {
      continue;
    }
    // The new conflict index starts at the opening entry, after every such snapshot.
    if (local.submission.kind == SubmissionKind::write_set ||
        local.submission.kind == SubmissionKind::staged_write_set) {
      local.callback({.kind = OutcomeKind::snapshot_too_old});
    } else {
      const std::scoped_lock lock(mutex_);
      pending_.push_back(std::move(local));
    }
  }
}

void Origin::abandon_submissions(OutcomeKind refusal) {
  barriers_.abandon_barriers(refusal);
  auto [abandoned, sent_count] = take_pending();
  for (std::size_t index = 0; index < abandoned.size(); ++index) {
    LocalSubmission& local = abandoned[index];
    if (local.callback) {
      const bool may_have_effect =
          index < sent_count && local.submission.kind != SubmissionKind::barrier;
      local.callback({.kind = may_have_effect ? OutcomeKind::unknown : refusal});
    }
  }
}

}  // namespace quorate

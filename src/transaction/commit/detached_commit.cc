#include "transaction/commit/detached_commit.h"

#include <atomic>
#include <stdexcept>
#include <utility>

#include "common/assert.h"
#include "common/prefetch.h"
#include "runtime/fiber.h"
#include "transaction/transaction_services.h"

namespace quorate {

// Shared with the outcome's callback, which touches only this cache line. Either may end first.
struct DetachedCommit::Submission {
  // By the callback to deliver the outcome, or by the commit to abandon it.
  std::atomic<bool> is_claimed = false;
  Executor* executor = nullptr;
  // Only for the executor's thread. Null after the commit's destruction.
  DetachedCommit* commit = nullptr;
  std::span<const std::byte> working_set;
  // Neither is set after an interruption.
  SequenceNumber commit_sequence_number;
  std::unique_ptr<Outcome> rejection;
};

DetachedCommit::~DetachedCommit() {
  if (submission_) {
    submission_->is_claimed = true;
    submission_->commit = nullptr;
  }
}

void DetachedCommit::assign_write_set(TransactionServices& services, WriteSet write_set,
                                      const Snapshot& snapshot, MonotonicTime start_time) {
  QUORATE_ASSERT(!is_pending(), "a commit is detached before the previous one has finished");
  services_ = &services;
  write_set_ = std::move(write_set);
  snapshot_sequence_number_ = snapshot.get_sequence_number();
  snapshot_time_ = snapshot.get_expiry_clock();
  start_time_ = start_time;
}

void DetachedCommit::submit_write_set(const TransactionClient& client, Task continuation,
                                      std::span<const std::byte> working_set) {
  QUORATE_ASSERT(is_pending() && !submission_, "a detached commit is submitted twice");
  Executor& executor = get_fiber_executor(*get_current_fiber());
  submission_ = std::make_shared<Submission>();
  submission_->executor = &executor;
  submission_->commit = this;
  submission_->working_set = working_set;
  client_ = &client;
  continuation_ = std::move(continuation);
  wait_index_ = add_polled_wait(*this, outcome_grace_period, executor);
  services_->channel->submit_write_set(std::move(write_set_),
                                       [submission = submission_](Outcome outcome) mutable {
                                         deliver_outcome(std::move(submission), std::move(outcome));
                                       });
}

void DetachedCommit::deliver_outcome(std::shared_ptr<Submission> submission, Outcome outcome) {
  if (submission->is_claimed.exchange(true)) {
    return;
  }
  if (outcome.kind == OutcomeKind::committed) {
    submission->commit_sequence_number = outcome.sequence_number;
  } else {
    submission->rejection = std::make_unique<Outcome>(std::move(outcome));
  }
  Executor& executor = *submission->executor;
  executor.post([submission = std::move(submission)] {
    if (submission->commit != nullptr) {
      prefetch_bytes(submission->working_set.data(), submission->working_set.size());
      submission->commit->end_wait();
    }
  });
}

void DetachedCommit::poll_client() {
  if (client_->is_interrupted() && !submission_->is_claimed.exchange(true)) {
    submission_->executor->post([submission = submission_] {
      if (submission->commit != nullptr) {
        submission->commit->end_wait();
      }
    });
  }
}

void DetachedCommit::end_wait() {
  remove_polled_wait(wait_index_);
  std::exchange(continuation_, nullptr)();
}

SequenceNumber DetachedCommit::finish_commit() {
  TransactionServices& services = *std::exchange(services_, nullptr);
  const std::shared_ptr<Submission> submission = std::move(submission_);
  if (submission->rejection) [[unlikely]] {
    throw_rejection(services, std::move(*submission->rejection));
  }
  if (!submission->commit_sequence_number) [[unlikely]] {
    throw_interrupted_commit();
  }
  services.counters.count_commit(SystemClock().get_monotonic_time() - start_time_);
  return submission->commit_sequence_number;
}

void DetachedCommit::throw_rejection(TransactionServices& services, Outcome outcome) const {
  throw_if_unavailable(outcome.kind);
  if (outcome.kind != OutcomeKind::conflict && outcome.kind != OutcomeKind::locked &&
      outcome.kind != OutcomeKind::snapshot_too_old) {
    throw std::logic_error("the sequencer declined the write-set as malformed");
  }
  ConflictError conflict(std::move(outcome.verdict.conflicting_key),
                         outcome.verdict.winning_sequence_number, snapshot_sequence_number_);
  conflict.barrier_sequence_number = outcome.sequence_number;
  if (outcome.kind == OutcomeKind::conflict) {
    services.hot_keys.record_conflict(conflict.key, snapshot_time_);
    services.hot_keys.get_predictor().record_conflict(snapshot_sequence_number_,
                                                      outcome.sequence_number, snapshot_time_);
    ++services.counters.conflict_count;
  }
  throw ConflictError(std::move(conflict));
}

}  // namespace quorate

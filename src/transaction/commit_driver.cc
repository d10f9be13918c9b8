#include "transaction/commit_driver.h"

#include <stdexcept>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "common/random.h"
#include "runtime/submission_time.h"
#include "transaction/commit/commit_protocol.h"
#include "transaction/commit/fragment_pipeline.h"
#include "transaction/commit/revalidator.h"
#include "transaction/interruptible_wait.h"
#include "transaction/limits.h"
#include "transaction/replay/row_rounds.h"
#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

// A staged commit that is rejected more often releases its permit, so as not to keep others out.
constexpr int max_admitted_submission_count = 8;
// Certifying and applying this many keys delays other commits by about half a millisecond.
constexpr std::size_t min_bulk_key_count = 1000;

std::optional<StagingOptions> choose_staging(const RunningTransaction& transaction,
                                             const CommitOptions& options) {
  if ((options.replay_policy != ReplayPolicy::always_with_rounds ||
       transaction.trace.find_batch() == no_command) &&
      transaction.writes.get_encoded_size() <=
          (transaction.allows_revalidation ? staging_threshold : max_direct_mutations_size) &&
      transaction.writes.get_log_record_count() <= max_direct_log_record_count) {
    return std::nullopt;
  }
  const std::shared_ptr<const Snapshot> latest = transaction.services.storage.get_snapshot();
  return StagingOptions{.stage_id = generate_random_id(),
                        .expiry = latest->get_expiry_clock() + fragment_lifetime,
                        .recent_sequence_number = latest->get_sequence_number()};
}

class CommitDriver {
 public:
  CommitDriver(RunningTransaction& transaction, TransactionLocks& locks,
               const CommitOptions& options)
      : services_(transaction.services),
        workspace_(transaction),
        client_(transaction.client),
        locks_(locks),
        row_replayer_(options.row_replayer),
        staging_(choose_staging(transaction, options)),
        protocol_(workspace_, services_.hot_keys, options, staging_) {}
  CommitDriver(const CommitDriver&) = delete;
  CommitDriver& operator=(const CommitDriver&) = delete;
  // If the cleanup fails too, the fragments expire.
  ~CommitDriver() {
    if (std::optional<WriteSet> cleanup = protocol_.make_fragment_cleanup()) {
      services_.channel->submit_write_set(*std::move(cleanup), [](const Outcome&) {});
    }
  }

  // Returns nullopt if pending updates, or with `resolves_inserts` pending inserts, must be
  // resolved first. Nothing has then been written.
  std::optional<CommitResult> run_protocol(bool resolves_inserts) {
    // Those who have waited have changed its rows since, which only a batch can make up for.
    if (locks_.get_implicit_locks().has_exceeded_wait_budget() &&
        workspace_.trace.find_batch() == no_command) [[unlikely]] {
      throw_conflict({});
    }
    if (!staging_) {
      const std::size_t size = workspace_.writes.get_encoded_size();
      permit_ = size >= min_bulk_key_count &&
                        workspace_.writes.get_index().estimate_key_count() >= min_bulk_key_count
                    ? services_.admission->acquire_bulk_permit(size, client_)
                    : services_.admission->acquire_permit(size, client_);
    }
    while (!result_) {
      CommitProtocol::Action action;
      const auto take_action = [&] { action = protocol_.take_action(); };
      protocol_.is_large() ? run_on_reader_thread(take_action) : take_action();
      if ((resolves_inserts || locks_.get_transfers().has_pending_updates()) &&
          !permits_pending_writes(action)) {
        return std::nullopt;
      }
      std::visit([this](auto& alternative) { perform_action(alternative); }, action);
    }
    return std::move(result_);
  }

 private:
  // They get one direct submission. Anything else would compare their rows with a snapshot.
  [[nodiscard]] bool permits_pending_writes(const CommitProtocol::Action& action) const {
    const auto* finish = std::get_if<CommitProtocol::Finish>(&action);
    return finish != nullptr
               ? finish->outcome.kind != OutcomeKind::conflict
               : !has_submitted_ && std::holds_alternative<CommitProtocol::SubmitCommit>(action);
  }

  void perform_action(CommitProtocol::SubmitFragments& action) {
    throw_if_interrupted(client_);
    if (!fragments_) {
      fragments_ =
          std::make_unique<FragmentPipeline>(*services_.channel, *services_.admission, client_);
    }
    const std::size_t total_size = workspace_.writes.get_encoded_size();
    for (WriteSet& write_set : action.write_sets) {
      // Submitted fragments have taken half of their space.
      services_.admission->require_disk_space(total_size - std::min(staged_size_, total_size) / 2,
                                              workspace_.adds_rows);
      staged_size_ += write_set.mutations.size();
      fragments_->submit_fragments(std::move(write_set));
    }
    protocol_.handle_outcome(fragments_->await_oldest_outcome());
  }

  void perform_action(CommitProtocol::SubmitCommit& action) {
    absl::Cleanup withdraw_commit = [this] { protocol_.handle_unsent_commit(); };
    // A resubmission must not wait: its validation would go stale, and its implicit lock expire.
    if (staging_ && !has_submitted_) {
      permit_ = services_.admission->acquire_staged_commit_permit(client_);
    }
    if (staging_ && ++staged_submission_count_ > max_admitted_submission_count) {
      permit_ = nullptr;
    }
    if (!staging_ && !has_submitted_) {
      locks_.get_transfers().reserve_successors();
    }
    const bool has_claim =
        locks_.attach_claim(action.write_set.read_set, action.write_set.is_staged);
    await_commit(has_claim, [&](OutcomeCallback callback) {
      std::move(withdraw_commit).Cancel();
      services_.channel->submit_write_set(std::move(action.write_set), std::move(callback));
      locks_.get_transfers().send_offers();
    });
  }

  void perform_action(CommitProtocol::SubmitReplay& action) {
    ++services_.counters.forwarded_count;
    std::string claim;
    const bool has_claim = locks_.attach_claim(claim);
    action.request.append(claim);
    await_commit(has_claim, [&](OutcomeCallback callback) {
      services_.channel->submit_forwarded_request(std::move(action.request), std::move(callback));
    });
  }

  void perform_action(const CommitProtocol::Revalidate& action) {
    throw_if_interrupted(client_);
    ++services_.counters.revalidation_count;
    if (action.is_round) {
      return run_round(action);
    }
    if (!revalidator_) {
      revalidator_ = std::make_unique<Revalidator>(workspace_, services_.storage,
                                                   *services_.channel, services_.counters, client_);
    }
    protocol_.handle_outcome(revalidator_->decide_outcome(action.reads));
  }

  void run_round(const CommitProtocol::Revalidate& action) {
    if (!rounds_) {
      rounds_ = std::make_unique<RowRounds>(
          workspace_, locks_, *row_replayer_,
          staging_ ? staging_->get_fragment_prefix() : std::string(key_space_end));
    }
    Outcome outcome = rounds_->run_round(action.forced_row_step, action.max_locked_row_count);
    run_on_reader_thread([&] { protocol_.handle_outcome(std::move(outcome)); });
  }

  void perform_action(CommitProtocol::LockKeys& action) {
    // A few round trips usually suffice. This much is lost if the origin dies.
    constexpr Duration lifetime = std::chrono::milliseconds(500);
    if (ImplicitLocks& implicit_locks = locks_.get_implicit_locks();
        !implicit_locks.holds_intervals()) {
      implicit_locks.lock_intervals(
          action.keys ? cover_rows(action.keys->get_intervals())
                      : implicit_locks.cover_keys(protocol_.get_conflicting_key()),
          lifetime, lifetime, {},
          action.has_wait_budget ? implicit_locks.take_wait_budget() : Duration::zero());
    }
    protocol_.handle_outcome({});
  }

  void perform_action(const CommitProtocol::AwaitLock& action) {
    // The holder may need this permit for its own commit.
    const bool had_permit = std::exchange(permit_, nullptr) != nullptr;
    if (action.key.empty()) {
      locks_.wait_for_grants();
    } else {
      locks_.get_implicit_locks().wait_for_write_lock(
          action.key, staging_.has_value(), action.may_take_turn, locks_.get_unchanged_rows());
    }
    // Any number of commits may have waited for one lock.
    if (staging_ && had_permit) {
      permit_ = services_.admission->acquire_staged_commit_permit(client_, /*has_waited=*/true);
    }
    protocol_.handle_outcome({});
  }

  void perform_action(CommitProtocol::Finish& action) {
    Outcome& outcome = action.outcome;
    throw_if_unavailable(outcome.kind);
    if (outcome.kind == OutcomeKind::conflict) {
      throw_conflict(std::move(outcome));
    }
    if (outcome.kind != OutcomeKind::committed) {
      throw std::logic_error("the sequencer declined the write-set as malformed");
    }
    if (permit_) {
      permit_->has_committed = true;
    }
    locks_.finish_commit();
    services_.counters.count_commit(SystemClock().get_monotonic_time() - submission_time_);
    result_ = {outcome.sequence_number,
               action.is_replayed ? std::optional(std::move(outcome.result)) : std::nullopt};
  }

  void await_commit(bool has_claim, const auto& submit) {
    if (std::exchange(has_submitted_, true) || staging_) {
      throw_if_interrupted(client_);
    }
    protocol_.handle_outcome(wait_for_commit_outcome(client_, [&](OutcomeCallback callback) {
      if (has_claim) {
        callback = [is_decided = locks_.get_session().track_commit(),
                    deliver = std::move(callback)](Outcome outcome) mutable {
          *is_decided = true;
          std::move(deliver)(std::move(outcome));
        };
      }
      record_submission_time();
      submit(std::move(callback));
    }));
  }

  [[noreturn]] void throw_conflict(Outcome outcome) {
    if (outcome.verdict.conflicting_key == lost_lock_key) {
      // A deadlock has its own error.
      locks_.wait_for_grants();
    }
    // Such a loss is the cause of any change of a locked row.
    locks_.throw_if_lock_lost();
    ConflictError conflict(std::move(outcome.verdict.conflicting_key),
                           outcome.verdict.winning_sequence_number,
                           workspace_.snapshot->get_sequence_number());
    conflict.barrier_sequence_number = outcome.sequence_number;
    conflict.is_key_hot = protocol_.was_conflicting_key_hot();
    conflict.was_staged = staging_.has_value();
    conflict.has_exceeded_wait_budget = locks_.get_implicit_locks().has_exceeded_wait_budget();
    ++services_.counters.conflict_count;
    locks_.get_implicit_locks().record_conflict(conflict, /*is_at_commit=*/true);
    throw ConflictError(std::move(conflict));
  }

  TransactionServices& services_;
  RunningTransaction& workspace_;
  TransactionClient* client_;
  TransactionLocks& locks_;
  RowReplayer* row_replayer_;
  const MonotonicTime submission_time_ = SystemClock().get_monotonic_time();
  const std::optional<StagingOptions> staging_;
  CommitProtocol protocol_;
  AdmissionPermit permit_;
  std::unique_ptr<Revalidator> revalidator_;
  std::unique_ptr<RowRounds> rounds_;
  std::unique_ptr<FragmentPipeline> fragments_;
  std::size_t staged_size_ = 0;
  int staged_submission_count_ = 0;
  bool has_submitted_ = false;
  std::optional<CommitResult> result_;
};

}  // namespace

CommitResult drive_commit(RunningTransaction& transaction, TransactionLocks& locks,
                          const CommitOptions& options) {
  PendingInserts& inserts = locks.get_pending_inserts();
  bool resolves_inserts =
      !inserts.is_empty() && transaction.isolation_level == IsolationLevel::read_committed;
  while (true) {
    // The sequencer certifies only from the current snapshot, which resolve_updates() advances.
    locks.validate_unlocked_writes();
    inserts.certify_parents();
    if (std::optional<CommitResult> result =
            CommitDriver(transaction, locks, options).run_protocol(resolves_inserts)) {
      return *std::move(result);
    }
    const bool has_inserts = inserts.wait_for_grants();
    inserts.validate_keys(*transaction.get_latest_snapshot());
    locks.get_transfers().resolve_updates();
    if (has_inserts) {
      transaction.refresh_snapshot();
    }
    resolves_inserts = false;
  }
}

}  // namespace quorate

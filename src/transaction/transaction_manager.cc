#include "transaction/transaction_manager.h"

#include <algorithm>
#include <utility>

#include "transaction/interruptible_wait.h"
#include "transaction/rerun_worker.h"
#include "transaction/reservations.h"
#include "transaction/transaction_state.h"

namespace quorate {
namespace {

[[noreturn]] void throw_refusal(bool is_outside_primary, const TransactionOptions& options) {
  if (is_outside_primary && options.starts_with_write) {
    throw NotPrimaryError();
  }
  throw NotSyncedError();
}

}  // namespace

void TransactionManager::State::count_commit(MonotonicTime submission_time) {
  const Duration wait = SystemClock().get_monotonic_time() - submission_time;
  const auto bound = std::ranges::lower_bound(
      commit_wait_bucket_milliseconds, std::chrono::ceil<std::chrono::milliseconds>(wait).count());
  ++commit_wait_counts[bound - commit_wait_bucket_milliseconds.begin()];
  commit_wait_microseconds += wait.count();
}

TransactionManager::TransactionManager(std::unique_ptr<CommitChannel> channel, Storage& storage)
    : state_(new State{.channel = std::move(channel), .storage = storage}) {
  state_->rerun_worker = std::make_shared<RerunWorker>(*state_);
  state_->channel->set_forwarded_request_handler(
      [worker = state_->rerun_worker](std::shared_ptr<OrderingService> service,
                                      std::vector<ForwardedRequest> requests) {
        worker->enqueue(std::move(service), std::move(requests));
      });
}

TransactionManager::~TransactionManager() {
  state_->rerun_worker->stop();
}

Transaction TransactionManager::begin(const TransactionOptions& options) {
  CommitChannel& channel = *state_->channel;
  if (const NodeState node_state = channel.get_state(); node_state != NodeState::synced) {
    const bool is_stale_read = options.allows_stale_reads && !options.is_linearizable &&
                               !options.starts_with_write && channel.can_serve_stale_reads();
    if (!is_stale_read) {
      throw_refusal(node_state == NodeState::non_primary, options);
    }
  }
  SequenceNumber barrier_sequence_number = options.barrier_sequence_number;
  if (options.is_linearizable && !barrier_sequence_number) {
    const Outcome outcome = wait_for_auxiliary_outcome(
        options.client,
        [&](OutcomeCallback callback) { channel.submit_barrier(std::move(callback)); });
    if (outcome.kind != OutcomeKind::committed) {
      throw_refusal(outcome.kind == OutcomeKind::not_primary, options);
    }
    barrier_sequence_number = outcome.sequence_number;
  }
  std::shared_ptr<const Snapshot> snapshot = state_->storage.get_snapshot();
  // The node may have discarded its data for a state transfer while this thread was paused.
  if (snapshot->get_sequence_number() < std::max(barrier_sequence_number, SequenceNumber{1})) {
    throw NotSyncedError();
  }
  auto transaction =
      std::make_unique<Transaction::State>(*state_, std::move(snapshot), options.isolation_level);
  transaction->client = options.client;
  transaction->allows_revalidation = options.allows_revalidation;
  if (options.is_retried_by_client) {
    transaction->is_retried_by_client = true;
    transaction->start_time = SystemClock().get_monotonic_time();
  }
  return Transaction(std::move(transaction));
}

std::optional<std::string> TransactionManager::forward_to_sequencer(
    std::string request, const TransactionClient* client) {
  ++state_->forwarded_count;
  const MonotonicTime submission_time = SystemClock().get_monotonic_time();
  Outcome outcome =
      forward_request(*state_->channel, RequestKind::execution, std::move(request), client);
  throw_if_unavailable(outcome.kind);
  if (outcome.kind != OutcomeKind::committed) {
    state_->contention.record_decline(state_->storage.get_snapshot()->get_timestamp());
    return std::nullopt;
  }
  state_->count_commit(submission_time);
  return std::move(outcome.result);
}

void TransactionManager::set_forwarded_request_executor(ForwardedRequestExecutor* executor) {
  state_->rerun_worker->set_executor(executor);
}

void TransactionManager::set_write_memory_limit(std::size_t byte_count,
                                                std::filesystem::path spill_directory) {
  const std::scoped_lock lock(state_->write_memory.mutex);
  state_->write_memory.capacity = byte_count;
  state_->write_memory.spill_directory = std::move(spill_directory);
}

bool TransactionManager::handle_marker(std::string_view payload) {
  return apply_reservation_marker(*state_, payload);
}

AdmissionQueue& TransactionManager::get_admission_queue() const {
  return *state_->admission;
}

TransactionStatistics TransactionManager::get_statistics() const {
  TransactionStatistics statistics{.conflict_count = state_->conflict_count,
                                   .revalidation_count = state_->revalidation_count,
                                   .forwarded_count = state_->forwarded_count,
                                   .rerun_count = state_->rerun_count,
                                   .reservation_count = state_->reservation_count,
                                   .commit_wait_sum = Duration(state_->commit_wait_microseconds)};
  for (std::size_t index = 0; index < commit_wait_bucket_count; ++index) {
    statistics.commit_wait_counts[index] = state_->commit_wait_counts[index];
    statistics.commit_count += statistics.commit_wait_counts[index];
  }
  return statistics;
}

std::vector<KeyConflictCount> TransactionManager::get_most_conflicting_keys() const {
  return state_->contention.get_most_conflicting_keys();
}

}  // namespace quorate

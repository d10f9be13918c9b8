#include "transaction/transaction_manager.h"

#include <algorithm>
#include <utility>

#include "replication/ordering/batch_replay.h"
#include "runtime/fiber.h"
#include "transaction/barrier.h"
#include "transaction/interruptible_wait.h"
#include "transaction/read_prefetch.h"
#include "transaction/replay/replay_worker.h"
#include "transaction/transaction_services.h"

namespace quorate {
namespace {

// A synced node has applied every entry that was stable 2 s ago.
constexpr std::chrono::seconds position_timeout(3);
constexpr Duration min_position_poll_interval = std::chrono::microseconds(200);
constexpr Duration max_position_poll_interval = std::chrono::milliseconds(25);

[[noreturn]] void throw_refusal(bool is_outside_primary, const TransactionOptions& options) {
  if (is_outside_primary && options.starts_with_write) {
    throw NotPrimaryError();
  }
  throw NotSyncedError();
}

}  // namespace

TransactionManager::TransactionManager(Replica& replica, Storage& storage)
    : TransactionManager(make_replica_channel(replica), storage) {}

TransactionManager::TransactionManager(std::unique_ptr<CommitChannel> channel, Storage& storage)
    : services_(new TransactionServices{.channel = std::move(channel), .storage = storage}),
      replay_worker_(std::make_shared<ReplayWorker>(*services_)) {
  services_->channel->set_forwarded_request_handler(
      [worker = replay_worker_](std::shared_ptr<OrderingService> service,
                                std::vector<ForwardedRequest> requests) {
        worker->enqueue_requests(std::move(service), std::move(requests));
      });
}

TransactionManager::~TransactionManager() {
  replay_worker_->stop_thread();
}

Transaction TransactionManager::begin(const TransactionOptions& options) {
  CommitChannel& channel = *services_->channel;
  if (const NodeState node_state = channel.get_state(); node_state != NodeState::synced) {
    const bool is_stale_read = options.allows_stale_reads && !options.is_linearizable &&
                               !options.starts_with_write && channel.can_serve_stale_reads();
    if (!is_stale_read) {
      throw_refusal(node_state == NodeState::non_primary, options);
    }
  }
  SequenceNumber barrier_sequence_number = options.barrier_sequence_number;
  if (options.is_linearizable && !barrier_sequence_number) {
    const Outcome outcome = wait_for_barrier_outcome(
        *services_, options.client,
        options.reads_only_catalog ? BarrierScope::commits : BarrierScope::commits_and_time);
    if (outcome.kind != OutcomeKind::committed) {
      throw_refusal(outcome.kind == OutcomeKind::not_primary, options);
    }
    barrier_sequence_number = outcome.sequence_number;
  }
  if (options.imported_snapshot != nullptr) [[unlikely]] {
    return {*services_, *options.imported_snapshot, options};
  }
  const std::uint64_t release_position = options.isolation_level == IsolationLevel::read_committed
                                             ? services_->lock_client.get_release_position()
                                             : 0;
  std::shared_ptr<const Snapshot> snapshot = services_->storage.get_snapshot();
  // The node may have discarded its data for a state transfer while this thread was paused.
  if (snapshot->get_sequence_number() < std::max(barrier_sequence_number, SequenceNumber{1})) {
    throw NotSyncedError();
  }
  return {*services_, std::move(snapshot), options, release_position};
}

SequenceNumber TransactionManager::wait_for_position(ClientPosition position,
                                                     const TransactionOptions& options) {
  const WaitScope wait(WaitEvent::barrier);
  const MonotonicTime start_time = SystemClock().get_monotonic_time();
  while (true) {
    const StorageState state = services_->storage.get_applied_state();
    const PositionHistory history = decode_applied_view(state).position_history;
    const std::optional<SequenceNumber> entry = history.find_sequence_number(position);
    if (entry && *entry <= state.position.sequence_number) {
      return *entry;
    }
    if (const NodeState node_state = services_->channel->get_state();
        node_state != NodeState::synced) {
      throw_refusal(node_state == NodeState::non_primary, options);
    }
    if (!entry) {
      throw TransactionError(
          "55000", fmt::format("quorate.min_sequence_number={} belongs to a history that a restore "
                               "or recovery has abandoned; this history starts at position {}",
                               position, history.first_position));
    }
    const Duration elapsed_time = SystemClock().get_monotonic_time() - start_time;
    if (elapsed_time >= position_timeout) {
      throw TransactionError(
          "57P03", fmt::format("the node has not reached quorate.min_sequence_number={} within {} "
                               "s; its position is {}",
                               position, position_timeout.count(),
                               history.get_position(state.position.sequence_number)));
    }
    throw_if_interrupted(options.client);
    // The interval grows, so that many sessions cannot keep a lagging node busy.
    sleep_for(std::clamp(elapsed_time / 8, min_position_poll_interval, max_position_poll_interval));
  }
}

ClientPosition TransactionManager::get_client_position(SequenceNumber sequence_number) const {
  return decode_applied_view(services_->storage.get_applied_state())
      .position_history.get_position(sequence_number);
}

ClusterVersion TransactionManager::get_applied_cluster_version() const {
  return decode_applied_view(services_->storage.get_applied_state()).cluster_version;
}

void TransactionManager::set_replay_executor(ReplayExecutor* executor) {
  replay_worker_->set_executor(executor);
}

void TransactionManager::set_write_memory_limit(std::size_t byte_count,
                                                std::filesystem::path spill_directory) {
  const std::scoped_lock lock(services_->write_memory.mutex);
  services_->write_memory.capacity = byte_count;
  services_->write_memory.spill_directory = std::move(spill_directory);
}

void TransactionManager::record_catalog_without_expiry(SequenceNumber catalog_version) {
  services_->catalog_version_without_expiry = catalog_version;
}

bool TransactionManager::handle_marker(std::string_view payload) {
  return services_->lock_client.handle_marker(payload);
}

void TransactionManager::handle_state_change(NodeState node_state) {
  report_state_change(services_->lock_client, node_state);
}

NodeKind TransactionManager::get_node_kind() const {
  return services_->channel->get_kind();
}

LockClient& TransactionManager::get_lock_client() const {
  return services_->lock_client;
}

void TransactionManager::wait_for_submissions(const TransactionClient* client) {
  const WaitScope wait(WaitEvent::barrier);
  wait_for_outcome(client, outcome_grace_period, [this](OutcomeCallback callback) {
    services_->channel->submit_barrier(BarrierScope::commits, std::move(callback));
  });
}

std::vector<QueuedLock> TransactionManager::list_locks(TransactionClient* client) {
  services_->lock_client.request_report();
  wait_for_submissions(client);
  throw_if_interrupted(client);
  return list_applied_locks();
}

std::vector<QueuedLock> TransactionManager::list_applied_locks() {
  std::vector<QueuedLock> locks = services_->lock_client.list_locks();
  // A request without a boot has not reached the sequencer, so it is in no queue yet. A cached
  // lock belongs to no session.
  std::erase_if(locks, [](const QueuedLock& lock) {
    return lock.request.boot == BootId{} || lock.request.kind == LockKind::cached;
  });
  return locks;
}

std::vector<std::int32_t> TransactionManager::list_blocking_processes(std::int32_t process_id,
                                                                      TransactionClient* client) {
  wait_for_submissions(client);
  throw_if_interrupted(client);
  const auto process_ids = services_->lock_client.list_blocking_processes(process_id);
  return {process_ids.begin(), process_ids.end()};
}

std::optional<WallTime> TransactionManager::read_entry_timestamp(
    SequenceNumber sequence_number) const {
  return services_->channel->read_entry_timestamp(sequence_number);
}

std::optional<OrderedTail> TransactionManager::read_applied_commits(SequenceNumber after,
                                                                    SequenceNumber through) const {
  return services_->channel->read_applied_commits(after, through);
}

void TransactionManager::prefetch_reads(std::span<const PredictedRead> reads,
                                        const TransactionClient& client,
                                        absl::FunctionRef<void()> wait) {
  if (reads.empty()) {
    wait();
    return;
  }
  services_->counters.predicted_read_count += reads.size();
  quorate::prefetch_reads(*services_->storage.get_snapshot(), reads, client, wait);
}

SequenceNumber TransactionManager::get_applied_sequence_number() const {
  return services_->storage.get_snapshot()->get_sequence_number();
}

AdmissionQueue& TransactionManager::get_admission_queue() const {
  return *services_->admission;
}

TransactionStatistics TransactionManager::get_statistics() const {
  return services_->counters.get_statistics();
}

std::vector<KeyConflictCount> TransactionManager::get_most_conflicting_keys() const {
  return services_->hot_keys.get_most_conflicting_keys();
}

}  // namespace quorate

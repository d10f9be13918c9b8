#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "group/position_history.h"
#include "locking/lock_queues.h"
#include "replication/submission.h"
#include "transaction/statistics.h"
#include "transaction/transaction.h"

namespace quorate {

class AdmissionQueue;
class CommitChannel;
class LockClient;
class ReplayExecutor;
class ReplayWorker;
struct PredictedRead;
class Replica;
class Storage;
enum class NodeKind : std::uint8_t;
enum class NodeState : std::uint8_t;

// One per node. Thread-safe. Must outlive its transactions.
class TransactionManager {
 public:
  // Both must outlive the manager. Construct it before Replica::start().
  TransactionManager(Replica& replica, Storage& storage);
  TransactionManager(std::unique_ptr<CommitChannel> channel, Storage& storage);
  ~TransactionManager();

  // Takes the snapshot, so call it at the first statement rather than at BEGIN. Waits if
  // linearizable. Throws NotSyncedError.
  [[nodiscard]] Transaction begin(const TransactionOptions& options = {});

  // Waits until this node has applied `position`, and returns an entry that includes it. Throws as
  // begin(options) does if it has to wait on a node that is not synced, 57P03 after a timeout, and
  // 55000 for a position that this history has abandoned.
  [[nodiscard]] SequenceNumber wait_for_position(ClientPosition position,
                                                 const TransactionOptions& options);
  // Precondition: this node has applied `sequence_number`.
  [[nodiscard]] ClientPosition get_client_position(SequenceNumber sequence_number) const;
  [[nodiscard]] ClusterVersion get_applied_cluster_version() const;

  // Without an executor, every replay is declined. Waits until the previous one is not in use.
  void set_replay_executor(ReplayExecutor* executor);

  // See WriteMemoryPool. Unlimited by default. Call it before the first transaction.
  void set_write_memory_limit(std::size_t byte_count, std::filesystem::path spill_directory = {});
  // No table has a ttl at that catalog version, so barriers need not advance the log's timestamp.
  void record_catalog_without_expiry(SequenceNumber catalog_version);
  // Call from ReplicaHooks::handle_marker. Returns false if the marker is another module's.
  bool handle_marker(std::string_view payload);
  // Call from ReplicaHooks::handle_state_change.
  void handle_state_change(NodeState node_state);
  // For add_lock_hooks().
  [[nodiscard]] LockClient& get_lock_client() const;
  [[nodiscard]] NodeKind get_node_kind() const;

  // Waits until this node has applied its earlier lock commands, or has given them up. An
  // interruption of `client`, which may be null, ends the wait without an error.
  void wait_for_submissions(const TransactionClient* client);
  // Waits for a barrier, and returns the cluster's granted and waiting lock requests.
  [[nodiscard]] std::vector<QueuedLock> list_locks(TransactionClient* client = nullptr);
  // The same without a barrier.
  [[nodiscard]] std::vector<QueuedLock> list_applied_locks();
  // As LockClient::list_blocking_processes(), after a barrier.
  [[nodiscard]] std::vector<std::int32_t> list_blocking_processes(std::int32_t process_id,
                                                                  TransactionClient* client);
  // As Replica::read_entry_timestamp().
  [[nodiscard]] std::optional<WallTime> read_entry_timestamp(SequenceNumber sequence_number) const;
  // As Replica::read_applied_commits().
  [[nodiscard]] std::optional<OrderedTail> read_applied_commits(SequenceNumber after,
                                                                SequenceNumber through) const;
  // In any state of the node.
  [[nodiscard]] SequenceNumber get_applied_sequence_number() const;
  [[nodiscard]] AdmissionQueue& get_admission_queue() const;
  // See read_prefetch.h. Uses the latest snapshot.
  void prefetch_reads(std::span<const PredictedRead> reads, const TransactionClient& client,
                      absl::FunctionRef<void()> wait);
  [[nodiscard]] TransactionStatistics get_statistics() const;
  // Approximate counts of the conflicts that this node's transactions lost, highest first.
  [[nodiscard]] std::vector<KeyConflictCount> get_most_conflicting_keys() const;

 private:
  friend class DirectWorkspace;

  std::unique_ptr<TransactionServices> services_;
  // Shared with the channel's handler, which may outlive the manager.
  std::shared_ptr<ReplayWorker> replay_worker_;
};

}  // namespace quorate

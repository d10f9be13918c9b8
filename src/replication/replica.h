#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>

#include "common/executor.h"
#include "replication/cluster_load.h"
#include "replication/options.h"
#include "replication/status.h"
#include "replication/submission.h"
#include "replication/transfer/checkpoint_read.h"

namespace quorate {

class FileSystem;
class Log;
class Network;
class Snapshot;
class Storage;
struct GrantNotice;
struct QueuedLock;
struct Submission;

// Everything nondeterministic that a replica uses. All of it must outlive the replica.
struct ReplicaEnvironment {
  const Clock& clock;
  Network& network;
  Log& log;
  Storage& storage;
  // Never blocks. The network delivers on it.
  Executor& protocol_executor;
  Executor& log_executor;
  Executor& apply_executor;
  // Donors' reads, checkpoints and staging.
  Executor& background_executor;
  // Encodes and compresses what is donated. Never waits for the disk.
  Executor& compression_executor;
  // Log eviction, and measuring the disk's free space and the storage's debt.
  Executor& maintenance_executor;
  // For the RuntimeRecord. Without it, every start is unconfirmed.
  FileSystem* runtime_directory = nullptr;
  std::string kernel_boot_id;
  // Connects the nodes of kind "replica" to their parents. Without it, a voter has no children.
  Network* tree_network = nullptr;
};

using MarkerHandler =
    absl::AnyInvocable<void(std::string_view payload, std::shared_ptr<const Snapshot>)>;

// All optional except handle_fatal_error.
struct ReplicaHooks {
  // The log or storage failed. The replica has gone silent, and the process must exit.
  // Invoked on the protocol thread.
  absl::AnyInvocable<void(absl::Status)> handle_fatal_error;
  // Invoked on the protocol thread.
  absl::AnyInvocable<void(NodeState)> handle_state_change;
  // The node has been catching up for quorum_loss_timeout, so nothing should wait for its applier.
  // Invoked on the protocol thread, once per such period.
  absl::AnyInvocable<void()> abandon_waits;
  // Invoked on the applier thread of every node that applies a marker, with the storage at the end
  // of the marker's batch: the same sequence number on all nodes. Must not block.
  MarkerHandler handle_marker;
  // Invoked on the applier thread before a checkpoint replaces entries, and so their markers.
  absl::AnyInvocable<void()> handle_log_gap;
  // Invoked on the applier thread of a new sequencer, which has applied its opening entry. See
  // LockService::inherit_locks().
  absl::AnyInvocable<std::vector<QueuedLock>()> list_logged_locks;
  // Invoked on the protocol thread, for a notice of the current epoch.
  absl::AnyInvocable<void(const GrantNotice&)> handle_grant_notice;
  // The disk has room for a snapshot only without the present data, and the other nodes are a
  // synced quorum. Stop the replica, call Storage::discard_all() and open a new replica, which
  // keeps its log and resumes the transfer. Invoked on the protocol thread, repeatedly.
  absl::AnyInvocable<void()> request_data_discard;
  // A TreeReplica's index or the cluster's history has changed since it first served clients, whose
  // process and transaction identifiers depend on both. It stays non_primary: stop it and open a
  // new replica. Invoked on the protocol thread, once.
  absl::AnyInvocable<void()> request_restart;
  // Invoked on the protocol thread: every few ticks while the node is synced, and once afterwards.
  absl::AnyInvocable<void(ClusterLoad)> handle_cluster_load;
  // Invoked on the protocol thread for a peer's send_direct_message(). May throw DecodeError.
  absl::AnyInvocable<void(NodeId sender, std::string_view payload)> handle_direct_message;
};

// One node of the replicated state machine: a Voter, or a TreeReplica outside the view.
// Every method is thread-safe and, unless it says so,
// does not block. A StatusCallback runs on the protocol thread. Stop the executors before
// destroying the replica.
class Replica {
 public:
  using StatusCallback = absl::AnyInvocable<void(absl::Status)>;
  using ConfigurationEdit = absl::AnyInvocable<void(std::vector<NodeDescriptor>& nodes)>;

  // Reconciles the log with the storage, synchronously. Call start() once the hooks can run.
  static absl::StatusOr<std::unique_ptr<Replica>> open(const ReplicaOptions& options,
                                                       const ReplicaEnvironment& environment,
                                                       ReplicaHooks hooks);
  virtual ~Replica() = default;

  // Call before start(). Without a handler, this node declines forwarded requests.
  virtual void set_forwarded_request_handler(ForwardedRequestHandler handler) = 0;
  virtual void start() = 0;

  // One atomic load. A replica's kind follows the registry.
  [[nodiscard]] virtual NodeKind get_kind() const = 0;
  // Cheap. Serve clients only while it is `synced`, and read it before the snapshot.
  [[nodiscard]] virtual NodeState get_state() const = 0;
  // True while the node is non_primary and was synced directly before, so that its storage holds a
  // prefix that clients have already been served.
  [[nodiscard]] virtual bool can_serve_stale_reads() const = 0;
  // One atomic load. The stable version: at least that of every snapshot taken before the call, and
  // at most that of every entry submitted after it.
  [[nodiscard]] virtual ClusterVersion get_cluster_version() const = 0;
  // The current time by the nodes' clocks, which one fast clock cannot raise.
  [[nodiscard]] virtual WallTime estimate_earliest_time() const = 0;
  // The same, but one slow clock cannot lower it. While the clocks are behind the expiry clock, at
  // least that clock plus the time for which it has stood still, because it may later make up for
  // that time.
  [[nodiscard]] virtual WallTime estimate_lifetime_start() const = 0;
  // At most a few ticks old.
  [[nodiscard]] virtual ReplicaStatus get_status() const = 0;

  // Precondition: at most max_submission_size bytes, as for the next two.
  void submit_write_set(WriteSet write_set, OutcomeCallback callback);
  // Runs `request` through the sequencer's ForwardedRequestHandler, with at most one effect.
  void submit_forwarded_request(std::string request, OutcomeCallback callback);
  // Orders `payload` for every node's handle_marker.
  void submit_marker(std::string payload, OutcomeCallback callback);
  // After `committed`, the storage satisfies `scope`, and this node's earlier markers have their
  // outcomes. The other outcomes are not_primary and not_synced.
  void submit_barrier(BarrierScope scope, OutcomeCallback callback);
  // Bypasses the log. The message may be lost.
  virtual void send_direct_message(NodeId destination, std::string payload) = 0;
  // Blocks for the disk. Returns the commits with mutations after `after`, at least one batch's and
  // at most through `through`. That is greater, and the sequence number of a snapshot of the
  // storage. The result starts with a whole batch. Nullopt if the log does not have those commits.
  [[nodiscard]] virtual std::optional<OrderedTail> read_applied_commits(
      SequenceNumber after, SequenceNumber through) const = 0;
  // Blocks for the disk. The timestamp of an applied entry's batch, unless the log lacks it.
  [[nodiscard]] virtual std::optional<WallTime> read_entry_timestamp(
      SequenceNumber sequence_number) const = 0;

  // Creates the cluster from options.nodes. AlreadyExists if any node has data, Unavailable naming
  // a node that is absent. OK once this node is synced.
  virtual void initialize_cluster(StatusCallback callback) = 0;
  // Applies `edit` to the latest configuration, so that concurrent changes never undo each other;
  // OK once the result is stable. Only the sequencer accepts it, others answer Unavailable, as does
  // a sequencer that first has to hand over because it loses its weight; retry on the current
  // sequencer. Add a node with weight 0, and raise that once the node is synced. From
  // cluster version 6 on, `mutations` commit atomically with the change, without certification.
  virtual void change_configuration(ConfigurationEdit edit, StatusCallback callback,
                                    std::string mutations) = 0;
  void change_configuration(ConfigurationEdit edit, StatusCallback callback) {
    change_configuration(std::move(edit), std::move(callback), {});
  }
  // See GroupMember::move_sequencer(). A successful handover ends after the callback.
  virtual void move_sequencer(NodeId node, StatusCallback callback) = 0;
  // Attests that the disk was not restored, which confirms this process under the restart rule.
  virtual void confirm_process(absl::AnyInvocable<void(bool was_confirmed)> callback) = 0;
  // Refuses new submissions, waits for the pending ones, hands the sequencer's role over and leaves
  // the view. Gives up after quorum_loss_timeout. The callback always receives OK.
  virtual void leave_group(StatusCallback callback) = 0;
  // For these three, see CheckpointLeases. `connection` expires when the client's has closed.
  virtual void begin_backup(std::weak_ptr<const void> connection,
                            ManifestHandler handle_manifest) = 0;
  virtual void read_backup(std::weak_ptr<const void> connection, const CheckpointRead& read,
                           ChunkHandler handle_chunk) = 0;
  virtual void update_backup(std::uint64_t checkpoint_id, bool is_complete,
                             ManifestHandler handle_manifest) = 0;
  // Keeps the log from this entry on while disk space allows, for archiving. Zero removes the pin.
  // The second pin is for an archiver that may never start, and yields before any query suffers.
  // A call before start() precedes the first eviction.
  virtual void pin_log(SequenceNumber first_sequence_number,
                       SequenceNumber yielding_sequence_number) = 0;
  // Joiners prefer other donors to a degraded node. Precondition: start() has been called.
  virtual void set_degraded(bool is_degraded) = 0;

 private:
  virtual void submit(Submission submission, OutcomeCallback callback,
                      BarrierScope barrier_scope) = 0;
};

}  // namespace quorate

#pragma once

#include <optional>
#include <random>
#include <vector>

#include "replication/administration.h"
#include "replication/applier.h"
#include "replication/barrier_tracker.h"
#include "replication/deferred_events.h"
#include "replication/disk_maintenance.h"
#include "replication/gap_reporter.h"
#include "replication/log_writer.h"
#include "replication/ordering/batch_pacing.h"
#include "replication/ordering/origin.h"
#include "replication/ordering/sequencer.h"
#include "replication/ordering/submission_inbox.h"
#include "replication/peer_directory.h"
#include "replication/recovery/recovery.h"
#include "replication/replica.h"
#include "replication/transfer/donor.h"
#include "replication/transfer/joiner.h"
#include "replication/tree/replica_router.h"
#include "replication/tree/stream_server.h"
#include "transport/network.h"

namespace quorate {

// A node of the view. It connects the parts. Every input is an event on the protocol thread; after
// a burst of events, one step lets each part act on the new state.
class Voter final : public Replica {
 public:
  Voter(const ReplicaOptions& options, const ReplicaEnvironment& environment, ReplicaHooks hooks,
        RecoveredNode recovered, const std::mt19937_64& random);

  void set_forwarded_request_handler(ForwardedRequestHandler handler) override;
  void start() override;
  [[nodiscard]] NodeKind get_kind() const override { return NodeKind::voter; }
  [[nodiscard]] NodeState get_state() const override;
  [[nodiscard]] bool can_serve_stale_reads() const override;
  [[nodiscard]] ClusterVersion get_cluster_version() const override;
  [[nodiscard]] WallTime estimate_earliest_time() const override;
  [[nodiscard]] WallTime estimate_lifetime_start() const override;
  [[nodiscard]] ReplicaStatus get_status() const override;
  void send_direct_message(NodeId destination, std::string payload) override;
  [[nodiscard]] std::optional<OrderedTail> read_applied_commits(
      SequenceNumber after, SequenceNumber through) const override;
  [[nodiscard]] std::optional<WallTime> read_entry_timestamp(
      SequenceNumber sequence_number) const override;
  void initialize_cluster(StatusCallback callback) override;
  void change_configuration(ConfigurationEdit edit, StatusCallback callback,
                            std::string mutations) override;
  void move_sequencer(NodeId node, StatusCallback callback) override;
  void confirm_process(absl::AnyInvocable<void(bool was_confirmed)> callback) override;
  void leave_group(StatusCallback callback) override;
  void begin_backup(std::weak_ptr<const void> connection, ManifestHandler handle_manifest) override;
  void read_backup(std::weak_ptr<const void> connection, const CheckpointRead& read,
                   ChunkHandler handle_chunk) override;
  void update_backup(std::uint64_t checkpoint_id, bool is_complete,
                     ManifestHandler handle_manifest) override;
  void pin_log(SequenceNumber first_sequence_number,
               SequenceNumber yielding_sequence_number) override;
  void set_degraded(bool is_degraded) override;

 private:
  void start_protocol();
  void submit(Submission submission, OutcomeCallback callback, BarrierScope barrier_scope) override;
  void run_event(absl::FunctionRef<void()> handle_event);
  void read_clock();
  void handle_tick();
  void start_disk_maintenance();
  void handle_message(NodeId sender, const SharedBytes& bytes);
  void handle_child_message(NodeId sender, const SharedBytes& bytes);
  void handle_routed_message(std::optional<RoutedMessage> message);
  void announce_connected_replicas();
  void handle_relayed_batch(const RelayedBatch& batch);
  void run_step();
  void trace_commits();
  void post_deferrable_event(TimedTask task);
  // These two return the latest time for the next step.
  [[nodiscard]] MonotonicTime drain_inbox_if_due();
  [[nodiscard]] MonotonicTime order_submissions();
  void schedule_next_step(MonotonicTime time);
  void update_sequencer();
  void update_peers();
  void drain_inbox();
  void update_barriers();
  void send_submissions();
  void send_grant_notices();
  void handle_grant_notice(const GrantNotice& notice);
  void perform_group_effects();
  void stop_replica(absl::Status status);

  std::mt19937_64 random_;
  ReplicaHooks hooks_;
  ForwardedRequestHandler handle_forwarded_requests_;
  const ReplicaOptions options_;
  const ReplicaEnvironment environment_;
  ProtocolThread thread_;
  RuntimeRecord runtime_record_;
  GroupMember group_;
  MessageSender sender_{environment_.network, group_.get_identity().boot};
  BatchCache cache_{options_.batch_cache_byte_count};
  LagMeter lag_meter_{thread_.current_time, 2 * options_.max_lag};
  ReplicaCounters counters_;
  NodeLoad load_;
  // For the replicas.
  ClusterLoad cluster_load_;

  CommitTracer tracer_{counters_.stage_histograms};
  GapReporter gap_reporter_{group_};
  BarrierTracker barriers_{group_};
  Origin origin_{options_, group_.get_identity().boot, barriers_,
                 environment_.storage.get_applied_state().position.epoch};
  Applier applier_{{options_, thread_, group_, environment_.log, environment_.storage,
                    environment_.apply_executor, cache_, lag_meter_, counters_},
                   origin_,
                   tracer_,
                   std::move(hooks_.handle_marker),
                   std::move(hooks_.handle_log_gap)};
  LogWriter log_writer_{
      {options_, thread_, group_, environment_.log, environment_.log_executor, cache_, counters_}};
  DiskMaintenance disk_maintenance_{
      {options_, thread_, group_, environment_.log, environment_.storage,
       environment_.maintenance_executor, counters_, load_},
      log_writer_};
  TreeContext tree_context_{
      {options_, thread_, group_, environment_.storage, environment_.background_executor}};
  TransferBudget transfer_budget_{{options_, thread_, tree_context_, counters_}};
  CheckpointLeases leases_{{options_, thread_, tree_context_, environment_.storage,
                            environment_.background_executor, transfer_budget_}};
  Donor donor_{{options_, thread_, group_, sender_, environment_.network, environment_.log,
                environment_.storage, environment_.background_executor,
                environment_.compression_executor, cache_, transfer_budget_, leases_, counters_}};
  TransferProgress transfer_progress_{{options_, thread_, group_}};
  Joiner joiner_{
      {options_, thread_, group_, sender_, environment_.storage, environment_.background_executor},
      applier_,
      transfer_progress_,
      std::move(hooks_.request_data_discard)};
  StatusPublisher status_publisher_{
      {options_, thread_, group_, environment_.log, lag_meter_, counters_, load_},
      applier_,
      transfer_progress_,
      [this](ClusterLoad load) {
        cluster_load_ = load;
        if (hooks_.handle_cluster_load) {
          hooks_.handle_cluster_load(std::move(load));
        }
      }};
  NodeStateTracker node_state_{{options_, thread_, group_, environment_.clock, lag_meter_, load_,
                                applier_, joiner_, origin_, transfer_progress_, status_publisher_},
                               std::move(hooks_.handle_state_change),
                               std::move(hooks_.abandon_waits)};
  Administration administration_{
      {options_, thread_, group_}, applier_, origin_, node_state_, status_publisher_};
  PeerDirectory peer_directory_{{options_, thread_, group_, environment_.network}};
  std::optional<Sequencer> sequencer_;
  // Both exist unless the environment lacks a tree_network.
  std::optional<StreamServer> stream_server_;
  std::optional<ReplicaRouter> router_;
  std::uint64_t announced_lease_version_ = 0;
  MonotonicTime next_announcement_time_;

  bool is_step_posted_ = false;
  DeferredEvents deferred_events_;
  BatchPacing pacing_;
  MonotonicTime scheduled_step_time_ = MonotonicTime::max();
  MonotonicTime next_delay_time_;
  bool has_failed_ = false;
  SequenceNumber archive_pin_;
  SequenceNumber yielding_pin_;

  SubmissionInbox inbox_;
  // When the oldest submission in inbox_ arrived.
  std::optional<MonotonicTime> inbox_time_;
  MonotonicTime last_drain_time_;
  std::size_t last_drain_count_ = 0;
};

}  // namespace quorate

#include "replication/tree/tree_replica.h"

#include <mutex>

#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "replication/commit_tracer.h"
#include "replication/disk_maintenance.h"
#include "replication/message_codec.h"
#include "replication/ordering/submission_inbox.h"
#include "replication/tree/gateway_link.h"
#include "replication/tree/stream_follower.h"
#include "replication/tree/stream_server.h"

namespace quorate {
namespace {

constexpr Duration tick_interval = std::chrono::milliseconds(25);
// For this long after a submission, the node receives each batch at once, for the next outcome or
// the grant of a lock.
constexpr Duration submitting_period = std::chrono::seconds(1);
// Of LeaseRequests. Their replies carry the cluster's load, which paces bulk writes.
constexpr Duration submitting_lease_interval = std::chrono::milliseconds(50);
constexpr Duration idle_lease_interval = std::chrono::milliseconds(250);

absl::Status make_not_voter_error() {
  return absl::FailedPreconditionError(R"(the node has kind = "replica"; use a voter)");
}

// What the identifiers of a replica's sessions and transactions depend on.
struct ServingIdentity {
  std::uint8_t index = 0;
  Epoch history_epoch;

  bool operator==(const ServingIdentity&) const = default;
};

// Like a Voter, it handles events on the protocol thread, and takes one step after a burst of them.
class TreeReplica final : public Replica {
 public:
  TreeReplica(ReplicaOptions options, ReplicaEnvironment environment, ReplicaHooks hooks,
              RecoveredNode recovered, std::mt19937_64& random)
      : hooks_(std::move(hooks)),
        options_(std::move(options)),
        environment_(std::move(environment)),
        thread_{.current_time = environment_.clock.get_monotonic_time(),
                .post_event =
                    [this](Task task) {
                      environment_.protocol_executor.post(
                          [this, task = std::move(task)]() mutable { run_event([&] { task(); }); });
                    },
                .stop_replica = [this](absl::Status status) { stop_replica(std::move(status)); }},
        log_(options_, thread_,
             {.node = make_node_id(options_.node_name),
              .boot = generate_identifier<BootId>(random),
              .random_seed = random()},
             std::move(recovered)) {
    state_ = compute_state();
    publish_status();
  }

  void start() override {
    thread_.post_event([this] {
      environment_.tree_network->set_receiver([this](NodeId sender, const SharedBytes& bytes) {
        run_event([&] { handle_message(sender, bytes); });
      });
      handle_tick();
    });
  }

  [[nodiscard]] NodeKind get_kind() const override { return kind_; }
  // A paused process cannot change state_ in time.
  [[nodiscard]] NodeState get_state() const override {
    const NodeState state = state_;
    return state == NodeState::synced &&
                   environment_.clock.get_monotonic_time() > synced_deadline_.load()
               ? NodeState::non_primary
               : state;
  }
  [[nodiscard]] bool can_serve_stale_reads() const override {
    return has_served_prefix_ && get_state() == NodeState::non_primary;
  }
  [[nodiscard]] ClusterVersion get_cluster_version() const override {
    return applier_.get_cluster_version();
  }
  [[nodiscard]] WallTime estimate_earliest_time() const override {
    return follower_.estimate_earliest_time(environment_.clock.get_monotonic_time());
  }
  [[nodiscard]] WallTime estimate_lifetime_start() const override {
    return follower_.estimate_lifetime_start(environment_.clock.get_monotonic_time());
  }
  [[nodiscard]] ReplicaStatus get_status() const override {
    const std::scoped_lock lock(status_mutex_);
    return status_;
  }

  void send_direct_message(NodeId destination, std::string payload) override {
    thread_.post_event([this, destination, payload = std::move(payload)]() mutable {
      gateway_.send_message(destination, DirectMessage{std::move(payload)});
    });
  }

  [[nodiscard]] std::optional<OrderedTail> read_applied_commits(
      SequenceNumber after, SequenceNumber through) const override {
    return applier_.read_applied_commits(after, through);
  }
  [[nodiscard]] std::optional<WallTime> read_entry_timestamp(
      SequenceNumber sequence_number) const override {
    return applier_.read_entry_timestamp(sequence_number);
  }

  // These concern only the nodes of the view.
  void set_forwarded_request_handler(ForwardedRequestHandler /*handler*/) override {}
  void set_degraded(bool /*is_degraded*/) override {}
  void initialize_cluster(StatusCallback callback) override {
    refuse_operation(std::move(callback));
  }
  void change_configuration(ConfigurationEdit /*edit*/, StatusCallback callback,
                            std::string /*mutations*/) override {
    refuse_operation(std::move(callback));
  }
  void move_sequencer(NodeId /*node*/, StatusCallback callback) override {
    refuse_operation(std::move(callback));
  }
  void confirm_process(absl::AnyInvocable<void(bool)> callback) override {
    thread_.post_event([callback = std::move(callback)]() mutable { callback(true); });
  }

  void leave_group(StatusCallback callback) override {
    thread_.post_event([this, callback = std::move(callback)]() mutable {
      is_draining_ = true;
      leave_deadline_ = thread_.current_time + options_.group.quorum_loss_timeout;
      leave_callbacks_.push_back(std::move(callback));
    });
  }

  void begin_backup(std::weak_ptr<const void> connection,
                    ManifestHandler handle_manifest) override {
    thread_.post_event(
        [this, connection = std::move(connection), handler = std::move(handle_manifest)]() mutable {
          leases_.open_lease({.connection = connection}, {}, std::move(handler));
        });
  }
  void read_backup(std::weak_ptr<const void> connection, const CheckpointRead& read,
                   ChunkHandler handle_chunk) override {
    thread_.post_event([this, connection = std::move(connection), read,
                        handler = std::move(handle_chunk)]() mutable {
      leases_.read_chunk({.connection = connection}, read, std::move(handler));
    });
  }
  void update_backup(std::uint64_t checkpoint_id, bool is_complete,
                     ManifestHandler handle_manifest) override {
    thread_.post_event([=, this, handler = std::move(handle_manifest)]() mutable {
      leases_.update_backup(checkpoint_id, is_complete, std::move(handler));
    });
  }
  void pin_log(SequenceNumber first_sequence_number,
               SequenceNumber yielding_sequence_number) override {
    // Not an event: no step may precede start().
    environment_.protocol_executor.post([=, this] {
      archive_pin_ = first_sequence_number;
      yielding_pin_ = yielding_sequence_number;
    });
  }

 private:
  void submit(Submission submission, OutcomeCallback callback, BarrierScope scope) override {
    if (inbox_.push({std::move(submission), std::move(callback), scope})) {
      environment_.protocol_executor.post([this] { drain_inbox_when_due(); });
    }
  }

  // The sequencer's cost is per message.
  void drain_inbox_when_due() {
    const MonotonicTime current_time = environment_.clock.get_monotonic_time();
    if (const Duration delay = drain_time_ + options_.min_batch_interval - current_time;
        delay > Duration::zero()) {
      environment_.protocol_executor.post_after(delay, [this] { drain_inbox_when_due(); });
      return;
    }
    drain_time_ = current_time;
    if (has_failed_) {
      drain_inbox();
    } else {
      run_event([this] { drain_inbox(); });
    }
  }

  void drain_inbox() {
    std::vector<LocalSubmission> accepted;
    for (LocalSubmission& local : inbox_.take_all()) {
      const Submission& submission = local.submission;
      if (state_ != NodeState::synced) {
        local.callback({.kind = get_refusal()});
      } else if (is_writable() || submission.kind == SubmissionKind::barrier) {
        accepted.push_back(std::move(local));
      } else if (submission.kind == SubmissionKind::marker &&
                 submission.body.get_view() == make_lock_listing_marker()) {
        barriers_.add_lock_listing(std::move(local.callback));
      } else {
        local.callback({.kind = OutcomeKind::not_primary});
      }
    }
    origin_.add_submissions(std::move(accepted), thread_.current_time);
    // A fast sequencer's outcome may precede the next step.
    record_pending_submissions();
  }

  void record_pending_submissions() {
    if (origin_.awaits_log_entry()) {
      submitting_deadline_ = thread_.current_time + submitting_period;
    }
  }

  [[nodiscard]] bool is_writable() const { return kind_ == NodeKind::replica; }

  void refuse_operation(StatusCallback callback) const {
    environment_.protocol_executor.post(
        [callback = std::move(callback)]() mutable { callback(make_not_voter_error()); });
  }

  [[nodiscard]] OutcomeKind get_refusal() const {
    return state_ == NodeState::non_primary ? OutcomeKind::not_primary : OutcomeKind::not_synced;
  }

  void run_event(absl::FunctionRef<void()> handle_event) {
    if (has_failed_) {
      return;
    }
    thread_.current_time = environment_.clock.get_monotonic_time();
    handle_event();
    if (!std::exchange(is_step_posted_, true)) {
      environment_.protocol_executor.post([this] { run_step(); });
    }
  }

  void handle_message(NodeId sender, const SharedBytes& bytes) {
    try {
      const Envelope envelope = decode_message(bytes);
      if (const auto* message = std::get_if<RoutedMessage>(&envelope.message)) {
        if (gateway_.is_linked_to(sender)) {
          handle_routed_message(sender, *message);
        }
      } else if (!server_.handle_message(sender, envelope) && !is_leaving_) {
        follower_.handle_message(sender, envelope);
      }
    } catch (const DecodeError& error) {
      spdlog::error("dropping a malformed message: sender={} error={:?}",
                    context_.get_node_name(sender), std::string_view(error.what()));
    }
  }

  void handle_routed_message(NodeId gateway, const RoutedMessage& message) {
    if (const auto* reply = std::get_if<LeaseReply>(&message.body)) {
      if (gateway_.handle_reply(gateway, *reply)) {
        context_.record_connected_replicas(reply->connected);
        publish_cluster_load(reply->load);
      }
    } else if (const auto* gap = std::get_if<SubmissionGap>(&message.body)) {
      origin_.handle_gap(*gap, thread_.current_time);
    } else if (const auto* notice = std::get_if<GrantNotice>(&message.body)) {
      // The report of an earlier epoch's grant either arrives anyway, or is lost.
      if (notice->epoch == log_.get_log().get_last_position().epoch && hooks_.handle_grant_notice) {
        hooks_.handle_grant_notice(*notice);
      }
    } else if (const auto* direct = std::get_if<DirectMessage>(&message.body);
               direct != nullptr && hooks_.handle_direct_message) {
      hooks_.handle_direct_message(message.source, direct->payload);
    }
  }

  // This node's own load slows only its own bulk writes.
  void publish_cluster_load(ClusterLoad load) {
    if (state_ == NodeState::synced && hooks_.handle_cluster_load) {
      add_pressure(options_.node_name,
                   {.load = load_, .lag = applier_.get_lag(), .is_synced = true}, options_.max_lag,
                   load);
      // Another parent changes the latency of a commit, as another view does.
      load.view_id += follower_.get_status().parent_change_count;
      hooks_.handle_cluster_load(std::move(load));
    }
  }

  void send_to_sequencer(bool is_submitting) {
    // A node that the voters refuse cannot release its locks, so it lets its lease end.
    if (context_.find_registered_replica(log_.get_identity().node) != nullptr &&
        !follower_.is_rejected()) {
      gateway_.send_due_requests(
          is_submitting ? submitting_lease_interval : idle_lease_interval,
          /*is_lagging=*/thread_.current_time - find_up_to_date_time() > options_.max_lag);
    }
    const std::optional<Epoch> live_epoch = gateway_.find_live_epoch();
    while (auto batch = origin_.take_batch(live_epoch, thread_.current_time)) {
      gateway_.send_message({}, *std::move(batch));
    }
  }

  void handle_tick() {
    context_.read_registry_if_due();
    log_writer_.report_write_progress();
    CheckpointLeases::LogPins pins = leases_.update_leases();
    pins.add_pins(archive_pin_, yielding_pin_);
    pins.add_pins({}, server_.find_pin().value_or(SequenceNumber{}));
    disk_maintenance_.set_yielding_pin(pins.of_backups.value_or(SequenceNumber{}));
    disk_maintenance_.start_pass_if_due(
        pins.of_nodes, applier_.get_replacement().get_superseded_sequence_number());
    publish_status();
    environment_.protocol_executor.post_after(tick_interval,
                                              [this] { run_event([this] { handle_tick(); }); });
  }

  void run_step() {
    is_step_posted_ = false;
    if (has_failed_) {
      return;
    }
    thread_.current_time = environment_.clock.get_monotonic_time();
    applier_.apply_stable_batches();
    log_writer_.set_required_sequence_number(applier_.get_released_sequence_number());
    barriers_.complete_barriers(applier_.get_sequence_number());
    update_state();
    record_pending_submissions();
    const bool is_submitting = thread_.current_time < submitting_deadline_;
    const bool awaits_outcomes = is_submitting || server_.has_child_awaiting_outcomes();
    if (is_draining_ && (!origin_.awaits_log_entry() || thread_.current_time >= leave_deadline_)) {
      is_leaving_ = true;
      origin_.abandon_submissions(OutcomeKind::not_synced);
    }
    if (!is_leaving_) {
      request_start_barrier();
      follower_.send_due_requests(awaits_outcomes);
      send_to_sequencer(is_submitting);
    }
    server_.send_due_updates(follower_.get_status().depth, awaits_outcomes);
    transfer_budget_.run_due_donations();
    if (std::optional<LogWrite> write = log_.take_write(/*is_urgent=*/is_leaving_)) {
      log_writer_.start_write(*std::move(write));
    }
    // The final flush needs the log to hold what is applied.
    if (is_leaving_ && (log_.get_durable_sequence_number() >= log_.get_stable_sequence_number() ||
                        thread_.current_time >= leave_deadline_)) {
      finish_leaving();
    }
  }

  void finish_leaving() {
    for (StatusCallback& callback : std::exchange(leave_callbacks_, {})) {
      callback(absl::OkStatus());
    }
  }

  // A crash loses the unsynced end of the log. After this barrier, the storage again has everything
  // that an earlier process has served.
  void request_start_barrier() {
    if (has_passed_start_barrier_ || std::exchange(awaits_start_barrier_, true)) {
      return;
    }
    barriers_.add_barrier(BarrierScope::commits, [this](const Outcome& outcome) {
      awaits_start_barrier_ = false;
      has_passed_start_barrier_ = outcome.kind == OutcomeKind::committed;
    });
  }

  [[nodiscard]] MonotonicTime find_up_to_date_time() const {
    return lag_meter_.find_up_to_date_time(applier_.get_sequence_number());
  }

  [[nodiscard]] NodeState compute_state() const {
    const MonotonicTime current_time = thread_.current_time;
    // Only this state ends the locks of its sessions.
    if (needs_restart_ ||
        (is_writable() && served_identity_ && current_time > gateway_.get_lease_end())) {
      return NodeState::non_primary;
    }
    if (follower_.is_receiving_snapshot() && log_.has_live_sequencer()) {
      return NodeState::catching_up;
    }
    // With a lease, a node that lacks only the stream lags, and keeps its advisory locks.
    const bool has_lease = is_writable() && current_time <= gateway_.get_lease_end();
    if ((current_time - log_.get_last_quorum_time() > options_.max_lag && !has_lease) ||
        follower_.is_rejected()) {
      return log_.get_log().get_latest_view().nodes.empty() && !follower_.has_parent()
                 ? NodeState::uninitialized
                 : NodeState::non_primary;
    }
    // A node becomes synced at half of the lag at which it leaves, so that it does not oscillate.
    const bool is_fresh = current_time - find_up_to_date_time() <=
                          options_.max_lag / (state_ == NodeState::synced ? 1 : 2);
    const bool is_synced =
        is_fresh && has_passed_start_barrier_ && !is_draining_ && (!is_writable() || has_lease) &&
        context_.find_registered_replica(log_.get_identity().node) != nullptr &&
        !follower_.is_receiving_snapshot() && !applier_.get_replacement().get_checkpoint_floor();
    return is_synced ? NodeState::synced : NodeState::catching_up;
  }

  void update_kind() {
    const RegisteredReplica* registered =
        context_.find_registered_replica(log_.get_identity().node);
    if (registered == nullptr || options_.is_read_only ||
        registered->is_read_only != is_writable()) {
      return;
    }
    kind_ = registered->is_read_only ? NodeKind::read_only_replica : NodeKind::replica;
    // The sequencer will end this node's locks, so its sessions give them up.
    if (registered->is_read_only && served_identity_) {
      set_state(NodeState::non_primary);
      origin_.abandon_submissions(OutcomeKind::not_primary);
    } else if (state_ == NodeState::synced) {
      // It releases those locks when it is next synced, in case the sequencer still has them.
      set_state(NodeState::catching_up);
    }
  }

  // Nullopt while the node is not registered.
  [[nodiscard]] std::optional<ServingIdentity> find_identity() const {
    const RegisteredReplica* registered =
        context_.find_registered_replica(log_.get_identity().node);
    if (registered == nullptr) {
      return std::nullopt;
    }
    return ServingIdentity{registered->index, log_.get_log().get_latest_view().history_epoch};
  }

  void request_restart_if_identity_changed() {
    if (!served_identity_ || needs_restart_) {
      return;
    }
    const std::optional<ServingIdentity> identity = find_identity();
    if (!identity || identity == served_identity_) {
      return;
    }
    spdlog::warn(
        "restarting, because the replica's index or the cluster's history has changed: index={} "
        "previous_index={} history_epoch={} previous_history_epoch={}",
        identity->index, served_identity_->index, identity->history_epoch.value,
        served_identity_->history_epoch.value);
    needs_restart_ = true;
    if (hooks_.request_restart) {
      hooks_.request_restart();
    }
  }

  // The entries that the node has missed may have changed its registration. So after a start or
  // non_primary, it becomes synced only with a registry that it has read after catching up.
  [[nodiscard]] NodeState require_current_registry(NodeState state) {
    if (state == NodeState::non_primary) {
      min_registry_read_time_.reset();
    }
    if (state != NodeState::synced) {
      return state;
    }
    if (!min_registry_read_time_) {
      min_registry_read_time_ = thread_.current_time;
    }
    return context_.refresh_registry(*min_registry_read_time_) ? state : NodeState::catching_up;
  }

  void update_state() {
    update_kind();
    request_restart_if_identity_changed();
    // Every transaction reads this cache line.
    if (const MonotonicTime deadline =
            std::min(find_up_to_date_time() + options_.max_lag,
                     is_writable() ? gateway_.get_lease_end() : MonotonicTime::max());
        deadline != synced_deadline_.load()) {
      synced_deadline_ = deadline;
    }
    const NodeState state = require_current_registry(compute_state());
    log_.set_service_status({.applied_sequence_number = applier_.get_sequence_number(),
                             .is_synced = state == NodeState::synced,
                             .load = load_});
    if (needs_restart_ || follower_.is_rejected() || follower_.is_receiving_snapshot() ||
        applier_.get_replacement().get_checkpoint_floor()) {
      has_served_prefix_ = false;
    }
    set_state(state);
    // A node that is only briefly behind still learns its outcomes.
    const bool is_lag_prolonged =
        state == NodeState::catching_up &&
        thread_.current_time - state_change_time_ > options_.group.quorum_loss_timeout;
    if (has_passed_start_barrier_ && (state == NodeState::non_primary || is_lag_prolonged)) {
      origin_.abandon_submissions(get_refusal());
    }
    if (!std::exchange(has_abandoned_waits_, is_lag_prolonged) && is_lag_prolonged &&
        hooks_.abandon_waits) {
      hooks_.abandon_waits();
    }
  }

  void set_state(NodeState state) {
    const NodeState previous_state = state_;
    if (state == previous_state) {
      return;
    }
    // A node that is cut off lags until its lease ends.
    has_served_prefix_ = has_served_prefix_ || state == NodeState::synced;
    if (state == NodeState::synced) {
      served_identity_ = find_identity();
    }
    // Writes that wait for admission must go on to be refused.
    if (previous_state == NodeState::synced && hooks_.handle_cluster_load) {
      hooks_.handle_cluster_load({});
    }
    state_ = state;
    state_change_time_ = thread_.current_time;
    spdlog::info("state changed: state={} previous_state={} applied_sequence_number={} lag={}",
                 get_state_name(state), get_state_name(previous_state),
                 applier_.get_sequence_number(), applier_.get_lag_entry_count());
    transfer_progress_.set_synced(state == NodeState::synced);
    publish_status();
    if (hooks_.handle_state_change) {
      hooks_.handle_state_change(state);
    }
  }

  void publish_status() {
    const LogIndex& log = log_.get_log();
    ReplicaStatus status{
        .state = state_,
        .boot = log_.get_identity().boot,
        .incarnation = log_.get_disk_queue().get_state().incarnation,
        .is_confirmed = true,
        .promised_epoch = log.get_last_position().epoch,
        .view = log.get_latest_view(),
        .first_retained_sequence_number = log.get_base_position().sequence_number + 1,
        .last_position = log.get_last_position(),
        .durable_sequence_number = log_.get_durable_sequence_number(),
        .stable_sequence_number = log_.get_stable_sequence_number(),
        .applied_sequence_number = applier_.get_sequence_number(),
        .lag = thread_.current_time - find_up_to_date_time(),
        .load = load_,
        .log_byte_count = environment_.log.get_size(),
        .is_disk_stalled = log_.is_disk_stalled(),
        .last_transfer = transfer_progress_.get_status(),
        .tree = follower_.get_status(),
        .counters = counters_};
    status.tree.children = server_.summarize_children();
    status.tree.gateway_name = gateway_.get_gateway_name();
    status.tree.connected_indexes = context_.list_connected_indexes();
    status.tree.registry = context_.get_registry();
    const std::scoped_lock lock(status_mutex_);
    std::swap(status_, status);
  }

  void stop_replica(absl::Status status) {
    if (std::exchange(has_failed_, true)) {
      return;
    }
    set_state(NodeState::non_primary);
    has_served_prefix_ = false;
    origin_.abandon_submissions(OutcomeKind::not_primary);
    finish_leaving();
    hooks_.handle_fatal_error(std::move(status));
  }

  ReplicaHooks hooks_;
  const ReplicaOptions options_;
  const ReplicaEnvironment environment_;
  ProtocolThread thread_;
  FollowerLog log_;
  TreeContext context_{
      {options_, thread_, log_, environment_.storage, environment_.background_executor}};
  BatchCache cache_{options_.batch_cache_byte_count};
  LagMeter lag_meter_{log_.get_last_quorum_time(), 2 * options_.max_lag};
  ReplicaCounters counters_;
  NodeLoad load_;
  CommitTracer tracer_{counters_.stage_histograms};
  BarrierRounds barriers_;
  Origin origin_{options_, log_.get_identity().boot, barriers_,
                 environment_.storage.get_applied_state().position.epoch};
  Applier applier_{{options_, thread_, log_, environment_.log, environment_.storage,
                    environment_.apply_executor, cache_, lag_meter_, counters_},
                   origin_,
                   tracer_,
                   std::move(hooks_.handle_marker),
                   std::move(hooks_.handle_log_gap)};
  LogWriter log_writer_{
      {options_, thread_, log_, environment_.log, environment_.log_executor, cache_, counters_}};
  DiskMaintenance disk_maintenance_{
      {options_, thread_, log_, environment_.log, environment_.storage,
       environment_.maintenance_executor, counters_, load_},
      log_writer_};
  TransferBudget transfer_budget_{{options_, thread_, context_, counters_}};
  CheckpointLeases leases_{{options_, thread_, context_, environment_.storage,
                            environment_.background_executor, transfer_budget_}};
  TransferProgress transfer_progress_{{options_, thread_, context_}};
  OutboundLinks links_{*environment_.tree_network};
  GatewayLink gateway_{{thread_, log_, *environment_.tree_network, links_}};
  StreamFollower follower_{{options_, thread_, environment_, log_, context_, applier_,
                            transfer_progress_, barriers_, links_, gateway_},
                           std::move(hooks_.request_data_discard)};
  StreamServer server_{{options_, thread_, log_, context_, environment_, cache_, applier_,
                        transfer_budget_, leases_, counters_, *this}};

  bool is_step_posted_ = false;
  bool has_failed_ = false;
  bool awaits_start_barrier_ = false;
  bool has_passed_start_barrier_ = false;
  // Nullopt until the node is first synced.
  std::optional<ServingIdentity> served_identity_;
  bool needs_restart_ = false;
  std::optional<MonotonicTime> min_registry_read_time_;
  bool has_abandoned_waits_ = false;
  // It refuses new submissions, and then stops following once the others have their outcomes.
  bool is_draining_ = false;
  bool is_leaving_ = false;
  MonotonicTime leave_deadline_;
  std::vector<StatusCallback> leave_callbacks_;
  SequenceNumber archive_pin_;
  SequenceNumber yielding_pin_;
  MonotonicTime state_change_time_;
  SubmissionInbox inbox_;
  MonotonicTime drain_time_;
  MonotonicTime submitting_deadline_;
  std::atomic<NodeKind> kind_{options_.is_read_only ? NodeKind::read_only_replica
                                                    : NodeKind::replica};
  // As in NodeStateTracker.
  std::atomic<NodeState> state_{NodeState::uninitialized};
  std::atomic<MonotonicTime> synced_deadline_;
  std::atomic<bool> has_served_prefix_{false};
  mutable std::mutex status_mutex_;
  ReplicaStatus status_;
};

}  // namespace

std::unique_ptr<Replica> make_tree_replica(const ReplicaOptions& options,
                                           const ReplicaEnvironment& environment,
                                           ReplicaHooks hooks, RecoveredNode recovered,
                                           std::mt19937_64& random) {
  return std::make_unique<TreeReplica>(options, environment, std::move(hooks), std::move(recovered),
                                       random);
}

}  // namespace quorate

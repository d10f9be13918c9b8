// Opens a replica, and runs a voter's events and steps.

#include <spdlog/spdlog.h>

#include "common/assert.h"
#include "common/codec.h"
#include "replication/message_codec.h"
#include "replication/replica_implementation.h"
#include "replication/tree/tree_replica.h"
#include "transport/compression.h"

namespace quorate {
namespace {

GroupMember make_group(const ReplicaOptions& options, const ReplicaEnvironment& environment,
                       RecoveredNode& recovered, std::mt19937_64& random) {
  return {{.node = make_node_id(options.node_name),
           .boot = generate_identifier<BootId>(random),
           .random_seed = random()},
          options.group,
          std::move(recovered.state),
          std::move(recovered.log),
          recovered.stable_sequence_number,
          environment.clock.get_monotonic_time()};
}

template <typename... Handlers>
struct Overloaded : Handlers... {
  using Handlers::operator()...;
};

}  // namespace

Voter::Voter(const ReplicaOptions& options, const ReplicaEnvironment& environment,
             ReplicaHooks hooks, RecoveredNode recovered, const std::mt19937_64& random)
    : random_(random),
      hooks_(std::move(hooks)),
      options_(options),
      environment_(environment),
      thread_{.current_time = environment.clock.get_monotonic_time(),
              .post_event =
                  [this](Task task) {
                    environment_.protocol_executor.post(
                        [this, task = std::move(task)]() mutable { run_event([&] { task(); }); });
                  },
              .stop_replica = [this](absl::Status status) { stop_replica(std::move(status)); },
              .post_deferrable_event =
                  [this](TimedTask task) { post_deferrable_event(std::move(task)); }},
      runtime_record_(std::move(recovered.runtime_record)),
      group_(make_group(options, environment, recovered, random_)) {
  tracer_.set_latency_observer(
      [this](Duration latency) { transfer_budget_.record_commit_latency(latency); });
  if (!recovered.confirmation_reason.empty()) {
    group_.confirm_process(recovered.confirmation_reason);
  }
}

void Voter::start_protocol() {
  group_.set_file_nodes(options_.nodes);
  peer_directory_.exchange_committed_views();
  update_peers();
  environment_.network.set_receiver([this](NodeId sender, const SharedBytes& bytes) {
    run_event([&] { handle_message(sender, bytes); });
  });
  if (environment_.tree_network != nullptr) {
    stream_server_.emplace(StreamServer::Dependencies{options_, thread_, group_, tree_context_,
                                                      environment_, cache_, applier_,
                                                      transfer_budget_, leases_, counters_, *this});
    router_.emplace(ReplicaRouter::Dependencies{thread_, group_, tree_context_, sender_,
                                                *environment_.tree_network});
    environment_.tree_network->set_receiver([this](NodeId sender, const SharedBytes& bytes) {
      run_event([&] { handle_child_message(sender, bytes); });
    });
  }
  handle_tick();
}

void Voter::read_clock() {
  const Clock& clock = environment_.clock;
  thread_.current_time = clock.get_monotonic_time();
  group_.advance_clock(thread_.current_time, clock.get_wall_time());
}

void Voter::run_event(absl::FunctionRef<void()> handle_event) {
  if (!has_failed_) {
    read_clock();
    handle_event();
  }
  if (!std::exchange(is_step_posted_, true)) {
    environment_.protocol_executor.post([this] { run_step(); });
  }
}

void Voter::post_deferrable_event(TimedTask task) {
  if (deferred_events_.add_event(
          [task = std::move(task), time = environment_.clock.get_monotonic_time()]() mutable {
            task(time);
          })) {
    environment_.protocol_executor.post([this] { run_event([] {}); });
  }
}

void Voter::handle_tick() {
  pacing_ = compute_batch_pacing(options_, estimate_majority_round_trip(group_),
                                 origin_.get_pending_count(), is_farthest_node(group_));
  group_.set_sequencer_silent(environment_.network.is_peer_silent(group_.get_sequencer()));
  if (thread_.current_time >= next_delay_time_) {
    next_delay_time_ = thread_.current_time + delay_interval;
    group_.set_network_delays(environment_.network.get_delays());
  }
  group_.set_ordering_blocked(sequencer_ && sequencer_->is_blocked_by_peers());
  if (environment_.network.take_removal_notice()) {
    node_state_.handle_removal_notice();
  }
  peer_directory_.exchange_committed_views();
  log_writer_.report_write_progress();
  group_.handle_tick();
  if (stream_server_) {
    tree_context_.read_registry_if_due();
    announce_connected_replicas();
    status_publisher_.set_tree_status({.children = stream_server_->summarize_children(),
                                       .connected_indexes = tree_context_.list_connected_indexes(),
                                       .registry = tree_context_.get_registry()});
  }
  start_disk_maintenance();
  environment_.protocol_executor.post_after(options_.tick_interval,
                                            [this] { run_event([this] { handle_tick(); }); });
}

void Voter::start_disk_maintenance() {
  CheckpointLeases::LogPins pins = leases_.update_leases();
  pins.add_pins(archive_pin_, yielding_pin_);
  pins.add_pins(donor_.update_pins().value_or(SequenceNumber{}), {});
  if (stream_server_) {
    pins.add_pins({}, stream_server_->find_pin().value_or(SequenceNumber{}));
  }
  disk_maintenance_.set_yielding_pin(pins.of_backups.value_or(SequenceNumber{}));
  disk_maintenance_.start_pass_if_due(pins.of_nodes,
                                      applier_.get_replacement().get_superseded_sequence_number());
}

void Voter::handle_message(NodeId sender, const SharedBytes& bytes) {
  try {
    Envelope envelope = decode_message(bytes);
    if (const auto* group_message = std::get_if<GroupMessage>(&envelope.message)) {
      group_.handle_message(sender, envelope.sender_boot, *group_message);
      return;
    }
    const auto peer = group_.get_peers().find(sender);
    if (peer == group_.get_peers().end() || peer->second.get_boot() != envelope.sender_boot) {
      return;
    }
    // A removed node may neither write nor read. It is told so, because this node's view may be
    // the outdated one, and the sender then needs another donor.
    const View& view = group_.get_log().get_latest_view();
    const bool is_configured = view.find_node(sender) != nullptr;
    const bool is_replica = view.has_replica(sender);
    const auto handle_fetch = [&](const BoundedFetchRequest& fetch) {
      if (is_replica) {
        donor_.handle_request(sender, fetch);
      } else {
        sender_.send_message(sender, FetchReply{.request = fetch.request, .is_refused = true});
      }
    };
    std::visit(
        Overloaded{
            [](GroupMessage&) {},
            // These two belong to the tree.
            [](FollowRequest&) {},
            [](StreamUpdate&) {},
            [&](SubmissionBatch& batch) {
              update_sequencer();
              if (!sequencer_ || !is_configured) {
                return;
              }
              if (const auto gap =
                      sequencer_->accept_batch(sender, envelope.sender_boot, std::move(batch))) {
                sender_.send_message(sender, *gap);
              }
            },
            [&](RoutedMessage& message) {
              if (is_configured && router_) {
                handle_routed_message(router_->handle_voter_message(sender, std::move(message)));
              }
            },
            [&](RelayedBatch& batch) { handle_relayed_batch(batch); },
            [&](DirectMessage& message) {
              if (is_configured && hooks_.handle_direct_message) {
                hooks_.handle_direct_message(sender, message.payload);
              }
            },
            [&](PositionRequest& request) {
              if (const auto reply = barriers_.make_reply(request); reply && is_replica) {
                sender_.send_message(sender, *reply);
              }
            },
            [&](PositionReply& reply) { barriers_.handle_reply(sender, reply); },
            [&](GrantNotice& notice) { handle_grant_notice(notice); },
            [&](SubmissionGap& gap) { origin_.handle_gap(gap, thread_.current_time); },
            [&](FetchRequest& request) { handle_fetch({request, {UINT64_MAX}}); },
            [&](BoundedFetchRequest& request) { handle_fetch(request); },
            [&](ManifestRequest& request) {
              if (is_replica) {
                donor_.handle_request(sender, request, applier_.get_sequence_number());
              } else {
                sender_.send_message(sender, ManifestReply{});
              }
            },
            [&](ChunkRequest& request) { donor_.handle_request(sender, request); },
            [&](CheckpointChecksumRequest& poll) { donor_.handle_request(sender, poll); },
            [&](auto& reply) { joiner_.handle_reply(sender, std::as_const(reply)); },
        },
        envelope.message);
  } catch (const DecodeError& error) {
    spdlog::error("dropping a malformed message: sender={} error=\"{}\"",
                  group_.get_node_name(sender), error.what());
  }
}

void Voter::handle_relayed_batch(const RelayedBatch& batch) {
  sender_.send_message(batch.destinations, RelayedBatch{batch.sequencer, {}, batch.message});
  const Envelope envelope = decode_message(decompress_message(batch.message));
  if (const auto* message = std::get_if<GroupMessage>(&envelope.message)) {
    group_.handle_message(batch.sequencer, envelope.sender_boot, *message);
  }
}

void Voter::run_step() {
  is_step_posted_ = false;
  std::vector<Task> events = deferred_events_.begin_step();
  read_clock();
  for (Task& event : events) {
    if (!has_failed_) {
      event();
    }
  }
  // Before a client or a peer can learn of what the log has synced.
  if (absl::Status status = has_failed_
                                ? absl::OkStatus()
                                : runtime_record_.store_progress(group_.get_confirmed_progress());
      !status.ok()) {
    stop_replica(std::move(status));
  }
  if (has_failed_) {
    drain_inbox();
    schedule_next_step(MonotonicTime::max());
    return;
  }
  applier_.apply_stable_batches();
  log_writer_.set_required_sequence_number(applier_.get_released_sequence_number());
  update_peers();
  update_sequencer();
  node_state_.update_state();
  const MonotonicTime drain_time = drain_inbox_if_due();
  update_barriers();
  send_submissions();
  const MonotonicTime order_time = order_submissions();
  joiner_.send_due_requests();
  transfer_budget_.run_due_donations();
  perform_group_effects();
  send_grant_notices();
  if (stream_server_) {
    stream_server_->send_due_updates(/*depth=*/0, /*receives_each_batch=*/true);
  }
  administration_.poll_operations();
  trace_commits();
  schedule_next_step(std::min(drain_time, order_time));
}

MonotonicTime Voter::drain_inbox_if_due() {
  // The sequencer sends no message, and paces its own batches.
  const MonotonicTime drain_time = last_drain_time_ + pacing_.submission_interval;
  const bool is_unpaced = last_drain_count_ <= max_unpaced_entry_count && origin_.is_idle();
  if (inbox_time_ && (sequencer_ || is_unpaced || thread_.current_time >= drain_time)) {
    drain_inbox();
  }
  return inbox_time_ ? drain_time + pacing_.max_deferral : MonotonicTime::max();
}

MonotonicTime Voter::order_submissions() {
  if (!sequencer_) {
    return MonotonicTime::max();
  }
  // The inbox may have held submissions that followed the previous reading.
  read_clock();
  return sequencer_->order_submissions(applier_.get_state(), pacing_.batch_interval)
      .value_or(MonotonicTime::max());
}

void Voter::trace_commits() {
  const auto gap =
      tracer_.record_progress({.epoch = group_.get_promised_epoch(),
                               .received = group_.get_log().get_last_position().sequence_number,
                               .durable = std::max(group_.get_durable_sequence_number(),
                                                   applier_.get_released_sequence_number()),
                               .stable = group_.get_stable_sequence_number(),
                               .applied = group_.get_service_status().applied_sequence_number,
                               .has_pending_submissions = origin_.awaits_log_entry(),
                               .apply_time = applier_.get_apply_time()},
                              thread_.current_time);
  if (gap && node_state_.get_state() == NodeState::synced) {
    gap_reporter_.report_gap(*gap, thread_.current_time);
  }
}

void Voter::schedule_next_step(MonotonicTime time) {
  const bool has_recent_submission =
      thread_.current_time < last_drain_time_ + 4 * pacing_.batch_interval;
  const bool defers_events = has_recent_submission && pacing_.max_deferral > Duration::zero() &&
                             !applier_.has_backlog() && !has_failed_;
  if (defers_events && time == MonotonicTime::max()) {
    time = std::max(thread_.current_time, last_drain_time_ + pacing_.submission_interval) +
           pacing_.max_deferral;
  }
  if (deferred_events_.finish_step(defers_events)) {
    run_event([] {});
  }
  if (std::exchange(scheduled_step_time_, time) == time || time == MonotonicTime::max()) {
    return;
  }
  environment_.protocol_executor.replace_timer(
      std::max(time - environment_.clock.get_monotonic_time(), Duration::zero()), [this, time] {
        if (scheduled_step_time_ == time) {
          scheduled_step_time_ = MonotonicTime::max();
          run_event([] {});
        }
      });
}

void Voter::update_sequencer() {
  if (group_.get_role() != Role::sequencer) {
    sequencer_.reset();
  } else if (!sequencer_ || sequencer_->get_epoch() != group_.get_promised_epoch()) {
    sequencer_.emplace(Sequencer::Dependencies{options_, thread_, group_, environment_.storage,
                                               environment_.apply_executor, lag_meter_,
                                               applier_.get_absences(), hooks_},
                       handle_forwarded_requests_);
  }
}

void Voter::update_peers() {
  peer_directory_.update_peers(applier_.get_view(), node_state_.get_state() == NodeState::synced);
}

void Voter::submit(Submission submission, OutcomeCallback callback, BarrierScope barrier_scope) {
  if (inbox_.push({std::move(submission), std::move(callback), barrier_scope})) {
    post_deferrable_event([this](MonotonicTime time) { inbox_time_ = time; });
  }
}

void Voter::drain_inbox() {
  std::vector<LocalSubmission> submissions = inbox_.take_all();
  const MonotonicTime submit_time =
      std::exchange(inbox_time_, std::nullopt).value_or(thread_.current_time);
  tracer_.record_submission_wait(thread_.current_time - submit_time);
  for (LocalSubmission& local : submissions) {
    local.times.submit_time = submit_time;
  }
  last_drain_time_ = thread_.current_time;
  last_drain_count_ = submissions.size();
  // A refused release of a lock is repeated only when the node is next reported as synced.
  const NodeState state = node_state_.get_reported_state();
  if (state == NodeState::synced) {
    origin_.add_submissions(std::move(submissions), thread_.current_time);
    return;
  }
  for (LocalSubmission& local : submissions) {
    local.callback({.kind = state == NodeState::non_primary ? OutcomeKind::not_primary
                                                            : OutcomeKind::not_synced});
  }
}

void Voter::update_barriers() {
  if (const auto request = barriers_.take_request(thread_.current_time)) {
    std::vector<NodeId> destinations;
    for (const auto& [node, peer] : group_.get_peers()) {
      if (peer.is_reachable()) {
        destinations.push_back(node);
      }
    }
    sender_.send_message(destinations, *request);
  }
  origin_.add_logged_barriers(barriers_.complete_barriers(
      {applier_.get_state(), applier_.get_view()}, thread_.current_time));
}

void Voter::send_submissions() {
  const GroupIdentity& identity = group_.get_identity();
  const auto live_epoch =
      group_.has_live_sequencer() ? std::optional(group_.get_promised_epoch()) : std::nullopt;
  while (auto batch = origin_.take_batch(live_epoch, thread_.current_time)) {
    if (!sequencer_) {
      sender_.send_message(group_.get_sequencer(), *std::move(batch));
    } else if (const auto gap =
                   sequencer_->accept_batch(identity.node, identity.boot, *std::move(batch))) {
      origin_.handle_gap(*gap, thread_.current_time);
    }
  }
}

// After the batches with their reports, so that a crash of this process rarely removes a grant that
// its origin knows of.
void Voter::send_grant_notices() {
  if (!sequencer_) {
    return;
  }
  for (auto& [boot, notice] : sequencer_->take_grant_notices()) {
    if (boot == group_.get_identity().boot) {
      handle_grant_notice(notice);
    }
    for (const auto& [node, peer] : group_.get_peers()) {
      if (peer.get_boot() == boot) {
        sender_.send_message(node, notice);
      }
    }
    const auto& leases = sequencer_->get_leases().get_leases();
    if (const auto lease = leases.find(boot); lease != leases.end() && router_) {
      router_->send_message(make_node_id(lease->second.node_name), notice);
    }
  }
}

// The report of an earlier epoch's grant either arrives anyway, or is lost.
void Voter::handle_grant_notice(const GrantNotice& notice) {
  if (notice.epoch == group_.get_promised_epoch() && hooks_.handle_grant_notice) {
    hooks_.handle_grant_notice(notice);
  }
}

void Voter::perform_group_effects() {
  GroupEffects effects = group_.take_effects();
  if (effects.log_write) {
    log_writer_.start_write(*std::move(effects.log_write));
  }
  for (OutboundGroupMessage& outbound : effects.messages) {
    sender_.send_message(outbound.destinations, std::move(outbound.message));
  }
  for (const std::string& notice : effects.notices) {
    spdlog::info("{}", notice);
  }
  for (const std::string& error : effects.errors) {
    spdlog::error("{}", error);
  }
}

void Voter::stop_replica(absl::Status status) {
  if (std::exchange(has_failed_, true)) {
    return;
  }
  sequencer_.reset();
  node_state_.stop_serving();
  origin_.abandon_submissions(OutcomeKind::not_primary);
  drain_inbox();
  administration_.abandon_operations();
  hooks_.handle_fatal_error(std::move(status));
}

absl::StatusOr<std::unique_ptr<Replica>> Replica::open(const ReplicaOptions& options,
                                                       const ReplicaEnvironment& environment,
                                                       ReplicaHooks hooks) {
  std::mt19937_64 random(options.random_seed);
  absl::StatusOr<RecoveredNode> recovered =
      recover_node(environment.log, environment.storage,
                   RuntimeRecord(environment.runtime_directory, environment.kernel_boot_id,
                                 make_node_id(options.node_name)),
                   generate_identifier<Incarnation>(random));
  if (!recovered.ok()) {
    return recovered.status();
  }
  if (options.is_tree_replica) {
    return make_tree_replica(options, environment, std::move(hooks), *std::move(recovered), random);
  }
  return std::make_unique<Voter>(options, environment, std::move(hooks), *std::move(recovered),
                                 random);
}

void Voter::set_forwarded_request_handler(ForwardedRequestHandler handler) {
  handle_forwarded_requests_ = std::move(handler);
}

void Voter::start() {
  thread_.post_event([this] { start_protocol(); });
}

NodeState Voter::get_state() const {
  return node_state_.get_state();
}

bool Voter::can_serve_stale_reads() const {
  return node_state_.can_serve_stale_reads();
}

ClusterVersion Voter::get_cluster_version() const {
  return applier_.get_cluster_version();
}

WallTime Voter::estimate_earliest_time() const {
  return status_publisher_.estimate_earliest_time(environment_.clock.get_monotonic_time());
}

WallTime Voter::estimate_lifetime_start() const {
  return status_publisher_.estimate_lifetime_start(environment_.clock.get_monotonic_time());
}

ReplicaStatus Voter::get_status() const {
  return status_publisher_.get_status();
}

void Replica::submit_write_set(WriteSet write_set, OutcomeCallback callback) {
  submit({write_set.is_staged ? SubmissionKind::staged_write_set : SubmissionKind::write_set,
          SharedBytes(std::move(write_set.read_set)), SharedBytes(std::move(write_set.mutations))},
         std::move(callback), {});
}

void Replica::submit_forwarded_request(std::string request, OutcomeCallback callback) {
  submit({.kind = SubmissionKind::forwarded_request, .body = SharedBytes(std::move(request))},
         std::move(callback), {});
}

void Replica::submit_marker(std::string payload, OutcomeCallback callback) {
  submit({.kind = SubmissionKind::marker, .body = SharedBytes(std::move(payload))},
         std::move(callback), {});
}

void Replica::submit_barrier(BarrierScope scope, OutcomeCallback callback) {
  submit({.kind = SubmissionKind::barrier}, std::move(callback), scope);
}

void Voter::send_direct_message(NodeId destination, std::string payload) {
  thread_.post_event([this, destination, payload = std::move(payload)]() mutable {
    if (router_ && tree_context_.find_registered_replica(destination) != nullptr) {
      router_->send_message(destination, DirectMessage{std::move(payload)});
    } else {
      sender_.send_message(destination, DirectMessage{std::move(payload)});
    }
  });
}

std::optional<OrderedTail> Voter::read_applied_commits(SequenceNumber after,
                                                       SequenceNumber through) const {
  return applier_.read_applied_commits(after, through);
}

std::optional<WallTime> Voter::read_entry_timestamp(SequenceNumber sequence_number) const {
  return applier_.read_entry_timestamp(sequence_number);
}

void Voter::initialize_cluster(StatusCallback callback) {
  thread_.post_event([this, callback = std::move(callback)]() mutable {
    administration_.initialize_cluster(generate_identifier<ClusterId>(random_),
                                       std::move(callback));
  });
}

void Voter::change_configuration(ConfigurationEdit edit, StatusCallback callback,
                                 std::string mutations) {
  thread_.post_event([this, edit = std::move(edit), callback = std::move(callback),
                      mutations = std::move(mutations)]() mutable {
    administration_.change_configuration(std::move(edit), std::move(callback),
                                         std::move(mutations));
  });
}

void Voter::move_sequencer(NodeId node, StatusCallback callback) {
  thread_.post_event([this, node, callback = std::move(callback)]() mutable {
    callback(group_.move_sequencer(node));
  });
}

void Voter::confirm_process(absl::AnyInvocable<void(bool)> callback) {
  thread_.post_event([this, callback = std::move(callback)]() mutable {
    const bool was_confirmed = group_.is_confirmed();
    group_.confirm_process("the operator attests that its disk was not restored");
    status_publisher_.publish_status(node_state_.get_reported_state());
    callback(was_confirmed);
  });
}

void Voter::leave_group(StatusCallback callback) {
  thread_.post_event([this, callback = std::move(callback)]() mutable {
    administration_.leave_group(std::move(callback));
  });
}

void Voter::begin_backup(std::weak_ptr<const void> connection, ManifestHandler handle_manifest) {
  thread_.post_event(
      [this, connection = std::move(connection), handler = std::move(handle_manifest)]() mutable {
        leases_.open_lease({.connection = connection}, {}, std::move(handler));
      });
}

void Voter::read_backup(std::weak_ptr<const void> connection, const CheckpointRead& read,
                        ChunkHandler handle_chunk) {
  thread_.post_event([this, connection = std::move(connection), read,
                      handler = std::move(handle_chunk)]() mutable {
    leases_.read_chunk({.connection = connection}, read, std::move(handler));
  });
}

void Voter::update_backup(std::uint64_t checkpoint_id, bool is_complete,
                          ManifestHandler handle_manifest) {
  thread_.post_event([=, this, handler = std::move(handle_manifest)]() mutable {
    leases_.update_backup(checkpoint_id, is_complete, std::move(handler));
  });
}

void Voter::set_degraded(bool is_degraded) {
  thread_.post_event([=, this] { node_state_.set_degraded(is_degraded); });
}

void Voter::pin_log(SequenceNumber first_sequence_number, SequenceNumber yielding_sequence_number) {
  // Not an event: no step may precede start().
  environment_.protocol_executor.post([=, this] {
    archive_pin_ = first_sequence_number;
    yielding_pin_ = yielding_sequence_number;
  });
}

}  // namespace quorate

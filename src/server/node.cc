#include "server/node.h"

#include <future>

#include <spdlog/spdlog.h>

#include "common/descriptor_reserve.h"
#include "common/random.h"
#include "group/quorum.h"
#include "replication/disk_maintenance.h"
#include "replication/lock_wiring.h"
#include "replication/ordering/batch_replay.h"
#include "replication/recovery/recovery.h"
#include "replication/tree/replica_registry.h"
#include "runtime/background_tasks.h"
#include "runtime/scheduler_slice.h"
#include "server/allocator.h"
#include "server/errors.h"
#include "server/nodes_view.h"
#include "server/runtime_directory.h"
#include "server/small_files.h"
#include "server/upgrade_check.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/upgrade_keys.h"
#include "sql/feed/replication_slots.h"

namespace quorate {
namespace {

constexpr std::string_view status_page =
#include "status_page.inc"
    ;

std::uint64_t get_history_id(const View& view) {
  return view.cluster_id.value + view.history_epoch.value;
}

}  // namespace

Node::Node(const Configuration& configuration, const NodeConfiguration& node,
           ReloadableSettings& settings, std::function<void()> request_restart,
           const std::function<void()>& handle_lock)
    : configuration_(configuration),
      node_(node),
      reloadable_settings_(settings),
      resources_(compute_resources(node.settings, configuration.count_nodes_on_host(node))),
      request_restart_(std::move(request_restart)),
      credentials_(require_value(TlsCredentials::load(
          get_node_credential_files(configuration.credentials_directory, node.name)))),
      data_directory_(configuration, node),
      runtime_directory_(open_runtime_directory(node)) {
  spdlog::info("starting: version={} node={} memory_budget={} sql_thread_count={}", QUORATE_VERSION,
               node.name, resources_.memory_budget, resources_.sql_thread_count);
  for (EpollLoop* thread :
       std::initializer_list<EpollLoop*>{&protocol_thread_, &log_thread_, &apply_thread_}) {
    thread->post(shorten_scheduler_slice);
  }
  try {
    handle_lock();
    open_data_directory();
    adopt_runtime_records(node, find_intact_incarnation(data_directory_.get_log()),
                          runtime_directory_.get());
    open_replica();
    data_directory_.clear_flag(DirectoryFlag::discarded);
    start_services();
  } catch (...) {
    stop_threads();
    throw;
  }
  is_started_ = true;
  replica_->start();
  spdlog::info("listening: peer_address={} sql_address={} http_address={}",
               format_address(node.peer_address), format_address(node.sql_address),
               format_address(node.http_address));
}

Node::~Node() {
  data_directory_.get_storage().stop_waiting_for_disk_space();
  stop_threads();
  if (must_discard_data_) {
    if (const absl::Status status = data_directory_.get_storage().discard_all(); !status.ok()) {
      spdlog::error("cannot discard the data: error={:?}", get_message(status));
    }
  } else if (const absl::Status status = data_directory_.get_storage().flush(); !status.ok()) {
    spdlog::error("the next start will replay the log: error={:?}", get_message(status));
  }
}

WriteLoad Node::measure_write_load() const {
  const StorageStatistics storage = data_directory_.get_storage().get_statistics();
  return {.small_commit_count = replica_->get_status().counters.applied_small_commit_count,
          .storage_debt = std::max(storage.flush_debt, storage.compaction_debt)};
}

void Node::open_data_directory() {
  if (data_directory_.has_flag(DirectoryFlag::recovery_incomplete)) {
    throw OperationError(
        "data_directory={} holds an unfinished restore or recovery; run that command again",
        node_.data_directory.string());
  }
  refuse_unsupported_rolling_upgrade(configuration_, node_, *credentials_,
                                     data_directory_.needs_conversion());
  if (data_directory_.has_flag(DirectoryFlag::diverged)) {
    data_directory_.quarantine_storage();
    data_directory_.clear_flag(DirectoryFlag::diverged);
  }
  data_directory_.open_stores(resources_,
                              node_.is_replica || configuration_.get_descriptors().size() > 1
                                  ? DamagePolicy::rebuild
                                  : DamagePolicy::refuse,
                              [this] { handle_storage_damage(); });
}

// The next start reads the file again, and a snapshot replaces the storage if that fails. The node
// keeps its log and its vote, so the conditions only avoid a useless interruption.
void Node::handle_storage_damage() {
  if (!is_started_) {
    return;
  }
  const ReplicaStatus status = replica_->get_status();
  const auto is_synced_peer = [&](const ViewNode& node) {
    return std::ranges::any_of(status.peers, [&](const PeerSummary& peer) {
      return peer.name == node.descriptor.name && peer.is_reachable &&
             peer.state == NodeState::synced;
    });
  };
  const std::size_t synced_count = std::ranges::count_if(status.view.nodes, is_synced_peer);
  const bool are_all_peers_synced =
      synced_count > 0 && synced_count + 1 == status.view.nodes.size();
  const bool has_parent = !status.tree.parent_name.empty();
  if ((has_parent || are_all_peers_synced ||
       Quorum::from_selection(status.view, is_synced_peer).is_complete()) &&
      !is_damaged_.exchange(true)) {
    request_restart_();
  }
}

void Node::handle_fatal_error(const absl::Status& status) {
  // Other threads may be stuck on the same disk, so nothing is joined.
  spdlog::critical("stopping after a disk failure: error={:?}", get_message(status));
  // Every later start would stop at the same block.
  if (absl::IsDataLoss(status) && data_directory_.get_storage().get_statistics().is_damaged) {
    try {
      data_directory_.set_flag(DirectoryFlag::diverged);
    } catch (const OperationError& error) {
      spdlog::critical("cannot mark the storage for quarantine: error={:?}",
                       std::string_view(error.what()));
    }
  } else {
    data_directory_.flush_after_log_loss();
  }
  std::_Exit(EXIT_FAILURE);
}

void Node::handle_apply_stall() {
  if (stall_exit_policy_.should_exit(replica_->get_status(), clock_.get_monotonic_time())) {
    spdlog::critical(
        "exiting for a restart: the apply thread has stalled, and a quorum of other nodes is "
        "committing");
    std::_Exit(EXIT_FAILURE);
  }
}

ReplicaOptions Node::make_replica_options() const {
  ReplicaOptions options{.node_name = node_.name,
                         .nodes = configuration_.get_descriptors(),
                         .replicas = configuration_.get_replica_descriptors(),
                         .is_tree_replica = node_.is_replica,
                         .is_read_only = node_.is_read_only,
                         .random_seed = generate_random_id(),
                         .log_retention_byte_count = node_.settings.log_retention_size,
                         .max_slot_retention_byte_count = node_.settings.max_slot_retention_size,
                         .list_slot_positions = [this] { return list_slot_positions(); },
                         .transfer_bytes_per_second = node_.settings.transfer_rate_limit};
  options.timestamp_freeze = {.trigger_key = sql::make_descriptor_key(sql::catalog_header_oid),
                              .release_key = std::string(sql::upgrade_prepared_key)};
  for (std::size_t* byte_count :
       {&options.max_outstanding_byte_count, &options.max_unstable_byte_count,
        &options.batch_cache_byte_count, &options.conflict_index_byte_count,
        &options.group.max_buffered_byte_count}) {
    *byte_count = std::min(*byte_count, resources_.get_buffer_limit());
  }
  return options;
}

void Node::open_replica() {
  auto handle_admin_request = [this](const std::string& request,
                                     const AdminConnectionToken& connection,
                                     AdminResponder responder) {
    if (is_started_) {
      admin_service_->handle_request(request, connection, std::move(responder));
    } else {
      responder(absl::UnavailableError("the node is starting or stopping"));
    }
  };
  network_ = require_value(PeerNetwork::start(
      {.cluster_name = configuration_.cluster_name,
       .local_node = {make_node_id(node_.name), node_.name, node_.site,
                      format_address(node_.peer_address)},
       .credentials = credentials_,
       .admin_handler = handle_admin_request,
       .queue_byte_limit = std::min(max_queue_byte_count, resources_.get_buffer_limit()),
       .listen_address = format_address(node_.peer_listen_address),
       .role = node_.is_replica ? CertificateRole::replica : CertificateRole::node},
      protocol_thread_));

  ReplicaHooks hooks;
  hooks.handle_fatal_error = [this](const absl::Status& status) { handle_fatal_error(status); };
  hooks.handle_marker = [this](std::string_view payload, std::shared_ptr<const Snapshot> snapshot) {
    if (!transaction_manager_->handle_marker(payload)) {
      verifier_->handle_marker(payload, std::move(snapshot));
    }
  };
  hooks.handle_state_change = [this](NodeState state) {
    transaction_manager_->handle_state_change(state);
    if (state == NodeState::catching_up || state == NodeState::synced) {
      data_directory_.forget_previous_log();
    }
  };
  add_lock_hooks(hooks,
                 [this]() -> LockClient& { return transaction_manager_->get_lock_client(); });
  hooks.request_data_discard = [this] {
    if (!must_discard_data_.exchange(true)) {
      spdlog::warn("discarding the outdated data to make room for a snapshot");
      request_restart_();
    }
  };
  hooks.request_restart = [this] {
    has_identity_changed_ = true;
    request_restart_();
  };
  hooks.handle_cluster_load = [this](ClusterLoad load) {
    transaction_manager_->get_admission_queue().set_cluster_load(std::move(load));
  };
  hooks.handle_direct_message = [this](NodeId sender, std::string_view payload) {
    if (is_started_) {
      peer_calls_->handle_message(*engine_, *degradation_monitor_, sender, payload);
    }
  };
  replica_ = require_value(Replica::open(make_replica_options(),
                                         {.clock = clock_,
                                          .network = *network_,
                                          .log = data_directory_.get_log(),
                                          .storage = data_directory_.get_storage(),
                                          .protocol_executor = protocol_thread_,
                                          .log_executor = log_thread_,
                                          .apply_executor = apply_thread_,
                                          .background_executor = background_thread_,
                                          .compression_executor = compression_thread_,
                                          .maintenance_executor = maintenance_thread_,
                                          .runtime_directory = runtime_directory_.get(),
                                          .kernel_boot_id = read_kernel_boot_id(),
                                          .tree_network = &network_->get_tree_network()},
                                         std::move(hooks)));
}

void Node::start_services() {
  const NodeSettings& settings = node_.settings;
  start_background_threads(resources_.background_thread_count);
  transaction_manager_ =
      std::make_unique<TransactionManager>(*replica_, data_directory_.get_storage());
  const std::filesystem::path temporary_directory = data_directory_.reset_temporary_directory();
  transaction_manager_->set_write_memory_limit(resources_.get_write_memory(), temporary_directory);
  peer_calls_ = std::make_unique<PeerCalls>(*replica_, data_directory_.get_storage(),
                                            make_node_id(node_.name));
  sql::EngineOptions engine_options{
      .node_name = node_.name,
      .is_read_only = node_.is_read_only,
      .call_peers = std::bind_front(&PeerCalls::call_peers, peer_calls_.get()),
      .get_node_index = [this] { return get_node_index(); },
      .get_log_status = [this] { return get_log_status(); },
      .plan_cache_size = resources_.get_buffer_limit() / resources_.sql_thread_count,
      .query_memory_size = resources_.get_query_memory(),
      // Storage gives up cache memory before a statement is refused.
      .measure_free_memory =
          [budget = resources_.memory_budget, loan = resources_.cache_loan] {
            // A large allocation cannot reuse the scattered pages that the caches have freed.
            if (loan->awaited_size > 0) {
              release_unused_pages();
            }
            return measure_free_memory(budget) + static_cast<std::int64_t>(budget / 16);
          },
      .cache_loan = resources_.cache_loan,
      .temporary_directory = temporary_directory,
      .virtual_tables = {make_nodes_view(*replica_, node_.name)},
      .job_attempt_store = {[this] {
                              return read_line(data_directory_.get_root_files(), "unfinished-jobs");
                            },
                            [this](const std::string& line) {
                              write_file_atomically(data_directory_.get_root_files(),
                                                    "unfinished-jobs", line + '\n');
                            }}};
  engine_ = std::make_unique<sql::Engine>(*transaction_manager_, std::move(engine_options));
  reloader_ = std::make_unique<ConfigurationReloader>(configuration_, node_, reloadable_settings_,
                                                      *credentials_, *engine_);
  verifier_ = std::make_unique<Verifier>(
      *replica_, data_directory_.get_storage(), engine_->get_schema_service(),
      data_directory_.get_root_files(), node_.name, settings.verify_interval, [this] {
        has_diverged_ = true;
        request_restart_();
      });
  admin_service_ = std::make_unique<AdminService>(AdminService::Dependencies{
      .replica = *replica_,
      .log = data_directory_.get_log(),
      .storage = data_directory_.get_storage(),
      .data_files = data_directory_.get_root_files(),
      .transaction_manager = *transaction_manager_,
      .reloader = *reloader_,
      .verifier = *verifier_,
      .format_status = [this] { return format_status_json(collect_report()); },
      .set_drained = std::bind_front(&Node::set_drained, this),
      .name = node_.name});
  sql_server_ = require_value(SqlServer::start(
      *engine_, {.host = node_.sql_address.host,
                 .port = node_.sql_address.port,
                 .thread_count = resources_.sql_thread_count,
                 .max_connection_count = reloader_->get_settings().max_connections,
                 .get_tls_context = [this] { return credentials_->get_sql_context(); },
                 .is_node_stalled = [this] { return thread_watchdog_.has_stalled_thread(); },
                 .get_client_access = [this] { return reloader_->get_client_access(); }}));
  drain_controller_ = std::make_unique<DrainController>(
      *sql_server_, [this] { return reloader_->get_settings(); },
      [this] {
        return replica_->get_state() == NodeState::synced && !has_diverged_ && !is_damaged_;
      });
  degradation_monitor_ = std::make_unique<DegradationMonitor>(DegradationMonitor::Dependencies{
      .replica = *replica_,
      .network = *network_,
      .sql_server = *sql_server_,
      .drain_controller = *drain_controller_,
      .get_settings = [this] { return reloader_->get_settings(); },
      .send_report = std::bind_front(&PeerCalls::send_report, peer_calls_.get()),
      .local_node = make_node_id(node_.name)});
  reloader_->handle_change = [this] {
    sql_server_->set_max_connection_count(reloader_->get_settings().max_connections);
    sql_server_->terminate_revoked_connections();
  };
  std::vector<Executor*> watched_executors = sql_server_->list_session_executors();
  watched_executors.push_back(&protocol_thread_);
  thread_watchdog_.start_watching(watched_executors, apply_thread_,
                                  [this] { handle_apply_stall(); });
}

void Node::reload_configuration() {
  reloader_->reload_configuration().IgnoreError();
}

absl::Status Node::set_drained(bool is_drained) {
  spdlog::info(is_drained ? "draining: the operator has requested it"
                          : "resuming: the operator has requested it");
  const bool is_accepted = is_drained ? drain_controller_->add_trigger(DrainTrigger::command)
                                      : drain_controller_->remove_trigger(DrainTrigger::command);
  return is_accepted ? absl::OkStatus() : absl::UnavailableError("the node is stopping");
}

void Node::drain_and_leave() {
  // Such a node leaves first, so that it answers nothing more.
  if (has_diverged_ || is_damaged_ || has_identity_changed_) {
    drain_controller_->begin_immediate_shutdown();
  } else {
    drain_controller_->add_trigger(DrainTrigger::shutdown);
  }
  if (has_diverged_) {
    data_directory_.set_flag(DirectoryFlag::diverged);
  }
  std::promise<void> left;
  replica_->leave_group([&left](const absl::Status&) { left.set_value(); });
  left.get_future().wait();
  if (must_discard_data_) {
    data_directory_.set_flag(DirectoryFlag::discarded);
  }
  sql_server_->drain(Duration::zero());
}

// Callers of the replica stop before its executors do, and the executors before any member that
// their tasks use is destroyed.
void Node::stop_threads() {
  thread_watchdog_.stop();
  is_started_ = false;
  std::promise<void> admin_requests_ended;
  protocol_thread_.post([&admin_requests_ended] { admin_requests_ended.set_value(); });
  admin_requests_ended.get_future().wait();
  if (admin_service_) {
    admin_service_->stop_control_thread();
  }
  if (degradation_monitor_) {
    degradation_monitor_->stop_thread();
  }
  sql_server_.reset();
  if (admin_service_) {
    admin_service_->stop();
  }
  if (verifier_) {
    verifier_->stop();
  }
  if (peer_calls_) {
    peer_calls_->stop_thread();
  }
  engine_.reset();
  protocol_thread_.stop();
  log_thread_.stop();
  apply_thread_.stop();
  background_thread_.stop();
  compression_thread_.stop();
  maintenance_thread_.stop();
}

// The files that the nodes have read differ after a node change, so they are only a fallback. The
// latest view may lack this node although its removal never commits.
std::int32_t Node::get_node_index() const {
  if (node_.is_replica) {
    const auto registry = replica_->get_status().tree.registry;
    const RegisteredReplica* replica =
        registry ? find_replica(*registry, make_node_id(node_.name)) : nullptr;
    // Without one, the node is not synced and admits no session.
    return replica != nullptr ? replica->index : first_replica_index - 1;
  }
  const View view = decode_applied_view(data_directory_.get_storage().get_applied_state());
  const ViewNode* node = view.find_node(make_node_id(node_.name));
  if (node != nullptr && node->index) {
    return *node->index;
  }
  return static_cast<std::int32_t>(
      std::ranges::find(configuration_.nodes, node_.name, &NodeConfiguration::name) -
      configuration_.nodes.begin());
}

sql::LogStatus Node::get_log_status() const {
  const Log& log = data_directory_.get_log();
  const Storage& storage = data_directory_.get_storage();
  const std::uint64_t storage_size = storage.get_statistics().disk_byte_count;
  const DiskSpace space = log.get_disk_space().value_or(DiskSpace{});
  const bool shares_disk =
      storage.get_disk_space().value_or(space).file_system_id == space.file_system_id;
  const DiskUsage usage{space, log.get_size(), shares_disk ? storage_size : 0};
  const EvictionPlan plan = plan_eviction(
      {choose_log_retention(node_.settings.log_retention_size, storage_size)}, std::nullopt, usage);
  return {get_history_id(replica_->get_status().view), log.get_base_position().sequence_number,
          std::max(plan.retention_byte_count,
                   choose_slot_retention(node_.settings.max_slot_retention_size, usage)),
          [&log](SequenceNumber position) {
            const std::uint64_t size = log.get_size();
            return size - std::min(size, log.get_evictable_size(position + 1));
          }};
}

// Eviction begins before the node is synced, so this uses neither a transaction nor the replica.
std::vector<SequenceNumber> Node::list_slot_positions() const {
  const Storage& storage = data_directory_.get_storage();
  return sql::list_retention_positions(
      *storage.get_snapshot(), get_history_id(decode_applied_view(storage.get_applied_state())));
}

NodeReport Node::collect_report() const {
  return {.cluster_name = configuration_.cluster_name,
          .node = node_.to_descriptor(),
          .file_nodes = configuration_.get_descriptors(),
          .replica = replica_->get_status(),
          .links = network_->get_link_statistics(),
          .storage = data_directory_.get_storage().get_statistics(),
          .transactions = transaction_manager_->get_statistics(),
          .admission = transaction_manager_->get_admission_queue().get_statistics(),
          .engine = engine_->get_statistics(),
          .sql_server = sql_server_->get_statistics(),
          .verifier = verifier_->get_statistics(),
          .is_row_expiry_paused =
              data_directory_.get_storage().get_snapshot()->get_expiry_pause_time() != no_expiry,
          .backups = admin_service_->get_backup_statistics(),
          .certificate_expiry_time = credentials_->get_expiry_time(),
          .memory_budget = resources_.memory_budget,
          .is_read_only = node_.is_read_only || replica_->get_kind() == NodeKind::read_only_replica,
          .is_drained = drain_controller_->is_draining(),
          .is_degraded = degradation_monitor_->is_degraded(),
          .peer_health = degradation_monitor_->list_peer_health()};
}

HttpResponse Node::report_readiness(unsigned draining_status_code) const {
  if (thread_watchdog_.has_stalled_thread()) {
    return {.status_code = 503, .body = "stalled\n"};
  }
  if (const DescriptorReserve reserve; reserve.count_client_descriptors() == 0) {
    return {.status_code = 503, .body = reserve.describe_shortage() + "\n"};
  }
  if (drain_controller_->is_draining()) {
    return {.status_code = draining_status_code, .body = "draining\n"};
  }
  const NodeState state = replica_->get_state();
  if (state == NodeState::synced) {
    if (degradation_monitor_->is_degraded()) {
      return {.status_code = draining_status_code, .body = "degraded\n"};
    }
    drain_controller_->record_passed_health_check();
  }
  return {.status_code = state == NodeState::synced ? 200U : 503U,
          .body = fmt::format("{}\n", get_state_name(state))};
}

HttpResponse Node::handle_http_request(std::string_view path) const {
  if (path == "/ready") {
    return report_readiness(/*draining_status_code=*/503);
  }
  if (path == "/balancer") {
    return report_readiness(/*draining_status_code=*/404);
  }
  if (path == "/status") {
    return {.content_type = "application/json", .body = format_status_json(collect_report())};
  }
  if (path == "/statements") {
    return {.content_type = "application/json", .body = format_statements_json(*engine_)};
  }
  if (path == "/metrics") {
    return {.content_type = "text/plain; version=0.0.4; charset=utf-8",
            .body = format_metrics(collect_report())};
  }
  if (path == "/") {
    return {.content_type = "text/html; charset=utf-8", .body = std::string(status_page)};
  }
  return {.status_code = 404,
          .body = "expected /, /live, /ready, /balancer, /status, /statements or /metrics\n"};
}

}  // namespace quorate

#include "sql/session/engine/engine.h"

#include "common/status_macros.h"
#include "replication/status.h"
#include "sql/catalog/predefined_roles.h"
#include "sql/functions/window_functions.h"
#include "sql/planner/plan.h"
#include "sql/schema_change/change_supervisor.h"
#include "sql/session/audit/audit_events.h"
#include "sql/session/engine/engine_state.h"
#include "sql/session/monitoring/access_views.h"
#include "sql/session/monitoring/activity_views.h"
#include "sql/session/monitoring/contention_history.h"
#include "sql/session/monitoring/password_view.h"
#include "sql/session/monitoring/session_views.h"
#include "sql/session/monitoring/statement_views.h"
#include "sql/session/notifications/notification_commands.h"
#include "sql/session/notifications/notification_hub.h"
#include "sql/session/outcomes/outcome_functions.h"
#include "sql/session/outcomes/transaction_ids.h"
#include "sql/session/replay/statement_replayer.h"
#include "sql/session/replication/feed_session.h"
#include "sql/session/replication/feed_views.h"
#include "sql/session/replication/slot_functions.h"
#include "sql/session/routines/session_host.h"
#include "sql/session/session_functions.h"
#include "sql/subscription/subscription_supervisor.h"
#include "sql/system/catalog_functions.h"
#include "sql/system/feed_tables.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

const FunctionRegistry& get_function_registry() {
  static const FunctionRegistry registry = [] {
    FunctionRegistry result = make_builtin_registry();
    register_window_functions(result);
    register_catalog_functions(result);
    register_session_functions(result);
    result.add_definitions_since(ClusterVersion::v6, register_notification_functions);
    result.add_definitions_since(ClusterVersion::v6, register_publication_functions);
    result.add_definitions_since(ClusterVersion::v6, register_slot_functions);
    result.add_definitions_since(ClusterVersion::v6, register_outcome_functions);
    return result;
  }();
  return registry;
}

}  // namespace

SessionFeatures make_session_features(const EngineOptions& options) {
  // The order determines their OIDs, so a new view goes last.
  std::vector<Relation> tables = make_session_views();
  add_activity_views(tables);
  tables.push_back(make_node_statements_view());
  tables.insert(tables.end(), options.virtual_tables.begin(), options.virtual_tables.end());
  add_feed_views(tables);
  tables.push_back(make_audit_events_view());
  add_access_views(tables);
  tables.push_back(make_second_passwords_view());
  tables.push_back(make_cluster_statements_view());
  tables.push_back(make_contention_view());
  return {get_function_registry(), create_routine_runner, std::move(tables)};
}

Engine::State::State(TransactionManager& manager, EngineOptions engine_options)
    : transaction_manager(manager),
      options(std::move(engine_options)),
      functions(get_function_registry()),
      start_time(SystemClock().get_wall_time()),
      memory(options.query_memory_size, options.measure_free_memory, options.cache_loan),
      schema_service(manager, make_session_features(options), &memory, options.job_attempt_store) {
  schema_service.get_history_id = [this] { return options.get_log_status().history_id; };
  // A replica outlives its removal, after which another one may get its index.
  schema_service.get_change_supervisor().temporary_schemas.set_owner_id_source([this] {
    return transaction_manager.get_node_kind() == NodeKind::voter
               ? static_cast<std::uint64_t>(options.get_node_index())
               : make_node_id(options.node_name).value;
  });
  notification_hub = std::make_unique<NotificationHub>(manager);
  replayer = std::make_unique<StatementReplayer>(*this);
  transaction_manager.set_replay_executor(replayer.get());
  transaction_ids = std::make_unique<TransactionIdRegistry>(*this);
  contention_history = std::make_unique<ContentionHistory>(*this);
  snapshots = std::make_unique<SnapshotRegistry>();
  subscription_supervisor = std::make_unique<SubscriptionSupervisor>(schema_service);
}

Engine::State::~State() {
  contention_history.reset();
  subscription_supervisor.reset();
  schema_service.stop_change_supervisor();
  transaction_manager.set_replay_executor(nullptr);
}

EngineShard& Engine::State::get_thread_shard() {
  const std::lock_guard lock(shard_mutex);
  std::unique_ptr<EngineShard>& shard = shards[std::this_thread::get_id()];
  if (!shard) {
    shard = std::make_unique<EngineShard>(options.plan_cache_size);
  }
  return *shard;
}

std::vector<EngineShard*> Engine::State::list_shards() {
  const std::lock_guard lock(shard_mutex);
  std::vector<EngineShard*> result;
  result.reserve(shards.size());
  for (const auto& [thread_id, shard] : shards) {
    result.push_back(shard.get());
  }
  return result;
}

void Engine::State::update_auditing(SessionRecord& record, const Catalog& catalog) {
  const std::lock_guard lock(audit_mutex);
  record.is_audited = matches_role_patterns(catalog, record.user_name, audited_roles);
}

Engine::Engine(TransactionManager& transaction_manager, EngineOptions options)
    : state_(std::make_unique<State>(transaction_manager, std::move(options))) {}

Engine::~Engine() = default;

absl::Status Engine::apply_options(const ReloadableEngineOptions& options) {
  QUORATE_RETURN_IF_ERROR(state_->audit_log.open_file(options.audit_log_path));
  state_->slow_query_threshold = options.slow_query_threshold;
  state_->logs_slow_query_literals = options.logs_slow_query_literals;
  state_->max_connection_count = options.max_connection_count;
  {
    const std::lock_guard lock(state_->audit_mutex);
    state_->audited_roles = options.audited_roles;
  }
  if (const auto records = state_->sessions.list_sessions(); !records.empty()) {
    try {
      Transaction snapshot = state_->transaction_manager.begin({.allows_stale_reads = true});
      const std::shared_ptr<const Catalog> catalog = state_->schema_service.get_catalog(snapshot);
      for (const auto& record : records) {
        state_->update_auditing(*record, *catalog);
      }
    } catch (const TransactionError&) {
      // Without the memberships, any session may be one of an audited role.
      for (const auto& record : records) {
        record->is_audited = !options.audited_roles.empty();
      }
    }
  }
  return absl::OkStatus();
}

void Engine::set_draining(bool is_draining) {
  state_->schema_service.get_change_supervisor().is_node_draining = is_draining;
}

NodeSchemaService& Engine::get_schema_service() {
  return state_->schema_service;
}

EngineStatistics Engine::get_statistics() const {
  const NodeMemory& memory = state_->memory;
  EngineStatistics statistics{
      .request_memory_size = static_cast<std::uint64_t>(memory.get_request_byte_count()),
      .prepared_memory_size =
          memory.plans.used_byte_count + memory.prepared_statements.used_byte_count};
  collect_feed_statistics(*state_, statistics);
  statistics.oldest_snapshot_time = state_->sessions.find_oldest_snapshot_time();
  statistics.dropped_audit_line_count = state_->audit_log.get_dropped_line_count();
  for (const EngineShard* shard : state_->list_shards()) {
    statistics.statement_count += shard->statement_count;
    statistics.error_count += shard->error_count;
    statistics.slow_statement_count += shard->slow_statement_count;
    statistics.local_rerun_count += shard->local_rerun_count;
    statistics.statement_retry_count += shard->statement_retry_count;
    statistics.compiled_request_count += shard->compiled_request_count;
    statistics.abandoned_request_count += shard->abandoned_request_count;
    statistics.plan_cache_miss_count += shard->plan_cache_miss_count;
  }
  return statistics;
}

}  // namespace quorate::sql

#include "sql/session/engine.h"

#include "sql/ddl/change_supervisor.h"
#include "sql/functions/window_functions.h"
#include "sql/planner/plan.h"
#include "sql/session/engine_state.h"
#include "sql/session/monitoring/activity_views.h"
#include "sql/session/monitoring/session_views.h"
#include "sql/session/replay/statement_replayer.h"
#include "sql/session/routines/session_host.h"
#include "sql/session/session_functions.h"
#include "sql/system/catalog_functions.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

const FunctionRegistry& get_function_registry() {
  static const FunctionRegistry registry = [] {
    FunctionRegistry result = make_builtin_registry();
    register_window_functions(result);
    register_catalog_functions(result);
    register_session_functions(result);
    return result;
  }();
  return registry;
}

}  // namespace

SessionFeatures make_session_features(const EngineOptions& options) {
  std::vector<Relation> tables = make_session_views();
  add_activity_views(tables);
  tables.insert(tables.end(), options.virtual_tables.begin(), options.virtual_tables.end());
  return {get_function_registry(), create_routine_runner, std::move(tables)};
}

Engine::State::State(TransactionManager& manager, EngineOptions engine_options)
    : transaction_manager(manager),
      options(std::move(engine_options)),
      functions(get_function_registry()),
      start_time(SystemClock().get_wall_time()),
      memory(options.query_memory_size, options.measure_free_memory),
      schema_service(manager, make_session_features(options), &memory, options.job_attempt_store) {
  schema_service.get_change_supervisor().temporary_schemas.set_node_index_source(
      options.get_node_index);
  replayer = std::make_unique<StatementReplayer>(*this);
  transaction_manager.set_replay_executor(replayer.get());
}

Engine::State::~State() {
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

Engine::Engine(TransactionManager& transaction_manager, EngineOptions options)
    : state_(std::make_unique<State>(transaction_manager, std::move(options))) {}

Engine::~Engine() = default;

NodeSchemaService& Engine::get_schema_service() {
  return state_->schema_service;
}

EngineStatistics Engine::get_statistics() const {
  const NodeMemory& memory = state_->memory;
  EngineStatistics statistics{
      .request_memory_size = static_cast<std::uint64_t>(memory.get_request_byte_count()),
      .prepared_memory_size =
          memory.plans.used_byte_count + memory.prepared_statements.used_byte_count};
  statistics.oldest_snapshot_time = state_->sessions.find_oldest_snapshot_time();
  for (const EngineShard* shard : state_->list_shards()) {
    statistics.statement_count += shard->statement_count;
    statistics.error_count += shard->error_count;
    statistics.slow_statement_count += shard->slow_statement_count;
    statistics.local_rerun_count += shard->local_rerun_count;
    statistics.statement_retry_count += shard->statement_retry_count;
    statistics.plan_cache_miss_count += shard->plan_cache_miss_count;
  }
  return statistics;
}

}  // namespace quorate::sql

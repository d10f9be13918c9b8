#include "sql/session/engine.h"

#include "runtime/fiber.h"
#include "runtime/one_shot_event.h"
#include "sql/planner/plan.h"
#include "sql/session/engine_state.h"
#include "sql/session/forwarded_transaction.h"
#include "sql/session/session_functions.h"
#include "sql/session/session_views.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

// The plan cache's budget is divided for this many threads.
constexpr std::size_t expected_shard_count = 4;
// A few milliseconds of parsing.
constexpr std::size_t max_inline_parse_size = std::size_t{16} << 10U;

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

std::vector<Relation> list_virtual_tables(const EngineOptions& options) {
  std::vector<Relation> tables = make_session_views();
  tables.insert(tables.end(), options.virtual_tables.begin(), options.virtual_tables.end());
  return tables;
}

}  // namespace

Engine::State::State(TransactionManager& manager, EngineOptions engine_options)
    : transaction_manager(manager),
      options(std::move(engine_options)),
      functions(get_function_registry()),
      start_time(SystemClock().get_wall_time()),
      memory_pool{.capacity = options.query_memory_size},
      schema_service(manager, list_virtual_tables(options)) {
  forwarded_executor = std::make_unique<ForwardedTransactionExecutor>(*this);
  transaction_manager.set_forwarded_request_executor(forwarded_executor.get());
}

Engine::State::~State() {
  transaction_manager.set_forwarded_request_executor(nullptr);
}

EngineShard& Engine::State::get_thread_shard() {
  const std::lock_guard lock(shard_mutex);
  std::unique_ptr<EngineShard>& shard = shards[std::this_thread::get_id()];
  if (!shard) {
    shard = std::make_unique<EngineShard>(options.plan_cache_size / expected_shard_count);
  }
  return *shard;
}

std::vector<ParsedStatement> Engine::State::parse_text(std::string_view text) {
  if (text.size() <= max_inline_parse_size || get_current_fiber() == nullptr) {
    return parse_statements(text);
  }
  std::vector<ParsedStatement> statements;
  std::exception_ptr error;
  OneShotEvent is_parsed;
  // A fiber, because only its stack is known to be large enough.
  spawn_fiber(parser_threads.at(long_text_count++ % parser_threads.size()), [&] {
    try {
      statements = parse_statements(text);
    } catch (...) {
      error = std::current_exception();
    }
    is_parsed.signal();
  });
  is_parsed.wait();
  if (error) {
    std::rethrow_exception(error);
  }
  return statements;
}

Engine::Engine(TransactionManager& transaction_manager, EngineOptions options)
    : state_(std::make_unique<State>(transaction_manager, std::move(options))) {}

Engine::~Engine() = default;

SchemaService& Engine::get_schema_service() {
  return state_->schema_service;
}

EngineStatistics Engine::get_statistics() const {
  EngineStatistics statistics;
  const std::lock_guard lock(state_->shard_mutex);
  for (const auto& [thread_id, shard] : state_->shards) {
    statistics.statement_count += shard->statement_count;
    statistics.error_count += shard->error_count;
    statistics.slow_statement_count += shard->slow_statement_count;
    statistics.local_rerun_count += shard->local_rerun_count;
    statistics.plan_cache_miss_count += shard->plan_cache_miss_count;
  }
  return statistics;
}

}  // namespace quorate::sql

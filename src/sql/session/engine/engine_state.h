#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "sql/context/node_memory.h"
#include "sql/functions/registry.h"
#include "sql/schema_change/node_schema_service.h"
#include "sql/session/audit/audit_log.h"
#include "sql/session/engine/engine.h"
#include "sql/session/monitoring/session_registry.h"
#include "sql/session/monitoring/statement_statistics.h"
#include "sql/session/prepared/plan_cache.h"
#include "sql/session/settings/settings.h"
#include "sql/upgrade/upgrade_service.h"

namespace quorate::sql {

class ContentionHistory;
class NotificationHub;
class SnapshotRegistry;
class StatementReplayer;
class SubscriptionSupervisor;
class TransactionIdRegistry;

// What the sessions of one thread share, so that threads never write the same cache line.
struct alignas(64) EngineShard {
  explicit EngineShard(std::size_t plan_cache_size) : plan_cache(plan_cache_size) {}

  std::atomic<std::uint64_t> statement_count = 0;
  std::atomic<std::uint64_t> error_count = 0;
  std::atomic<std::uint64_t> slow_statement_count = 0;
  std::atomic<std::uint64_t> local_rerun_count = 0;
  std::atomic<std::uint64_t> statement_retry_count = 0;
  std::atomic<std::uint64_t> plan_cache_miss_count = 0;
  std::atomic<std::uint64_t> compiled_request_count = 0;
  std::atomic<std::uint64_t> abandoned_request_count = 0;
  // The slow-query log's budget for the current second.
  std::atomic<std::int64_t> slow_log_second = 0;
  std::atomic<std::uint32_t> slow_log_line_count = 0;
  PlanCache plan_cache;
  StatementStatistics statement_statistics;
  // Those of the latest login. Sessions with equal settings share them, which keeps them cached.
  std::shared_ptr<const Settings> login_settings;
};

struct Engine::State {
  State(TransactionManager& manager, EngineOptions engine_options);
  ~State();

  // Returns the calling thread's shard, which lives as long as the engine.
  [[nodiscard]] EngineShard& get_thread_shard();
  [[nodiscard]] std::vector<EngineShard*> list_shards();
  // Decides whether the statements of a registered session go to the audit log.
  void update_auditing(SessionRecord& record, const Catalog& catalog);

  TransactionManager& transaction_manager;
  const EngineOptions options;
  const FunctionRegistry& functions;
  const WallTime start_time;
  std::atomic<Duration> slow_query_threshold{std::chrono::seconds(1)};
  std::atomic<bool> logs_slow_query_literals = false;
  std::atomic<std::size_t> max_connection_count = 0;
  NodeMemory memory;
  SessionRegistry sessions{options.get_node_index};
  NodeSchemaService schema_service;
  UpgradeService upgrade_service{schema_service, functions};
  AuditLog audit_log;
  std::mutex audit_mutex;
  std::vector<std::string> audited_roles;  // Guarded by audit_mutex.
  std::mutex shard_mutex;
  std::map<std::thread::id, std::unique_ptr<EngineShard>> shards;  // Guarded by shard_mutex.
  std::unique_ptr<StatementReplayer> replayer;
  std::unique_ptr<NotificationHub> notification_hub;
  std::unique_ptr<SnapshotRegistry> snapshots;
  std::unique_ptr<SubscriptionSupervisor> subscription_supervisor;
  std::unique_ptr<TransactionIdRegistry> transaction_ids;
  std::unique_ptr<ContentionHistory> contention_history;
};

}  // namespace quorate::sql

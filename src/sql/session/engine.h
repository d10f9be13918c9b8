#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/time.h"
#include "sql/catalog/descriptors.h"
#include "sql/catalog/job_attempts.h"

namespace quorate {
class TransactionManager;
}

namespace quorate::sql {

class NodeSchemaService;
struct SessionFeatures;

struct EngineOptions {
  // Differs between the nodes of a cluster, and so do their sessions' process identifiers.
  std::function<std::int32_t()> get_node_index = [] { return 0; };
  // The default of log_min_duration_statement. Negative disables the slow-query log.
  Duration slow_query_threshold = std::chrono::seconds(1);
  // Bytes of parse trees and plans that the connections of each thread share.
  std::size_t plan_cache_size = std::size_t{16} << 20U;
  // Bytes that all running queries together may hold for sorts and hash tables.
  std::size_t query_memory_size = std::size_t{1} << 30U;
  // Optional. See NodeMemory.
  std::function<std::int64_t()> measure_free_memory;
  // Where sorts spill. If empty, they fail at their memory limit instead.
  std::string temporary_directory;
  // Only reported, as the setting max_connections.
  std::size_t max_connection_count = 0;
  // Such as quorate.nodes; see make_virtual_table() in sql/system/virtual_table.h.
  std::vector<Relation> virtual_tables;
  JobAttemptStore job_attempt_store;
};

[[nodiscard]] SessionFeatures make_session_features(const EngineOptions& options = {});

struct EngineStatistics {
  std::uint64_t statement_count = 0;
  std::uint64_t error_count = 0;
  std::uint64_t slow_statement_count = 0;
  // Implicit transactions that ran again on this node after a conflict.
  std::uint64_t local_rerun_count = 0;
  std::uint64_t statement_retry_count = 0;
  std::uint64_t plan_cache_miss_count = 0;
  // See NodeMemory.
  std::uint64_t request_memory_size = 0;
  std::uint64_t prepared_memory_size = 0;
  // The start of the oldest transaction of a session that holds a snapshot.
  std::optional<WallTime> oldest_snapshot_time;
};

// What the SQL sessions of one node share. It also executes replays while the node is the
// sequencer. Thread-safe. Must outlive its sessions.
class Engine {
 public:
  struct State;

  // `transaction_manager` must outlive the engine.
  explicit Engine(TransactionManager& transaction_manager, EngineOptions options = {});
  ~Engine();

  [[nodiscard]] EngineStatistics get_statistics() const;
  [[nodiscard]] NodeSchemaService& get_schema_service();
  [[nodiscard]] State& get_state() { return *state_; }

 private:
  std::unique_ptr<State> state_;
};

}  // namespace quorate::sql

#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/status.h>

#include "common/cache_loan.h"
#include "common/time.h"
#include "sql/catalog/descriptors.h"
#include "sql/catalog/job_attempts.h"
#include "sql/feed/log_status.h"

namespace quorate {
class TransactionManager;
}

namespace quorate::sql {

class NodeSchemaService;
struct SessionFeatures;

struct PeerReply {
  std::string node_name;
  std::string payload;
  // Why there is no payload, as the predicate of "node NAME". Empty on success.
  std::string error;
  // Whether the latest view admits a process of that node.
  bool is_member = false;
};

// What a running engine can change.
struct ReloadableEngineOptions {
  // The default of log_min_duration_statement.
  Duration slow_query_threshold{};
  bool logs_slow_query_literals = false;
  // Only reported, as the setting max_connections.
  std::size_t max_connection_count = 0;
  // Empty disables the audit log.
  std::string audit_log_path;
  // See matches_role_patterns().
  std::vector<std::string> audited_roles;
};

struct EngineOptions {
  std::string node_name;
  // Applies to clients' sessions, and not to what the node runs for other nodes or for itself.
  bool is_read_only = false;
  // Sends an encoded PeerRequest to all other nodes, or to the one with that index unless it is
  // this node. Suspends the fiber until all have answered, or for 2 s (30 s for log records).
  std::function<std::vector<PeerReply>(const std::string& request,
                                       std::optional<std::int32_t> node_index)>
      call_peers = [](const auto&, auto) { return std::vector<PeerReply>(); };
  // Differs between the nodes of a cluster, and so do their sessions' process identifiers.
  std::function<std::int32_t()> get_node_index = [] { return 0; };
  std::function<LogStatus()> get_log_status = [] { return LogStatus{}; };
  // Bytes of parse trees and plans that the connections of each thread share.
  std::size_t plan_cache_size = std::size_t{16} << 20U;
  // Bytes that all running queries together may hold for sorts and hash tables.
  std::size_t query_memory_size = std::size_t{1} << 30U;
  // Optional. See NodeMemory.
  std::function<std::int64_t()> measure_free_memory;
  std::shared_ptr<CacheLoan> cache_loan = std::make_shared<CacheLoan>();
  // Where sorts spill. If empty, they fail at their memory limit instead.
  std::string temporary_directory;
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
  std::uint64_t compiled_request_count = 0;
  std::uint64_t abandoned_request_count = 0;
  std::uint64_t dropped_audit_line_count = 0;
  // See NodeMemory.
  std::uint64_t request_memory_size = 0;
  std::uint64_t prepared_memory_size = 0;
  // The start of the oldest transaction of a session that holds a snapshot.
  std::optional<WallTime> oldest_snapshot_time;
  // The largest share of the log's retention that a replication slot needs. 1 if one is lost.
  double slot_retention_ratio = 0;
  std::uint64_t failed_subscription_count = 0;
};

// What the SQL sessions of one node share. It also executes replays while the node is the
// sequencer. Thread-safe. Must outlive its sessions.
class Engine {
 public:
  struct State;

  // `transaction_manager` must outlive the engine.
  explicit Engine(TransactionManager& transaction_manager, EngineOptions options = {});
  ~Engine();

  // Also reopens the audit log. On failure nothing changes.
  absl::Status apply_options(const ReloadableEngineOptions& options);
  // Meanwhile, the online change of a session that is ended stays pending for any node to finish.
  void set_draining(bool is_draining);

  [[nodiscard]] EngineStatistics get_statistics() const;
  [[nodiscard]] NodeSchemaService& get_schema_service();
  [[nodiscard]] State& get_state() { return *state_; }

 private:
  std::unique_ptr<State> state_;
};

}  // namespace quorate::sql

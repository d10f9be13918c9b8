#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "runtime/wait_event.h"
#include "sql/session/prepared/compiled_statement.h"
#include "sql/session/session.h"

namespace quorate::sql {

// A process ID, divided by this, is the index of its node.
inline constexpr std::int32_t process_ids_per_node = 10'000'000;

// What the sessions view shows.
struct SessionActivity {
  bool is_running = false;
  bool holds_snapshot = false;
  TransactionStatus status = TransactionStatus::idle;
  // The running or latest statement's display text.
  std::string statement_text;
  std::uint64_t query_id = 0;
  WallTime statement_time;
  WallTime transaction_time;
  WallTime state_change_time;
  std::uint64_t statement_count = 0;
  std::uint64_t error_count = 0;
  std::uint64_t conflict_count = 0;
  Duration busy_duration{};
  std::string application_name;
};

// What pg_stat_replication shows of a stream.
struct ReplicationProgress {
  bool has_caught_up = false;
  std::uint64_t sent_lsn = 0;
  // The consumer's write, flush and replay positions, and the timestamptz of that report, or zeros.
  std::array<std::uint64_t, 3> reported_lsns{};
  std::int64_t reply_time = 0;
};

// The part of a session that other threads may see.
struct SessionRecord {
  std::atomic<bool> is_cancel_requested = false;
  std::atomic<bool> is_audited = false;
  WaitState waits;
  std::mutex mutex;
  SessionActivity activity;                        // Guarded by `mutex`.
  std::optional<ReplicationProgress> replication;  // Guarded by `mutex`.

  // Constant once registered.
  CancellationKey key;
  Oid role_oid = 0;
  std::string user_name;
  Oid database_oid = 0;
  std::string database_name;
  std::optional<std::uint32_t> database_connection_limit;
  std::string client_address;
  std::uint16_t client_port = 0;
  bool is_encrypted = false;
  std::string_view authentication;
  std::string certificate_subject;
  // The default of log_min_duration_statement at the login.
  Duration default_slow_query_threshold{};
  WallTime start_time;
  std::function<void()> request_termination;
};

// A node's sessions. Thread-safe. Only connecting, disconnecting, cancelling and the views lock it.
class SessionRegistry {
 public:
  explicit SessionRegistry(std::function<std::int32_t()> get_node_index)
      : get_node_index_(std::move(get_node_index)) {}

  // Assigns record->key. Throws 53300 if the role already has that many sessions.
  void add_session(const std::shared_ptr<SessionRecord>& record,
                   std::optional<std::uint32_t> role_connection_limit);
  void remove_session(const SessionRecord& record);
  // Null if absent.
  [[nodiscard]] std::shared_ptr<SessionRecord> find_session(std::int32_t process_id);
  void terminate_session(std::int32_t process_id);
  // Ordered by process identifier.
  [[nodiscard]] std::vector<std::shared_ptr<SessionRecord>> list_sessions();
  [[nodiscard]] std::optional<WallTime> find_oldest_snapshot_time();

 private:
  const std::function<std::int32_t()> get_node_index_;
  std::mutex mutex_;
  absl::flat_hash_map<std::int32_t, std::shared_ptr<SessionRecord>> records_;
  absl::flat_hash_map<Oid, std::uint32_t> session_counts_by_role_;
  absl::flat_hash_map<Oid, std::uint32_t> session_counts_by_database_;
  std::int32_t last_session_number_ = 0;
};

}  // namespace quorate::sql

#pragma once

// What the engines of a cluster ask each other, outside the log. See docs/formats/replication.md.

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/codec.h"
#include "sql/session/monitoring/session_registry.h"
#include "sql/table/access_counters.h"

namespace quorate::sql {

// A copy of what the views show of a SessionRecord.
struct SessionSummary {
  std::int32_t process_id = 0;
  Oid role_oid = 0;
  Oid database_oid = 0;
  std::string database_name;
  std::string user_name;
  std::string client_address;
  std::uint16_t client_port = 0;
  std::string authentication;
  std::string certificate_subject;
  WallTime start_time;
  WaitEvent wait_event = WaitEvent::none;
  SessionActivity activity;

  void serialize(auto& archive) {
    auto status = static_cast<std::uint8_t>(activity.status);
    archive(process_id, role_oid, database_oid, database_name, user_name, client_address,
            client_port, authentication, certificate_subject, start_time, wait_event,
            activity.is_running, status, activity.statement_text, activity.statement_time,
            activity.transaction_time, activity.state_change_time, activity.statement_count,
            activity.error_count, activity.conflict_count, activity.busy_duration,
            activity.application_name, activity.query_id);
    activity.status = static_cast<TransactionStatus>(status);
  }
};

[[nodiscard]] SessionSummary summarize_session(SessionRecord& record);

// A client's CancelRequest. The reply is empty.
struct CancelByKeyRequest {
  CancellationKey key;
  void serialize(auto& archive) { archive(key.process_id, key.secret); }
};

// The reply is a sequence of SessionSummary: one session, or all if process_id is zero.
struct ListSessionsRequest {
  std::int32_t process_id = 0;
  void serialize(auto& archive) { archive(process_id); }
};

// The reply is whether the session exists. start_time tells it from a later one with the same ID.
struct SignalSessionRequest {
  std::int32_t process_id = 0;
  WallTime start_time;
  bool is_termination = false;
  void serialize(auto& archive) { archive(process_id, start_time, is_termination); }
};

// The reply is an AccessCountMap.
struct ListAccessCountsRequest {
  void serialize(auto& /*archive*/) {}
};

// The reply is a PeerLogStatus.
struct LogStatusRequest {
  std::vector<SequenceNumber> positions;

  void serialize(auto& archive) { archive(positions); }
};

// The reply has the log records of the first entries in that range; see peer_log.cc.
struct ReadLogRecordsRequest {
  std::uint64_t history_id = 0;
  SequenceNumber after;
  SequenceNumber through;
  void serialize(auto& archive) { archive(history_id, after, through); }
};

// The reply is a TransactionIdState.
struct TransactionIdRequest {
  std::uint64_t id = 0;
  void serialize(auto& archive) { archive(id); }
};

// The reply is a vector of StatementEntry.
struct ListStatementsRequest {
  void serialize(auto& /*archive*/) {}
};

// The reply is a vector of ContentionEvent.
struct ListContentionRequest {
  void serialize(auto& /*archive*/) {}
};

using PeerRequest =
    std::variant<CancelByKeyRequest, ListSessionsRequest, SignalSessionRequest,
                 ListAccessCountsRequest, LogStatusRequest, ReadLogRecordsRequest,
                 TransactionIdRequest, ListStatementsRequest, ListContentionRequest>;

// Thread-safe. Only a ReadLogRecordsRequest blocks.
[[nodiscard]] std::string serve_peer_request(Engine::State& engine, const PeerRequest& request);

// Asks the node of that session, or all nodes, this one included. Sends a warning for each node
// that does not answer, and returns the replies of the others.
[[nodiscard]] std::vector<PeerReply> call_nodes(
    Session::State& session, const PeerRequest& request,
    std::optional<std::int32_t> process_id = std::nullopt);

// Calls `visit` with the node's name for every session of the cluster, or only for `process_id`.
void visit_cluster_sessions(
    Session::State& session, std::optional<std::int32_t> process_id,
    absl::FunctionRef<void(const std::string&, const SessionSummary&)> visit);
// Cancels the statement of `target`, or ends it. Returns whether it existed. Throws 42501.
bool signal_session(Session::State& session, const SessionSummary& target, bool is_termination);

}  // namespace quorate::sql

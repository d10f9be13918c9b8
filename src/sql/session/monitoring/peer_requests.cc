#include "sql/session/monitoring/peer_requests.h"

#include "sql/catalog/predefined_roles.h"
#include "sql/catalog/privileges.h"
#include "sql/session/monitoring/contention_history.h"
#include "sql/session/monitoring/statement_views.h"
#include "sql/session/outcomes/transaction_ids.h"
#include "sql/session/replication/peer_log.h"
#include "sql/session/session_state.h"

namespace quorate::sql {
namespace {

std::string serve_request(Engine::State& engine, const CancelByKeyRequest& request) {
  const auto record = engine.sessions.find_session(request.key.process_id);
  if (record && record->key.secret == request.key.secret) {
    record->is_cancel_requested = true;
  }
  return {};
}

std::string serve_request(Engine::State& engine, const ListSessionsRequest& request) {
  std::string reply;
  for (const auto& record : request.process_id == 0
                                ? engine.sessions.list_sessions()
                                : std::vector{engine.sessions.find_session(request.process_id)}) {
    reply += record ? encode(summarize_session(*record)) : "";
  }
  return reply;
}

std::string serve_request(Engine::State& engine, const SignalSessionRequest& request) {
  const auto record = engine.sessions.find_session(request.process_id);
  const bool exists = record && record->start_time == request.start_time;
  if (exists && request.is_termination) {
    engine.sessions.terminate_session(request.process_id);
  } else if (exists) {
    record->is_cancel_requested = true;
  }
  return encode(exists);
}

std::string serve_request(Engine::State& /*engine*/, const ListAccessCountsRequest& /*request*/) {
  return encode(collect_access_counts());
}

std::string serve_request(Engine::State& engine, const TransactionIdRequest& request) {
  return encode(engine.transaction_ids->get_id_state(request.id));
}

std::string serve_request(Engine::State& engine, const ListStatementsRequest& /*request*/) {
  return encode(list_slowest_statements(engine, StatementStatistics::max_entry_count));
}

std::string serve_request(Engine::State& engine, const ListContentionRequest& /*request*/) {
  return encode(engine.contention_history->list_events());
}

}  // namespace

SessionSummary summarize_session(SessionRecord& record) {
  const std::lock_guard lock(record.mutex);
  return {.process_id = record.key.process_id,
          .role_oid = record.role_oid,
          .database_oid = record.database_oid,
          .database_name = record.database_name,
          .user_name = record.user_name,
          .client_address = record.client_address,
          .client_port = record.client_port,
          .authentication = std::string(record.authentication),
          .certificate_subject = record.certificate_subject,
          .start_time = record.start_time,
          .wait_event = record.waits.event,
          .activity = record.activity};
}

std::string serve_peer_request(Engine::State& engine, const PeerRequest& request) {
  return std::visit([&](const auto& alternative) { return serve_request(engine, alternative); },
                    request);
}

void cancel_statement(Engine& engine, CancellationKey key) {
  const PeerRequest request = CancelByKeyRequest{key};
  std::ignore = serve_peer_request(engine.get_state(), request);
  engine.get_state().options.call_peers(encode(request), key.process_id / process_ids_per_node);
}

std::vector<PeerReply> call_nodes(SessionState& session, const PeerRequest& request,
                                  std::optional<std::int32_t> process_id) {
  Engine::State& engine = session.environment.get_engine();
  std::vector<PeerReply> replies;
  const bool is_local = process_id && engine.sessions.find_session(*process_id);
  if (!is_local) {
    replies = engine.options.call_peers(
        encode(request),
        process_id ? std::optional(*process_id / process_ids_per_node) : std::nullopt);
  }
  if (is_local || !process_id) {
    replies.insert(replies.begin(),
                   {engine.options.node_name, serve_peer_request(engine, request)});
  }
  std::erase_if(replies, [&](const PeerReply& reply) {
    if (!reply.error.empty()) {
      session.send_notice(
          {SqlState::warning, fmt::format("node {} {}", reply.node_name, reply.error)});
    }
    return !reply.error.empty();
  });
  return replies;
}

void visit_cluster_sessions(
    SessionState& session, std::optional<std::int32_t> process_id,
    absl::FunctionRef<void(const std::string&, const SessionSummary&)> visit) {
  if (process_id == 0) {
    return;
  }
  for (const PeerReply& reply :
       call_nodes(session, ListSessionsRequest{process_id.value_or(0)}, process_id)) {
    for (Decoder decoder(reply.payload); !decoder.is_at_end();) {
      SessionSummary summary;
      decoder(summary);
      visit(reply.node_name, summary);
    }
  }
}

bool signal_session(SessionState& session, const SessionSummary& target, bool is_termination) {
  const Catalog& catalog = session.environment.get_catalog();
  const Oid role_oid = session.environment.get_context().role_oid;
  if (is_superuser(catalog, target.role_oid) && !is_superuser(catalog, role_oid)) {
    throw SqlError(SqlState::insufficient_privilege,
                   "must be a superuser to signal a superuser's session");
  }
  if (!has_privileges_of_role(catalog, role_oid, target.role_oid) &&
      !has_privileges_of_role(catalog, role_oid, signal_backend_role_oid)) {
    throw SqlError(
        SqlState::insufficient_privilege,
        "must be a member of the role whose session is being signaled, or of pg_signal_backend");
  }
  const std::vector<PeerReply> replies = call_nodes(
      session, SignalSessionRequest{target.process_id, target.start_time, is_termination},
      target.process_id);
  return !replies.empty() && decode<bool>(replies.front().payload);
}

}  // namespace quorate::sql

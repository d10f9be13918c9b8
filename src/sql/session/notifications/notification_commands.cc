#include "sql/session/notifications/notification_commands.h"

#include "sql/functions/registry.h"
#include "sql/functions/row_list.h"
#include "sql/session/notifications/session_listener.h"
#include "sql/session/session_state.h"
#include "sql/session/statements/frame_runner.h"
#include "transaction/workspace/log_record.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_channel_name_size = 63;
constexpr std::size_t max_payload_size = 7999;

void append_notification(SessionState& session, std::string_view channel,
                         std::string_view payload) {
  if (channel.empty()) {
    throw SqlError(SqlState::invalid_parameter_value, "channel name cannot be empty");
  }
  if (channel.size() > max_channel_name_size) {
    throw SqlError(SqlState::invalid_parameter_value, "channel name too long");
  }
  if (payload.size() > max_payload_size) {
    throw SqlError(SqlState::invalid_parameter_value, "payload string too long");
  }
  const StatementContext& context = session.environment.get_context();
  if (context.transaction->get_cluster_version() < ClusterVersion::v6) {
    throw SqlError(SqlState::object_not_in_prerequisite_state,
                   "NOTIFY is unavailable until every node is upgraded");
  }
  session.record_effect(Effect::notification);
  context.transaction->append_log_record(
      LogRecordKind::notification,
      encode(
          Notification{context.database_oid, session.monitor.get_process_id(), channel, payload}));
}

Value notify_channel(const FunctionCall& call) {
  const auto get_text = [&](std::size_t index) {
    return call[index].is_null() ? std::string_view() : call.get_string(index);
  };
  append_notification(call.context.get_service<SessionState>(), get_text(0), get_text(1));
  return Value::from_string("");
}

std::unique_ptr<RowGenerator> list_channels(const FunctionCall& call) {
  auto result = std::make_unique<RowList>();
  if (const auto& listener = call.context.get_service<SessionState>().listener) {
    for (const std::string& channel : listener->get_channels()) {
      result->rows.push_back({Value::from_string(channel)});
    }
  }
  return result;
}

Value get_queue_usage(const FunctionCall& call) {
  return Value::from_double(call.context.get_service<StatementEnvironment>()
                                .get_engine()
                                .notification_hub->get_queue_usage());
}

}  // namespace

std::string run_notification_command(SessionState& session, const Node& command) {
  if (command.node_case == PG_QUERY__NODE__NODE_NOTIFY_STMT) {
    const auto notify = [&] {
      session.transaction.mark_snapshot_used(/*is_query=*/false);
      append_notification(session, command.notify_stmt->conditionname,
                          command.notify_stmt->payload);
    };
    if (const Transaction* attempt = session.transaction.find_attempt();
        attempt != nullptr && attempt->is_in_statement()) {
      notify();
    } else {
      run_with_snapshot(session, /*is_for_write=*/false, notify);
    }
    return "NOTIFY";
  }
  const bool is_listen = command.node_case == PG_QUERY__NODE__NODE_LISTEN_STMT;
  if (is_listen && !session.listener) {
    session.listener = std::make_shared<SessionListener>(
        *session.environment.get_engine().notification_hub,
        session.environment.get_context().database_oid, session.channel.make_wake_function());
  }
  if (session.listener) {
    session.record_effect(Effect::notification);
    session.listener->add_command(is_listen, is_listen ? command.listen_stmt->conditionname
                                                       : command.unlisten_stmt->conditionname);
  }
  return is_listen ? "LISTEN" : "UNLISTEN";
}

void register_notification_functions(FunctionRegistry& registry) {
  registry.add_function(
      "pg_notify", {types::text, types::text}, types::void_type, notify_channel,
      {.volatility = Volatility::volatile_call, .is_strict = false, .records_effects = true});
  registry.add_set_returning_function("pg_listening_channels", {}, {{"", types::text}},
                                      list_channels, {.volatility = Volatility::stable});
  registry.add_function("pg_notification_queue_usage", {}, types::float8, get_queue_usage,
                        volatile_options);
}

bool Session::has_notifications() const {
  return state_->listener && state_->listener->has_notifications() && !is_in_transaction();
}

void Session::send_notifications() {
  state_->listener->send_notifications(state_->channel);
}

}  // namespace quorate::sql

#include "sql/session/monitoring/activity_views.h"

#include <algorithm>
#include <array>

#include "sql/catalog/predefined_roles.h"
#include "sql/session/monitoring/peer_requests.h"
#include "sql/session/monitoring/progress_views.h"
#include "sql/session/monitoring/view_values.h"
#include "sql/system/system_tables.h"
#include "sql/system/virtual_table.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

// PostgreSQL's type and name, where it has such a wait.
std::pair<std::string_view, std::string_view> get_wait_event_names(WaitEvent event) {
  switch (event) {
    case WaitEvent::none:
      break;
    case WaitEvent::client_read:
      return {"Client", "ClientRead"};
    case WaitEvent::client_write:
      return {"Client", "ClientWrite"};
    case WaitEvent::commit:
      return {"IPC", "SyncRep"};
    case WaitEvent::barrier:
      return {"IPC", "Barrier"};
    case WaitEvent::lock:
      return {"Lock", "tuple"};
    case WaitEvent::admission:
      return {"Timeout", "Admission"};
    case WaitEvent::disk_read:
      return {"IO", "DataFileRead"};
    case WaitEvent::time_slice:
      return {"Timeout", "TimeSlice"};
    case WaitEvent::sleep:
      return {"Timeout", "PgSleep"};
  }
  return {};
}

std::string_view get_state_name(const SessionActivity& activity) {
  if (activity.is_running) {
    return "active";
  }
  return activity.status == TransactionStatus::idle       ? "idle"
         : activity.status == TransactionStatus::in_block ? "idle in transaction"
                                                          : "idle in transaction (aborted)";
}

std::vector<RecordField> list_activity_columns() {
  return {{"datid", types::oid},
          {"datname", types::name},
          {"pid", types::int4},
          {"usesysid", types::oid},
          {"usename", types::name},
          {"application_name", types::text},
          {"client_addr", types::text},
          {"client_port", types::int4},
          {"backend_start", types::timestamptz},
          {"xact_start", types::timestamptz},
          {"query_start", types::timestamptz},
          {"state_change", types::timestamptz},
          {"wait_event_type", types::text},
          {"wait_event", types::text},
          {"state", types::text},
          {"query", types::text},
          {"backend_type", types::text}};
}

std::vector<Value> make_activity_row(const SessionSummary& summary) {
  const SessionActivity& activity = summary.activity;
  const bool is_in_transaction = activity.is_running || activity.status != TransactionStatus::idle;
  const auto [wait_type, wait_name] =
      get_wait_event_names(activity.is_running ? summary.wait_event : WaitEvent::client_read);
  return {make_count(summary.database_oid),
          make_text(summary.database_name),
          Value::from_integer(summary.process_id),
          make_count(summary.role_oid),
          make_text(summary.user_name),
          make_text(activity.application_name),
          make_text(summary.client_address),
          make_count(summary.client_port),
          make_timestamp(summary.start_time),
          is_in_transaction ? make_timestamp(activity.transaction_time) : Value(),
          make_timestamp(activity.statement_time),
          make_timestamp(activity.state_change_time),
          make_nullable_text(wait_type),
          make_nullable_text(wait_name),
          make_text(get_state_name(activity)),
          make_text(activity.statement_text),
          make_text("client backend")};
}

Value make_query_id(const SessionActivity& activity) {
  return activity.query_id != 0 ? make_count(activity.query_id) : Value();
}

void list_node_sessions(StatementContext& context, RowSink emit_row) {
  for (const auto& record :
       get_session(context).environment.get_engine().sessions.list_sessions()) {
    if (can_monitor_role(*context.catalog, context.role_oid, record->role_oid)) {
      const SessionSummary summary = summarize_session(*record);
      std::vector<Value> row = make_activity_row(summary);
      row.insert(row.end(),
                 {make_client_address(record->client_address), make_query_id(summary.activity)});
      emit_row(row);
    }
  }
}

void list_cluster_sessions(StatementContext& context, RowSink emit_row) {
  visit_cluster_sessions(
      get_session(context), std::nullopt,
      [&](const std::string& node_name, const SessionSummary& summary) {
        if (can_monitor_role(*context.catalog, context.role_oid, summary.role_oid)) {
          const SessionActivity& activity = summary.activity;
          std::vector<Value> row = make_activity_row(summary);
          row.insert(row.end(),
                     {make_count(activity.statement_count), make_count(activity.error_count),
                      make_count(activity.conflict_count),
                      Value::from_interval({activity.busy_duration.count()}), make_text(node_name),
                      make_text(summary.authentication),
                      make_nullable_text(summary.certificate_subject), make_query_id(activity)});
          emit_row(row);
        }
      });
}

void list_session_encryption(StatementContext& context, RowSink emit_row) {
  for (const auto& record :
       get_session(context).environment.get_engine().sessions.list_sessions()) {
    if (can_monitor_role(*context.catalog, context.role_oid, record->role_oid)) {
      emit_row(std::array{Value::from_integer(record->key.process_id),
                          Value::from_bool(record->is_encrypted),
                          make_nullable_text(record->certificate_subject)});
    }
  }
}

}  // namespace

Value make_client_address(const std::string& client_address) {
  // Without the zone of a link-local address.
  const std::string address = client_address.substr(0, client_address.find('%'));
  return address.empty() ? Value() : parse_text_value(address, types::inet, {});
}

void add_activity_views(std::vector<Relation>& tables) {
  add_progress_views(tables);
  // The column of type text remains for the definitions of release 0.3.
  std::vector<RecordField> activity_columns = list_activity_columns();
  activity_columns.push_back({"client_addr", types::inet});
  activity_columns.push_back({"query_id", types::int8});
  tables.push_back(make_virtual_table(pg_catalog_schema_oid, "pg_stat_activity", activity_columns,
                                      list_node_sessions));
  tables.push_back(make_virtual_table(
      pg_catalog_schema_oid, "pg_stat_ssl",
      {{"pid", types::int4}, {"ssl", types::boolean}, {"client_dn", types::text}},
      list_session_encryption));
  std::vector<RecordField> session_columns = list_activity_columns();
  session_columns.insert(session_columns.end(), {{"statement_count", types::int8},
                                                 {"error_count", types::int8},
                                                 {"conflict_count", types::int8},
                                                 {"busy_time", types::interval},
                                                 {"node", types::text},
                                                 {"authentication", types::text},
                                                 {"client_dn", types::text},
                                                 {"query_id", types::int8}});
  tables.push_back(
      make_virtual_table(quorate_schema_oid, "sessions", session_columns, list_cluster_sessions));
}

}  // namespace quorate::sql

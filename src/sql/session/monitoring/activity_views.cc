#include "sql/session/monitoring/activity_views.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "sql/catalog/privileges.h"
#include "sql/session/monitoring/progress_views.h"
#include "sql/session/monitoring/view_values.h"
#include "sql/system/system_tables.h"
#include "sql/system/virtual_table.h"
#include "sql/types/value_io.h"
#include "transaction/transaction_manager.h"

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

// Lists the sessions of the roles whose privileges the reader has.
template <bool includes_counters>
void list_sessions(StatementContext& context, RowSink emit_row) {
  for (const auto& record :
       get_session(context).environment.get_engine().sessions.list_sessions()) {
    if (!has_privileges_of_role(*context.catalog, context.role_oid, record->role_oid)) {
      continue;
    }
    std::unique_lock lock(record->mutex);
    const SessionActivity activity = record->activity;
    lock.unlock();
    const bool is_in_transaction =
        activity.is_running || activity.status != TransactionStatus::idle;
    const auto [wait_type, wait_name] = get_wait_event_names(
        activity.is_running ? record->wait_event.load() : WaitEvent::client_read);
    std::vector<Value> row{make_count(database_oid),
                           make_text(database_name),
                           Value::from_integer(record->key.process_id),
                           make_count(record->role_oid),
                           make_text(record->user_name),
                           make_text(activity.application_name),
                           make_text(record->client_address),
                           make_count(record->client_port),
                           make_timestamp(record->start_time),
                           is_in_transaction ? make_timestamp(activity.transaction_time) : Value(),
                           make_timestamp(activity.statement_time),
                           make_timestamp(activity.state_change_time),
                           make_nullable_text(wait_type),
                           make_nullable_text(wait_name),
                           make_text(get_state_name(activity)),
                           make_text(activity.statement_text),
                           make_text("client backend")};
    if (includes_counters) {
      row.insert(row.end(), {make_count(activity.statement_count), make_count(activity.error_count),
                             make_count(activity.conflict_count),
                             Value::from_interval({activity.busy_duration.count()})});
    } else {
      row.push_back(make_client_address(*record));
    }
    emit_row(row);
  }
}

void list_session_encryption(StatementContext& context, RowSink emit_row) {
  for (const auto& record :
       get_session(context).environment.get_engine().sessions.list_sessions()) {
    if (has_privileges_of_role(*context.catalog, context.role_oid, record->role_oid)) {
      emit_row(std::array{Value::from_integer(record->key.process_id),
                          Value::from_bool(record->is_encrypted)});
    }
  }
}

void list_database_totals(StatementContext& context, RowSink emit_row) {
  Engine::State& engine = get_session(context).environment.get_engine();
  const TransactionStatistics totals = engine.transaction_manager.get_statistics();
  emit_row(std::array{make_count(database_oid), make_text(database_name),
                      make_count(engine.sessions.list_sessions().size()),
                      make_count(totals.commit_count), make_count(totals.conflict_count),
                      make_count(totals.deadlock_count), make_timestamp(engine.start_time)});
}

// Lists the statements of the roles whose privileges the reader has.
void list_statement_totals(StatementContext& context, RowSink emit_row) {
  std::map<StatementStatistics::Key, StatementTotals> entries;
  for (EngineShard* shard : get_session(context).environment.get_engine().list_shards()) {
    shard->statement_statistics.add_entries_to(entries);
  }
  const auto make_milliseconds = [](auto microseconds) {
    return Value::from_double(static_cast<double>(microseconds) / 1000);
  };
  for (const auto& [key, totals] : entries) {
    if (!has_privileges_of_role(*context.catalog, context.role_oid, key.first)) {
      continue;
    }
    const auto call_count = static_cast<double>(totals.call_count);
    const double mean = static_cast<double>(totals.total_duration.count()) / call_count;
    const double variance = std::max(totals.squared_duration_sum / call_count - mean * mean, 0.0);
    emit_row(std::array{make_count(key.first), make_count(database_oid), Value::from_bool(true),
                        make_count(key.second), make_text(totals.query),
                        make_count(totals.call_count),
                        make_milliseconds(totals.total_duration.count()),
                        make_milliseconds(totals.min_duration.count()),
                        make_milliseconds(totals.max_duration.count()), make_milliseconds(mean),
                        make_milliseconds(std::sqrt(variance)), make_count(totals.row_count)});
  }
}

}  // namespace

Value make_client_address(const SessionRecord& record) {
  // Without the zone of a link-local address.
  const std::string address = record.client_address.substr(0, record.client_address.find('%'));
  return address.empty() ? Value() : parse_text_value(address, types::inet, {});
}

void add_activity_views(std::vector<Relation>& tables) {
  add_progress_views(tables);
  // The column of type text remains for the definitions of release 0.3.
  std::vector<RecordField> activity_columns = list_activity_columns();
  activity_columns.push_back({"client_addr", types::inet});
  tables.push_back(make_virtual_table(pg_catalog_schema_oid, "pg_stat_activity", activity_columns,
                                      list_sessions<false>));
  tables.push_back(make_virtual_table(pg_catalog_schema_oid, "pg_stat_ssl",
                                      {{"pid", types::int4}, {"ssl", types::boolean}},
                                      list_session_encryption));
  tables.push_back(make_virtual_table(pg_catalog_schema_oid, "pg_stat_database",
                                      {{"datid", types::oid},
                                       {"datname", types::name},
                                       {"numbackends", types::int4},
                                       {"xact_commit", types::int8},
                                       {"conflicts", types::int8},
                                       {"deadlocks", types::int8},
                                       {"stats_reset", types::timestamptz}},
                                      list_database_totals));
  std::vector<RecordField> session_columns = list_activity_columns();
  session_columns.insert(session_columns.end(), {{"statement_count", types::int8},
                                                 {"error_count", types::int8},
                                                 {"conflict_count", types::int8},
                                                 {"busy_time", types::interval}});
  tables.push_back(
      make_virtual_table(quorate_schema_oid, "sessions", session_columns, list_sessions<true>));
  tables.push_back(make_virtual_table(pg_catalog_schema_oid, "pg_stat_statements",
                                      {{"userid", types::oid},
                                       {"dbid", types::oid},
                                       {"toplevel", types::boolean},
                                       {"queryid", types::int8},
                                       {"query", types::text},
                                       {"calls", types::int8},
                                       {"total_exec_time", types::float8},
                                       {"min_exec_time", types::float8},
                                       {"max_exec_time", types::float8},
                                       {"mean_exec_time", types::float8},
                                       {"stddev_exec_time", types::float8},
                                       {"rows", types::int8}},
                                      list_statement_totals));
}

}  // namespace quorate::sql

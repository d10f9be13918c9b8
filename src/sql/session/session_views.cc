#include "sql/session/session_views.h"

#include <array>

#include <absl/strings/escaping.h>

#include "sql/catalog/privileges.h"
#include "sql/session/error_mapping.h"
#include "sql/session/session_state.h"
#include "sql/types/key_encoding.h"
#include "sql/types/value_io.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

using RowSink = absl::FunctionRef<void(std::span<const Value>)>;

SessionState& get_session(const StatementContext& context) {
  return context.evaluation->get_service<SessionState>();
}

Value make_text(std::string_view text) {
  return Value::from_string(text);
}
Value make_count(std::uint64_t count) {
  return Value::from_integer(static_cast<std::int64_t>(count));
}
Value make_timestamp(WallTime time) {
  return time == WallTime() ? Value() : Value::from_integer(convert_to_timestamp(time));
}

void list_settings(StatementContext& context, RowSink emit_row) {
  constexpr std::array<std::string_view, 6> type_names{"bool",    "integer", "integer",
                                                       "integer", "enum",    "string"};
  const SessionState& session = get_session(context);
  const std::shared_ptr<const Settings> settings = session.environment.share_settings();
  for (const SettingDefinition& definition : get_setting_definitions()) {
    const std::string name = convert_to_lower_case(definition.name);
    const std::string_view unit = definition.type == SettingType::duration ? "ms"
                                  : definition.type == SettingType::memory ? "kB"
                                                                           : "";
    const auto format_setting = [&](std::string_view value) {
      return make_text(unit.empty() ? std::string(value)
                                    : std::to_string(parse_setting_number(definition.type, value)));
    };
    emit_row(std::array{make_text(definition.name),
                        format_setting(*find_setting_value(*settings, name)),
                        unit.empty() ? Value() : make_text(unit), make_text(definition.description),
                        make_text(definition.access == SettingAccess::read_only   ? "internal"
                                  : definition.access == SettingAccess::superuser ? "superuser"
                                                                                  : "user"),
                        make_text(type_names.at(static_cast<std::size_t>(definition.type))),
                        format_setting(definition.default_value),
                        format_setting(*find_setting_value(*session.startup_settings, name))});
  }
}

void list_prepared_statements(StatementContext& context, RowSink emit_row) {
  for (const auto& [name, prepared] : get_session(context).prepared_statements.get_statements()) {
    if (name.empty()) {
      continue;
    }
    std::vector<Value> parameter_types;
    for (const Type type : prepared.statement->get_parameter_types()) {
      parameter_types.push_back(Value::from_integer(type.oid));
    }
    emit_row(std::array{make_text(name), make_text(prepared.statement->text),
                        make_timestamp(prepared.preparation_time),
                        Value::from_array(std::move(parameter_types)),
                        Value::from_bool(prepared.is_from_sql)});
  }
}

void list_cursors(StatementContext& context, RowSink emit_row) {
  for (const auto& [name, portal] : get_session(context).portals.get_named_portals()) {
    emit_row(std::array{make_text(name), make_text(portal.statement->text),
                        Value::from_bool(portal.is_holdable), Value::from_bool(false),
                        Value::from_bool(portal.is_scrollable)});
  }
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
                           make_text(get_state_name(activity)),
                           make_text(activity.statement_text),
                           make_text("client backend")};
    if (includes_counters) {
      row.insert(row.end(), {make_count(activity.statement_count), make_count(activity.error_count),
                             make_count(activity.conflict_count),
                             Value::from_interval({activity.busy_duration.count()})});
    }
    emit_row(row);
  }
}

// Hexadecimal for a type whose key does not restore its value.
std::string format_key(std::string_view key, const Index& index, const EvaluationContext& context) {
  std::string text;
  for (const IndexKey& index_key : index.keys) {
    if (key.empty()) {
      break;
    }
    text += text.empty() ? "" : ", ";
    if (is_key_decodable(index_key.type)) {
      text += format_value(read_key(key, index_key.order), index_key.type, context);
    } else {
      const std::string_view start = key;
      skip_key(key, index_key.order);
      text +=
          "\\x" + absl::BytesToHexString(std::string(start.substr(0, start.size() - key.size())));
    }
  }
  return fmt::format("({})", text);
}

// Lists the keys of the tables that the reader may select from.
void list_conflicting_keys(StatementContext& context, RowSink emit_row) {
  const Catalog& catalog = *context.catalog;
  const TransactionManager& manager =
      get_session(context).environment.get_engine().transaction_manager;
  for (const KeyConflictCount& entry : manager.get_most_conflicting_keys()) {
    std::string_view key = entry.key;
    const KeyOwner owner = find_key_owner(catalog, key);
    if (owner.table != nullptr &&
        has_privilege(catalog, context.role_oid, owner.table->access, Privilege::select)) {
      emit_row(std::array{make_text(owner.table->name), make_text(owner.index->name),
                          make_text(format_key(key, *owner.index, *context.evaluation)),
                          make_count(entry.conflict_count)});
    }
  }
}

}  // namespace

std::vector<Relation> make_session_views() {
  std::vector<RecordField> session_columns = list_activity_columns();
  session_columns.insert(session_columns.end(), {{"statement_count", types::int8},
                                                 {"error_count", types::int8},
                                                 {"conflict_count", types::int8},
                                                 {"busy_time", types::interval}});
  return {
      make_virtual_table(pg_catalog_schema_oid, "pg_settings",
                         {{"name", types::text},
                          {"setting", types::text},
                          {"unit", types::text},
                          {"short_desc", types::text},
                          {"context", types::text},
                          {"vartype", types::text},
                          {"boot_val", types::text},
                          {"reset_val", types::text}},
                         list_settings),
      make_virtual_table(pg_catalog_schema_oid, "pg_prepared_statements",
                         {{"name", types::text},
                          {"statement", types::text},
                          {"prepare_time", types::timestamptz},
                          {"parameter_types", get_array_type(types::regtype)},
                          {"from_sql", types::boolean}},
                         list_prepared_statements),
      make_virtual_table(pg_catalog_schema_oid, "pg_cursors",
                         {{"name", types::text},
                          {"statement", types::text},
                          {"is_holdable", types::boolean},
                          {"is_binary", types::boolean},
                          {"is_scrollable", types::boolean}},
                         list_cursors),
      make_virtual_table(pg_catalog_schema_oid, "pg_stat_activity", list_activity_columns(),
                         list_sessions<false>),
      make_virtual_table(quorate_schema_oid, "sessions", session_columns, list_sessions<true>),
      make_virtual_table(quorate_schema_oid, "conflicting_keys",
                         {{"table_name", types::name},
                          {"index_name", types::name},
                          {"key", types::text},
                          {"conflict_count", types::int8}},
                         list_conflicting_keys),
  };
}

}  // namespace quorate::sql

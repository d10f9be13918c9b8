#include "sql/session/monitoring/session_views.h"

#include <array>

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include "sql/catalog/predefined_roles.h"
#include "sql/catalog/privileges.h"
#include "sql/session/client_positions.h"
#include "sql/session/error_mapping.h"
#include "sql/session/lock_functions.h"
#include "sql/session/monitoring/contention_history.h"
#include "sql/session/monitoring/peer_requests.h"
#include "sql/session/monitoring/view_values.h"
#include "sql/system/system_tables.h"
#include "sql/system/virtual_table.h"
#include "sql/table/key_owner.h"
#include "sql/types/key_encoding.h"
#include "sql/types/value_io.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

Value list_choices(const SettingDefinition& definition) {
  const std::vector<std::string> choices =
      absl::StrSplit(std::string(definition.choices), '|', absl::SkipEmpty());
  std::vector<Value> values(choices.size());
  std::ranges::transform(choices, values.begin(), make_text);
  return make_nullable_array(std::move(values));
}

void list_settings(StatementContext& context, RowSink emit_row) {
  constexpr std::array<std::string_view, 7> type_names{"bool", "integer", "integer", "integer",
                                                       "enum", "string",  "real"};
  SessionState& session = get_session(context);
  const std::string last_position = format_last_position(session);
  const std::shared_ptr<const Settings> settings = session.environment.share_settings();
  for (const SettingDefinition& definition : get_setting_definitions()) {
    const std::string name = convert_to_lower_case(definition.name);
    const std::string_view unit = !definition.unit.empty()                   ? definition.unit
                                  : definition.type == SettingType::duration ? "ms"
                                  : definition.type == SettingType::memory   ? "kB"
                                                                             : "";
    const auto format_number = [&](std::int64_t number) {
      return make_text(std::to_string(number > 0 ? number / get_unit_size(definition) : number));
    };
    const auto format_setting = [&](std::string_view value) {
      return unit.empty() ? make_text(value)
                          : format_number(parse_setting_number(definition.type, value));
    };
    const std::string_view type_name = type_names.at(static_cast<std::size_t>(definition.type));
    const std::string_view value =
        name == last_position_setting ? last_position : *find_setting_value(*settings, name);
    const std::string_view reset_value = *find_setting_value(*session.startup_settings, name);
    emit_row(std::array{make_text(definition.name), format_setting(value), make_nullable_text(unit),
                        make_text(definition.description),
                        make_text(definition.access == SettingAccess::read_only   ? "internal"
                                  : definition.access == SettingAccess::superuser ? "superuser"
                                                                                  : "user"),
                        make_text(type_name), format_setting(definition.default_value),
                        format_setting(reset_value),
                        make_text(value != reset_value                ? "session"
                                  : value != definition.default_value ? "client"
                                                                      : "default"),
                        type_name == "integer" ? format_number(definition.minimum) : Value(),
                        type_name == "integer" ? format_number(definition.maximum) : Value(),
                        list_choices(definition), Value::from_bool(false)});
  }
}

void list_prepared_statements(StatementContext& context, RowSink emit_row) {
  for (const auto& [name, prepared] : get_session(context).prepared_statements.get_statements()) {
    if (name.empty()) {
      continue;
    }
    std::vector<Value> parameter_types;
    for (const Type type : prepared.statement->list_client_parameter_types()) {
      parameter_types.push_back(Value::from_integer(type.get_declared_oid()));
    }
    emit_row(std::array{
        make_text(name),
        make_text(prepared.command_text ? *prepared.command_text : prepared.statement->text),
        make_timestamp(prepared.preparation_time), Value::from_array(std::move(parameter_types)),
        Value::from_bool(prepared.command_text != nullptr)});
  }
}

void list_cursors(StatementContext& context, RowSink emit_row) {
  for (const auto& [name, portal] : get_session(context).portals.get_named_portals()) {
    emit_row(std::array{make_text(name), make_text(portal.statement->text),
                        Value::from_bool(portal.is_holdable), Value::from_bool(false),
                        Value::from_bool(portal.is_scrollable)});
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

// NULL for what is no whole key, such as a token's entry or the bound of a range.
Value make_key_text(std::string_view key, const Index& index,
                    const EvaluationContext& context) try {
  return index.token_method.empty() ? make_text(format_key(key, index, context)) : Value();
} catch (const DecodeError&) {
  return {};
}

void list_conflicting_keys(StatementContext& context, RowSink emit_row) {
  const Catalog& catalog = *context.catalog;
  const TransactionManager& manager =
      get_session(context).environment.get_engine().transaction_manager;
  for (const KeyConflictCount& entry : manager.get_most_conflicting_keys()) {
    std::string_view key = entry.key;
    const KeyOwner owner = find_key_owner(catalog, key);
    if (owner.table != nullptr && can_read_relation(catalog, context.role_oid, *owner.table)) {
      emit_row(std::array{make_text(owner.table->name), make_text(owner.index->name),
                          make_key_text(key, *owner.index, *context.evaluation),
                          make_count(entry.conflict_count)});
    }
  }
}

void list_contention_events(StatementContext& context, RowSink emit_row) {
  const Catalog& catalog = *context.catalog;
  const auto make_query_id = [&](const ContentionParty& party) {
    return party.query_id != 0 && can_monitor_role(catalog, context.role_oid, party.role_oid)
               ? make_count(party.query_id)
               : Value();
  };
  for (const PeerReply& reply : call_nodes(get_session(context), ListContentionRequest{})) {
    for (const ContentionEvent& event : decode<std::vector<ContentionEvent>>(reply.payload)) {
      context.check_interrupts();
      if (!can_monitor_role(catalog, context.role_oid, event.waiter.role_oid)) {
        continue;
      }
      std::string_view key = event.key;
      KeyOwner owner;
      if (const std::optional<Oid> table_oid = find_table_of_lock_key(key)) {
        owner.table = catalog.find_relation(*table_oid);
      } else if (KeyRange{first_row_key}.contains(key)) {
        owner = find_key_owner(catalog, key);
      }
      const bool shows_key = owner.index != nullptr && event.is_key_exact && !key.empty() &&
                             can_read_relation(catalog, context.role_oid, *owner.table);
      emit_row(std::array{
          make_timestamp(event.start_time), make_text(reply.node_name),
          make_text(event.is_conflict ? "conflict" : "lock"),
          owner.table != nullptr ? make_text(owner.table->name) : Value(),
          owner.index != nullptr ? make_text(owner.index->name) : Value(),
          shows_key ? make_key_text(key, *owner.index, *context.evaluation) : Value(),
          Value::from_integer(event.waiter.process_id), make_query_id(event.waiter),
          event.blocker.process_id != 0 ? Value::from_integer(event.blocker.process_id) : Value(),
          make_query_id(event.blocker), Value::from_interval({event.duration.count()})});
    }
  }
}

}  // namespace

std::vector<Relation> make_session_views() {
  return {
      make_virtual_table(pg_catalog_schema_oid, "pg_settings",
                         {{"name", types::text},
                          {"setting", types::text},
                          {"unit", types::text},
                          {"short_desc", types::text},
                          {"context", types::text},
                          {"vartype", types::text},
                          {"boot_val", types::text},
                          {"reset_val", types::text},
                          {"source", types::text},
                          {"min_val", types::text},
                          {"max_val", types::text},
                          {"enumvals", types::text_array},
                          {"pending_restart", types::boolean}},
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
      make_virtual_table(quorate_schema_oid, "conflicting_keys",
                         {{"table_name", types::name},
                          {"index_name", types::name},
                          {"key", types::text},
                          {"conflict_count", types::int8}},
                         list_conflicting_keys),
      make_locks_view(),
  };
}

Relation make_contention_view() {
  return make_virtual_table(quorate_schema_oid, "contention_events",
                            {{"time", types::timestamptz},
                             {"node", types::text},
                             {"kind", types::text},
                             {"table_name", types::name},
                             {"index_name", types::name},
                             {"key", types::text},
                             {"waiter_pid", types::int4},
                             {"waiter_query_id", types::int8},
                             {"blocker_pid", types::int4},
                             {"blocker_query_id", types::int8},
                             {"duration", types::interval}},
                            list_contention_events);
}

}  // namespace quorate::sql

#include "sql/session/session_functions.h"

#include <algorithm>

#include "runtime/fiber.h"
#include "sql/catalog/database.h"
#include "sql/catalog/maintenance_scope.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/functions/registry.h"
#include "sql/routines/routine_runtime.h"
#include "sql/session/client_positions.h"
#include "sql/session/lock_functions.h"
#include "sql/session/monitoring/activity_views.h"
#include "sql/session/monitoring/peer_requests.h"
#include "sql/session/session_state.h"
#include "sql/session/settings/setting_commands.h"

namespace quorate::sql {
namespace {

constexpr FunctionOptions stable_options{.volatility = Volatility::stable};
// How soon pg_sleep notices a cancellation.
constexpr Duration sleep_step = std::chrono::milliseconds(20);

const StatementContext& get_context(const FunctionCall& call) {
  return call.context.get_service<SchemaSession>().get_context();
}

const Settings& get_settings(const FunctionCall& call) {
  const auto* environment = call.context.find_service<StatementEnvironment>();
  return environment != nullptr ? environment->get_settings()
                                : RoutineRuntime::from_context(call.context).host->get_settings();
}

Value get_role_name(const FunctionCall& call, Oid role_oid) {
  if (const auto* environment = call.context.find_service<StatementEnvironment>()) {
    return Value::from_string(environment->get_role_name(role_oid));
  }
  const Role* role = get_context(call).catalog->find_role(role_oid);
  return Value::from_string(role != nullptr ? role->name : "");
}

SessionState& get_session(const FunctionCall& call) {
  return call.context.get_service<SessionState>();
}

Value get_version(const FunctionCall& /*call*/) {
  return Value::from_string(
      fmt::format("PostgreSQL {}", find_setting_definition("server_version")->default_value));
}

Value get_current_user(const FunctionCall& call) {
  return get_role_name(call, get_context(call).role_oid);
}

Value get_session_user(const FunctionCall& call) {
  return get_role_name(call, get_settings(call).session_role_oid);
}

std::vector<Value> list_search_path(const FunctionCall& call, bool includes_implicit_schema) {
  const StatementContext& context = get_context(call);
  std::vector<std::string_view> names;
  if (includes_implicit_schema &&
      std::ranges::find(context.search_path, "pg_catalog") == context.search_path.end()) {
    names.emplace_back("pg_catalog");
  }
  const std::size_t implicit_schema_count = names.size();
  for (const std::string& name : context.search_path) {
    // New objects go to a leading pg_temp, which gets its number with the first of them.
    if (name == temporary_schema_alias && names.size() == implicit_schema_count) {
      names.emplace_back(name);
    }
    if (context.catalog->find_schema(name) == nullptr || std::ranges::count(names, name) > 0) {
      continue;
    }
    if (!is_temporary_schema_name(name) ||
        std::ranges::count(context.search_path, temporary_schema_alias) > 0) {
      names.emplace_back(name);
    } else if (includes_implicit_schema) {
      names.insert(names.begin(), name);
    }
  }
  std::vector<Value> values(names.size());
  std::ranges::transform(names, values.begin(),
                         [](std::string_view name) { return Value::from_string(name); });
  return values;
}

Value get_current_schema(const FunctionCall& call) {
  const std::vector<Value> names = list_search_path(call, false);
  return names.empty() ? Value() : names.front();
}

// Null unless the call is in maintenance that has custom parameters of its own.
std::map<std::string, std::string>* find_maintenance_settings(const FunctionCall& call) {
  auto* scope = call.context.find_service<MaintenanceScope>();
  return scope != nullptr && scope->custom_settings ? &*scope->custom_settings : nullptr;
}

Value read_setting(const FunctionCall& call, std::string_view name, bool allows_missing) {
  const std::string key = convert_to_lower_case(name);
  if (const auto* settings = find_maintenance_settings(call);
      settings != nullptr && settings->contains(key)) {
    return Value::from_string(settings->at(key));
  }
  if (key == last_position_setting) {
    return Value::from_string(read_last_position(get_session(call)));
  }
  const std::optional<std::string_view> value = find_setting_value(get_settings(call), key);
  // The sessions that wrote the rows may have had it.
  if (!value && call.context.find_service<StatementEnvironment>() == nullptr &&
      get_context(call).subscription_oid == 0 &&
      !RoutineRuntime::from_context(call.context).capture_session().has_client()) {
    throw_unsupported_in_context(fmt::format("reading parameter {:?} without a session", name));
  }
  if (!value && !allows_missing) {
    throw_unknown_setting(name);
  }
  return value ? Value::from_string(*value) : Value();
}

Value get_current_setting(const FunctionCall& call) {
  return read_setting(call, call.get_string(0), call.get_argument_count() > 1 && call.get_bool(1));
}

Value set_config(const FunctionCall& call) {
  if (call[0].is_null()) {
    throw SqlError(SqlState::null_value_not_allowed, "SET requires parameter name");
  }
  const auto value = call[1].is_null() ? std::nullopt : std::optional(call.get_string(1));
  const std::string key = convert_to_lower_case(call.get_string(0));
  if (auto* settings = find_maintenance_settings(call);
      settings != nullptr && value && find_setting_definition(key) == nullptr) {
    (*settings)[key] = normalize_setting(key, *value);
    ++call.context.settings_version;
  } else {
    set_setting(get_session(call), call.get_string(0), value, call[2].is_true());
  }
  return read_setting(call, call.get_string(0), false);
}

Value sleep_seconds(const FunctionCall& call) {
  if (auto* session = call.context.find_service<SessionState>()) {
    session->routine_snapshots.prepare_sleep();
  }
  const MonotonicTime start_time = SystemClock().get_monotonic_time();
  while (true) {
    call.context.check_interrupts();
    const std::chrono::duration<double> remaining =
        std::chrono::duration<double>(call.get_double(0)) -
        (SystemClock().get_monotonic_time() - start_time);
    if (!(remaining.count() > 0)) {
      return Value::from_string("");
    }
    const WaitScope wait(WaitEvent::sleep);
    sleep_for(remaining < sleep_step ? std::chrono::ceil<Duration>(remaining) : sleep_step);
  }
}

Value reset_statement_statistics(const FunctionCall& call) {
  StatementEnvironment& environment = get_session(call).environment;
  if (!is_superuser(environment.get_catalog(), environment.get_context().role_oid)) {
    throw SqlError(SqlState::insufficient_privilege,
                   "permission denied for function pg_stat_statements_reset");
  }
  for (EngineShard* shard : environment.get_engine().list_shards()) {
    shard->statement_statistics.remove_entries();
  }
  return Value::from_string("");
}

template <bool is_termination>
Value signal_backend(const FunctionCall& call) {
  SessionState& session = get_session(call);
  const auto process_id = static_cast<std::int32_t>(call.get_integer(0));
  bool is_signaled = false;
  visit_cluster_sessions(session, process_id, [&](const auto&, const SessionSummary& target) {
    session.record_effect(Effect::external);
    is_signaled = signal_session(session, target, is_termination);
  });
  if (!is_signaled) {
    session.send_notice({SqlState::warning,
                         fmt::format("PID {} is not a session of a reachable node", process_id)});
  }
  return Value::from_bool(is_signaled);
}

void register_standby_functions(FunctionRegistry& registry) {
  // As on any primary.
  for (const auto& [name, type] :
       {std::pair("pg_last_wal_receive_lsn", types::pg_lsn),
        std::pair("pg_last_wal_replay_lsn", types::pg_lsn),
        std::pair("pg_last_xact_replay_timestamp", types::timestamptz)}) {
    registry.add_function(
        name, {}, type, [](const FunctionCall&) { return Value(); }, volatile_options);
  }
}

void register_connection_functions(FunctionRegistry& registry) {
  registry.add_function(
      "inet_client_addr", {}, types::inet,
      [](const FunctionCall& call) {
        return make_client_address(get_session(call).monitor.get_record().client_address);
      },
      stable_options);
  registry.add_function(
      "inet_client_port", {}, types::int4,
      [](const FunctionCall& call) {
        return Value::from_integer(get_session(call).monitor.get_record().client_port);
      },
      stable_options);
}

}  // namespace

void register_session_functions(FunctionRegistry& registry) {
  registry.add_function("version", {}, types::text, get_version, stable_options);
  registry.add_function("current_user", {}, types::name, get_current_user, stable_options);
  registry.add_function("session_user", {}, types::name, get_session_user, stable_options);
  registry.add_function(
      "current_database", {}, types::name,
      [](const FunctionCall& call) {
        return Value::from_string(
            call.context.get_service<SchemaSession>().get_context().catalog->get_database().name);
      },
      stable_options);
  registry.add_function("current_schema", {}, types::name, get_current_schema, stable_options);
  registry.add_function(
      "current_schemas", {types::boolean}, types::name_array,
      [](const FunctionCall& call) {
        return Value::from_array(list_search_path(call, call.get_bool(0)));
      },
      stable_options);
  registry.add_function("current_setting", {types::text, types::boolean}, types::text,
                        get_current_setting,
                        {.volatility = Volatility::stable, .optional_parameter_count = 1});
  registry.add_function(
      "set_config", {types::text, types::text, types::boolean}, types::text, set_config,
      {.volatility = Volatility::volatile_call, .is_strict = false, .records_effects = true});
  registry.add_function(
      "pg_client_encoding", {}, types::name,
      [](const FunctionCall& call) { return read_setting(call, "client_encoding", false); },
      stable_options);
  registry.add_function(
      "pg_backend_pid", {}, types::int4,
      [](const FunctionCall& call) {
        return Value::from_integer(get_session(call).monitor.get_record().key.process_id);
      },
      stable_options);
  registry.add_function(
      "pg_postmaster_start_time", {}, types::timestamptz,
      [](const FunctionCall& call) {
        return Value::from_integer(
            convert_to_timestamp(get_session(call).environment.get_engine().start_time));
      },
      stable_options);
  registry.add_function(
      "pg_is_in_recovery", {}, types::boolean,
      [](const FunctionCall& call) {
        return Value::from_bool(get_session(call).environment.get_settings().is_node_read_only);
      },
      volatile_options);
  register_lock_functions(registry);
  registry.add_definitions_since(ClusterVersion::v4, register_connection_functions);
  registry.add_definitions_since(ClusterVersion::v6, register_standby_functions);
  registry.add_function("pg_stat_statements_reset", {}, types::void_type,
                        reset_statement_statistics, volatile_options);
  registry.add_function("pg_sleep", {types::float8}, types::void_type, sleep_seconds,
                        volatile_options);
  registry.add_function("pg_cancel_backend", {types::int4}, types::boolean, signal_backend<false>,
                        volatile_options);
  registry.add_function("pg_terminate_backend", {types::int4}, types::boolean, signal_backend<true>,
                        volatile_options);
}

}  // namespace quorate::sql

#include "sql/session/settings/setting_commands.h"

#include <algorithm>
#include <array>
#include <vector>

#include <absl/cleanup/cleanup.h>

#include "sql/catalog/privileges.h"
#include "sql/catalog/version_requirements.h"
#include "sql/ddl/temporary_objects.h"
#include "sql/parser/nodes.h"
#include "sql/session/client_positions.h"
#include "sql/session/notifications/session_listener.h"
#include "sql/session/replication/feed_session.h"
#include "sql/session/settings/settings_memory.h"
#include "sql/session/statements/frame_runner.h"
#include "sql/session/statements/statement_runner.h"
#include "sql/session/transaction_commands.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {
namespace {

constexpr std::array<std::string_view, 3> transaction_mode_names{
    "transaction_isolation", "transaction_read_only", "transaction_deferrable"};

// The list-valued parameters that a PostgreSQL session can set, including unsupported ones.
constexpr auto list_setting_names = std::to_array<std::string_view>(
    {"datestyle", "local_preload_libraries", "plpgsql.extra_errors", "plpgsql.extra_warnings",
     "restrict_nonsystem_relation_kind", "search_path", "session_preload_libraries",
     "temp_tablespaces", "wal_consistency_checking"});

const Role& resolve_role_setting(const Catalog& catalog, std::string_view name) {
  const Role* role = catalog.find_role(name);
  if (role == nullptr) {
    throw_sql_error(SqlState::invalid_parameter_value, "role \"{}\" does not exist", name);
  }
  return *role;
}

void set_role(SessionState& session, std::string_view name, bool is_local) {
  const Catalog& catalog = session.environment.get_catalog();
  const Oid session_role_oid = session.environment.get_settings().session_role_oid;
  const Oid role_oid = name == "none" ? 0 : resolve_role_setting(catalog, name).oid;
  if (role_oid != 0 && !is_member_of_role(catalog, session_role_oid, role_oid)) {
    throw_sql_error(SqlState::insufficient_privilege, "permission denied to set role \"{}\"", name);
  }
  session.transaction.change_settings(is_local, [&](Settings& settings) {
    settings.role_oid = role_oid;
    assign_setting(settings, "role", name);
    assign_setting(settings, "is_superuser",
                   is_superuser(catalog, settings.get_current_role_oid()) ? "on" : "off");
  });
}

void set_session_authorization(SessionState& session, std::string_view name, bool is_local) {
  const Catalog& catalog = session.environment.get_catalog();
  const Role& role = resolve_role_setting(catalog, name);
  if (role.oid != session.authenticated_role_oid &&
      !is_superuser(catalog, session.authenticated_role_oid)) {
    throw SqlError(SqlState::insufficient_privilege,
                   "permission denied to set session authorization");
  }
  session.transaction.change_settings(
      is_local, [&role](Settings& settings) { assign_session_role(settings, role); });
}

// `value` differs from the current one.
void prepare_transaction_mode_change(SessionState& session, std::string_view name,
                                     std::string_view value) {
  SessionTransaction& transaction = session.transaction;
  if (name == "transaction_read_only" && value == "on") {
    return;
  }
  if (name == "transaction_read_only" && session.environment.get_settings().is_node_read_only) {
    throw SqlError(SqlState::feature_not_supported,
                   "cannot set transaction read-write mode on a node with read_only = true");
  }
  if (transaction.has_run_query || session.savepoints.find_innermost() != nullptr) {
    throw SqlError(SqlState::active_sql_transaction,
                   name == "transaction_isolation"
                       ? "SET TRANSACTION ISOLATION LEVEL must be called before any query"
                   : name == "transaction_read_only"
                       ? "transaction read-write mode must be set before any query"
                       : "SET TRANSACTION [NOT] DEFERRABLE must be called before any query");
  }
  if (!transaction.has_used_snapshot) {
    transaction.discard_attempt();
  }
}

// A stricter lock_timeout must not apply to the earlier writes of the running statement.
void prepare_lock_timeout_change(SessionState& session, std::string_view value) {
  Transaction* attempt = session.transaction.find_attempt();
  if (attempt == nullptr || attempt->get_statement_run() != StatementRun::speculative) {
    return;
  }
  const Duration current_timeout = session.environment.get_settings().lock_timeout;
  Settings changed;
  assign_setting(changed, "lock_timeout", value);
  if (changed.lock_timeout > Duration::zero() &&
      (current_timeout == Duration::zero() || changed.lock_timeout < current_timeout)) {
    attempt->require_write_locks();
  }
}

std::string format_constant(const Node& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_A_CONST) {
    throw SqlError(SqlState::syntax_error, "SET takes only constants");
  }
  const PgQuery__AConst& constant = *node.a_const;
  switch (constant.val_case) {
    case PG_QUERY__A__CONST__VAL_IVAL:
      return std::to_string(constant.ival->ival);
    case PG_QUERY__A__CONST__VAL_FVAL:
      return constant.fval->fval;
    case PG_QUERY__A__CONST__VAL_SVAL:
      return constant.sval->sval;
    default:
      throw SqlError(SqlState::syntax_error, "SET takes only numbers and strings");
  }
}

// SET TIME ZONE INTERVAL '+02:00'.
std::string format_zone_interval(const PgQuery__TypeCast& cast) {
  const std::string text = format_constant(*cast.arg);
  std::vector<std::int32_t> modifiers;
  for (const Node* modifier : QUORATE_NODES(*cast.type_name, typmods)) {
    modifiers.push_back(modifier->a_const->ival->ival);
  }
  const Interval interval =
      parse_text_value(text, apply_type_modifiers(types::interval, modifiers), {}).get_interval();
  const std::int64_t seconds = interval.microseconds / 1'000'000;
  if (interval.months != 0 || interval.days != 0 || std::abs(seconds) >= 168 * 3600) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "invalid value for parameter \"TimeZone\": \"INTERVAL '{}'\"", text);
  }
  return TimeZone::from_offset(static_cast<std::int32_t>(seconds)).get_name();
}

std::string join_arguments(const PgQuery__VariableSetStmt& command) {
  const std::string name = convert_to_lower_case(command.name);
  if (command.n_args > 1 && std::ranges::count(list_setting_names, name) == 0) {
    throw_sql_error(SqlState::invalid_parameter_value, "SET {} takes only one argument", name);
  }
  std::string value;
  for (const Node* argument : QUORATE_NODES(command, args)) {
    if (argument->node_case == PG_QUERY__NODE__NODE_TYPE_CAST) {
      return format_zone_interval(*argument->type_cast);
    }
    const std::string text = format_constant(*argument);
    value += value.empty() ? "" : ", ";
    value += name == "search_path" ? quote_identifier(text) : text;
  }
  return value;
}

void warn_outside_block(SessionState& session, std::string_view command_name) {
  if (!session.is_in_statement_group()) {
    session.send_notice({SqlState::no_active_sql_transaction,
                         fmt::format("{} can only be used in transaction blocks", command_name)});
  }
}

// Each savepoint can retain a copy of the settings, which counts as memory of the transaction.
void check_memory_for_settings_copy(SessionState& session) {
  const std::size_t size = estimate_settings_size(session.environment.get_settings());
  if (size > uncharged_settings_size) {
    session.environment.get_evaluation().check_memory(size);
  }
}

// Keeps the roles, and the modes of the current transaction.
void reset_all_settings(SessionState& session) {
  const std::shared_ptr<const Settings> previous = session.environment.share_settings();
  if (previous == session.startup_settings) {
    return;
  }
  check_memory_for_settings_copy(session);
  session.transaction.change_settings(false, [&session](Settings& settings) {
    const Settings current = std::exchange(settings, *session.startup_settings);
    settings.session_role_oid = current.session_role_oid;
    settings.role_oid = current.role_oid;
    for (const std::string_view name : {"role", "session_authorization", "is_superuser"}) {
      assign_setting(settings, name, *find_setting_value(current, name));
    }
    inherit_custom_names(settings, current);
  });
  copy_transaction_modes(session, *previous);
}

// The first version whose releases all accept `value`, which is canonical.
ClusterVersion get_min_cluster_version(const SettingDefinition& definition,
                                       std::string_view value) {
  Settings settings;
  if (definition.apply != nullptr) {
    definition.apply(settings, value);
  }
  return std::max(definition.min_cluster_version,
                  settings.value_settings.get_min_cluster_version());
}

}  // namespace

void assign_session_role(Settings& settings, const Role& role) {
  settings.session_role_oid = role.oid;
  settings.role_oid = 0;
  settings.values.erase("role");
  assign_setting(settings, "session_authorization", role.name);
  assign_setting(settings, "is_superuser", role.is_superuser ? "on" : "off");
}

void set_setting(SessionState& session, std::string_view setting_name,
                 std::optional<std::string_view> value, bool is_local) {
  const std::string name = convert_to_lower_case(setting_name);
  std::optional<std::string> date_style;
  // As in PostgreSQL, a startup parameter replaces the whole default of the role or database.
  if (name == "datestyle" && value && session.reported_settings != nullptr) {
    date_style = complete_date_style(
        *value, find_setting_value(*session.environment.share_settings(), name).value());
    value = date_style ? *date_style : *value;
  }
  const std::string canonical_value = normalize_setting(
      name, value ? *value : find_setting_value(*session.startup_settings, name).value_or(""));
  check_memory_for_settings_copy(session);
  if (name == "role" || name == "session_authorization") {
    if (session.environment.get_context().has_replaced_role()) {
      throw_sql_error(
          SqlState::insufficient_privilege,
          "cannot set parameter \"{}\" within a security-definer function or a referential action",
          name);
    }
    (name == "role" ? set_role : set_session_authorization)(session, canonical_value, is_local);
    return;
  }
  const std::shared_ptr<const Settings> previous = session.environment.share_settings();
  const SettingDefinition* definition = find_setting_definition(name);
  const SettingAccess access = definition != nullptr ? definition->access : SettingAccess::user;
  if (access == SettingAccess::superuser &&
      !is_superuser(session.environment.get_catalog(),
                    session.environment.get_context().role_oid)) {
    throw_sql_error(SqlState::insufficient_privilege, "permission denied to set parameter \"{}\"",
                    name);
  }
  // The routine's later statements would read their caller's snapshot.
  if (const Transaction* attempt = session.transaction.find_attempt();
      name == min_position_setting && attempt != nullptr && attempt->is_in_statement() &&
      attempt->get_statement_effects().contains(Effect::routine_call)) {
    throw_unsupported(fmt::format("setting {} within a routine", name));
  }
  is_local = is_local || access == SettingAccess::transaction;
  if (is_local && find_setting_value(*previous, name) == canonical_value) {
    return;
  }
  if (definition == nullptr) {
    const std::optional<std::string_view> old_value = find_setting_value(*previous, name);
    const std::size_t old_size = old_value ? name.size() + old_value->size() : 0;
    if (const std::size_t new_size = name.size() + canonical_value.size(); new_size > old_size) {
      check_settings_growth(session.environment.get_engine().memory, *previous,
                            new_size - old_size);
    }
  }
  if (access == SettingAccess::transaction) {
    prepare_transaction_mode_change(session, name, canonical_value);
  } else if (name == "lock_timeout") {
    prepare_lock_timeout_change(session, canonical_value);
  }
  session.transaction.change_settings(
      is_local, [&](Settings& settings) { assign_setting(settings, name, canonical_value); });
  if (name.starts_with("default_transaction_")) {
    copy_transaction_modes(session, *previous);
  }
}

void apply_to_role_settings(SessionState& session, const PgQuery__VariableSetStmt& command,
                            std::map<std::string, std::string>& role_settings) {
  const Settings& settings = session.environment.get_settings();
  const auto is_permitted = [&](std::string_view name) {
    const SettingDefinition* definition = find_setting_definition(convert_to_lower_case(name));
    return definition == nullptr || definition->access != SettingAccess::superuser ||
           is_superuser(session.environment.get_catalog(),
                        session.environment.get_context().role_oid);
  };
  if (command.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL) {
    std::erase_if(role_settings, [&](const auto& entry) { return is_permitted(entry.first); });
    return;
  }
  const std::string name = convert_to_lower_case(command.name);
  const SettingDefinition* definition = find_setting_definition(name);
  if (command.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_MULTI || name == "role" ||
      name == "session_authorization" || name == min_position_setting ||
      (definition != nullptr && definition->access == SettingAccess::transaction)) {
    throw_unsupported(fmt::format("SET {} for a role or a routine", command.name));
  }
  if (!is_permitted(name)) {
    throw_sql_error(SqlState::insufficient_privilege, "permission denied to set parameter \"{}\"",
                    name);
  }
  const std::string stored_name = definition != nullptr ? std::string(definition->name) : name;
  const auto store_value = [&](std::string_view text) {
    std::string value = normalize_setting(name, text);
    if (definition != nullptr) {
      require_cluster_version(session.environment.get_context().transaction->get_cluster_version(),
                              get_min_cluster_version(*definition, value),
                              fmt::format("storing {} = \"{}\"", stored_name, value));
    }
    role_settings[stored_name] = std::move(value);
  };
  if (command.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_VALUE) {
    store_value(join_arguments(command));
  } else if (command.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_CURRENT) {
    store_value(find_setting_value(settings, name).value_or(""));
  } else if (role_settings.erase(stored_name) == 0 && definition == nullptr &&
             name.find('.') == std::string::npos) {
    throw_unknown_setting(name);
  }
  if (role_settings.size() > max_custom_setting_count / 2) {
    throw_sql_error(SqlState::program_limit_exceeded, "a role cannot have more than {} settings",
                    max_custom_setting_count / 2);
  }
}

void apply_transaction_modes(SessionState& session, NodeList modes, std::string_view prefix) {
  for (const Node* mode : modes) {
    const std::string_view name = mode->def_elem->defname;
    const std::string value = format_constant(*mode->def_elem->arg);
    // Many clients name the default level in every BEGIN.
    if (!prefix.empty() || name != "transaction_isolation" || value != "serializable" ||
        session.environment.get_settings().get_isolation_level() != IsolationLevel::serializable) {
      set_setting(session, std::string(prefix).append(name), value, false);
    }
  }
}

void copy_transaction_modes(SessionState& session, const Settings& source) {
  session.transaction.change_settings(true, [&source](Settings& settings) {
    for (const std::string_view name : transaction_mode_names) {
      assign_setting(settings, name, *find_setting_value(source, name));
    }
  });
}

std::string run_set_command(SessionState& session, const PgQuery__VariableSetStmt& command) {
  const std::string_view name = command.name;
  const bool is_local = command.is_local != 0;
  if (is_local) {
    warn_outside_block(session, "SET LOCAL");
  }
  switch (command.kind) {
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_VALUE:
      if (const std::string key = convert_to_lower_case(name);
          key == "role" || key == "session_authorization") {
        run_with_catalog(session, {},
                         [&] { set_setting(session, name, join_arguments(command), is_local); });
      } else {
        set_setting(session, name, join_arguments(command), is_local);
      }
      return "SET";
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_DEFAULT:
      set_setting(session, name, std::nullopt, is_local);
      return "SET";
    case PG_QUERY__VARIABLE_SET_KIND__VAR_RESET:
      set_setting(session, name, std::nullopt, false);
      return "RESET";
    case PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL:
      reset_all_settings(session);
      return "RESET";
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_CURRENT:
      set_setting(
          session, name,
          find_setting_value(session.environment.get_settings(), convert_to_lower_case(name)),
          is_local);
      return "SET";
    default:
      if (name == "TRANSACTION SNAPSHOT") {
        FeedSession::from_session(session).import_snapshot(format_constant(*command.args[0]));
        return "SET";
      }
      if (name == "TRANSACTION") {
        warn_outside_block(session, "SET TRANSACTION");
      } else if (name != "SESSION CHARACTERISTICS") {
        throw_unsupported(fmt::format("SET {}", name));
      }
      apply_transaction_modes(session, QUORATE_NODES(command, args),
                              name == "TRANSACTION" ? "" : "default_");
      return "SET";
  }
}

std::string run_discard_command(SessionState& session, const PgQuery__DiscardStmt& command) {
  switch (command.target) {
    case PG_QUERY__DISCARD_MODE__DISCARD_ALL:
      if (session.is_in_statement_group() || session.statement_count > 1) {
        throw SqlError(SqlState::active_sql_transaction,
                       "DISCARD ALL cannot run inside a transaction block");
      }
      session.portals.close_portals_if([](const Portal&) { return true; });
      session.prepared_statements.remove_named_statements();
      session.transaction.get_locks().unlock_advisory_keys();
      if (session.listener) {
        session.listener->add_command(/*is_listen=*/false, "");
      }
      session.environment.get_evaluation().variables.sequences = {};
      // Copy assignment would reuse the buffers of the discarded values.
      session.transaction.change_settings(false, [&session](Settings& settings) {
        settings = Settings(*session.startup_settings);
      });
      // As in PostgreSQL, so that a later error in a pipeline does not restore the settings.
      commit_transaction(session);
      if (session.environment.has_temporary_schema()) {
        const absl::Cleanup release_name = [&] { session.environment.release_temporary_schema(); };
        try_drop_temporary_schema(session.environment.get_context());
      }
      return "DISCARD ALL";
    case PG_QUERY__DISCARD_MODE__DISCARD_SEQUENCES:
      session.environment.get_evaluation().variables.sequences = {};
      return "DISCARD SEQUENCES";
    case PG_QUERY__DISCARD_MODE__DISCARD_PLANS:
      // A plan depends only on its cache key and the catalog, so a new one would be identical.
      return "DISCARD PLANS";
    default:
      if (session.environment.has_temporary_schema()) {
        run_with_snapshot(session, /*is_for_write=*/true, [&] {
          session.transaction.mark_snapshot_used();
          drop_temporary_objects(session.environment.get_context());
        });
      }
      return "DISCARD TEMP";
  }
}

std::shared_ptr<const Plan> describe_show_command(const PgQuery__VariableShowStmt& command) {
  auto plan = std::make_shared<Plan>();
  plan->returns_rows = true;
  const std::string name = convert_to_lower_case(command.name);
  if (name == "all") {
    plan->columns = {{"name", types::text}, {"setting", types::text}, {"description", types::text}};
  } else {
    const SettingDefinition* definition = find_setting_definition(name);
    plan->columns = {{definition != nullptr ? std::string(definition->name) : name, types::text}};
  }
  return plan;
}

void run_show_command(SessionState& session, Portal& portal) {
  const PgQuery__VariableShowStmt& command = *portal.statement->parsed.node->variable_show_stmt;
  const auto get_value = [&](std::string_view name) {
    if (convert_to_lower_case(name) == last_position_setting) {
      return Value::from_string(name == command.name ? read_last_position(session)
                                                     : format_last_position(session));
    }
    const std::optional<std::string_view> value =
        find_setting_value(session.environment.get_settings(), convert_to_lower_case(name));
    if (!value) {
      throw_unknown_setting(name);
    }
    return Value::from_string(*value);
  };
  const StatementContext& context = session.environment.get_context();
  portal.rows_plan = describe_show_command(command);
  if (portal.rows_plan->columns.size() == 1) {
    portal.rows.append_row(std::array{get_value(command.name)}, context);
    return;
  }
  for (const SettingDefinition& definition : get_setting_definitions()) {
    portal.rows.append_row(
        std::array{Value::from_string(definition.name), get_value(definition.name),
                   Value::from_string(definition.description)},
        context);
  }
}

void report_changed_settings(SessionState& session) {
  static const auto reported_names = [] {
    std::vector<std::pair<std::string, std::string_view>> names;
    for (const SettingDefinition& definition : get_setting_definitions()) {
      if (definition.is_reported) {
        names.emplace_back(convert_to_lower_case(definition.name), definition.name);
      }
    }
    return names;
  }();
  const std::shared_ptr<const Settings> previous =
      std::exchange(session.reported_settings, session.environment.share_settings());
  for (const auto& [name, display_name] : reported_names) {
    const std::string_view value = *find_setting_value(*session.reported_settings, name);
    if (previous && find_setting_value(*previous, name) == value) {
      continue;
    }
    session.channel.send_parameter_status(display_name, value);
    if (name == "application_name") {
      SessionRecord& record = session.monitor.get_record();
      const std::lock_guard lock(record.mutex);
      record.activity.application_name = value;
    }
  }
}

}  // namespace quorate::sql

#include "sql/session/routines/sessionless_host.h"

#include <algorithm>

#include "sql/catalog/maintenance_scope.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {
namespace {

const SessionImage& get_inherited_session(const StatementContext& context) {
  const auto* scope = context.evaluation->find_service<MaintenanceScope>();
  return scope != nullptr ? scope->get_session_image()
                          : SchemaSession::from_context(context).inherited_session;
}

}  // namespace

SessionlessHost::SessionlessHost(StatementContext& context)
    : SettingsHost(context),
      image_(get_inherited_session(context)),
      default_settings_{.session_role_oid = context.role_oid} {}

const Settings& SessionlessHost::get_settings() const {
  return call_settings_ != nullptr ? *call_settings_
         : image_.has_client()     ? *image_.settings
                                   : default_settings_;
}

void SessionlessHost::run_with_settings(const Routine& routine,
                                        absl::FunctionRef<void()> run_body) {
  EvaluationContext& evaluation = *context_.evaluation;
  Settings settings = get_settings();
  // A takeover has these settings of its statement, but no others.
  settings.value_settings = evaluation.settings;
  apply_routine_settings(settings, routine);
  const std::vector<std::string> schema_names = expand_search_path(settings, routine);
  const ScopedAssignment search_path(context_.search_path, schema_names);
  const ScopedAssignment call_settings(call_settings_, &std::as_const(settings));
  const ScopedAssignment value_settings(evaluation.settings, settings.value_settings);
  const bool keeps_settings = routine.settings.empty() && !has_fixed_search_path(routine);
  const ScopedAssignment override_defaults(evaluation.uses_default_settings,
                                           evaluation.uses_default_settings && keeps_settings);
  const ScopedAssignment leave_check(evaluation.is_in_check,
                                     evaluation.is_in_check && keeps_settings);
  run_body();
}

// Without a session, no search path can be inherited.
bool SessionlessHost::has_fixed_search_path(const Routine& routine) const {
  return SettingsHost::has_fixed_search_path(routine) ||
         (!image_.has_client() && call_settings_ == nullptr);
}

// As StatementEnvironment::update_search_path(). The temporary schema is that of the caller, or
// else that of `routine`.
std::vector<std::string> SessionlessHost::expand_search_path(const Settings& settings,
                                                             const Routine& routine) const {
  const Catalog& catalog = *context_.catalog;
  std::vector<std::string> entries = settings.search_path;
  const auto inherited = std::ranges::find_if(context_.search_path, is_temporary_schema_name);
  const std::string& own_name = inherited != context_.search_path.end()
                                    ? *inherited
                                    : catalog.get_schema(routine.schema_oid).name;
  std::erase_if(entries, is_temporary_schema_name);
  if (is_temporary_schema_name(own_name)) {
    const auto alias = std::ranges::find(entries, temporary_schema_alias);
    entries.insert(alias != entries.end() ? alias : entries.begin(), own_name);
  }
  const Role* role = catalog.find_role(context_.role_oid);
  std::ranges::replace(entries, "$user", role != nullptr ? role->name : "");
  const std::size_t skipped_count = std::erase_if(entries, [&](const std::string& name) {
    const Schema* schema = is_temporary_schema_name(name) ? nullptr : catalog.find_schema(name);
    return schema != nullptr &&
           !has_privilege(catalog, context_.role_oid, schema->access, Privilege::usage);
  });
  if (const auto* scope = context_.evaluation->find_service<MaintenanceScope>();
      skipped_count > 0 && scope != nullptr && scope->requires_whole_search_path) {
    throw_sql_error(SqlState::insufficient_privilege,
                    "permission denied for a schema in the search path of function {}",
                    routine.name);
  }
  return entries;
}

}  // namespace quorate::sql

#include "sql/session/routines/settings_host.h"

#include "sql/catalog/catalog.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/routine.h"

namespace quorate::sql {

bool SettingsHost::has_own_settings(const Routine& routine) const {
  if (routine.has_standard_body && !routine.is_security_definer && routine.settings.size() == 1) {
    const auto& [name, value] = *routine.settings.begin();
    return find_setting_value(get_settings(), name) != value;
  }
  return routine.is_security_definer || !routine.settings.empty() || has_fixed_search_path(routine);
}

bool SettingsHost::is_setting_off(std::string_view name) const {
  const auto value = find_setting_value(get_settings(), name);
  return value == "off" || value == "false";
}

bool SettingsHost::has_fixed_search_path(const Routine& routine) const {
  return context_.evaluation->is_in_table_definition() &&
         routine.volatility == Volatility::immutable;
}

void SettingsHost::apply_routine_settings(Settings& settings, const Routine& routine) const {
  // In an index or a generated column, the clauses override the defaults rather than the session.
  if (context_.evaluation->uses_default_settings) {
    settings.value_settings = {};
  }
  if (has_fixed_search_path(routine)) {
    assign_setting(settings, "search_path",
                   quote_identifier(context_.catalog->get_schema(routine.schema_oid).name) +
                       ", public, pg_temp");
  }
  for (const auto& [name, value] : routine.settings) {
    const std::string lower_name = convert_to_lower_case(name);
    if (const SettingDefinition* definition = find_setting_definition(lower_name);
        definition != nullptr && definition->access == SettingAccess::superuser &&
        !is_superuser(*context_.catalog, context_.role_oid)) {
      throw_sql_error(SqlState::insufficient_privilege, "permission denied to set parameter \"{}\"",
                      name);
    }
    assign_setting(settings, lower_name, value);
  }
}

}  // namespace quorate::sql

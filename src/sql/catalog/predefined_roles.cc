#include "sql/catalog/predefined_roles.h"

#include <algorithm>

#include "sql/catalog/privileges.h"

namespace quorate::sql {

void add_predefined_roles(Catalog& catalog) {
  for (const Role& role : std::initializer_list<Role>{
           {.oid = monitor_role_oid,
            .name = "pg_monitor",
            .parent_role_oids = {read_all_settings_role_oid, read_all_stats_role_oid}},
           {.oid = read_all_settings_role_oid, .name = "pg_read_all_settings"},
           {.oid = read_all_stats_role_oid, .name = "pg_read_all_stats"},
           {.oid = signal_backend_role_oid, .name = "pg_signal_backend"},
           {.oid = read_all_data_role_oid, .name = "pg_read_all_data"}}) {
    catalog.put_descriptor(std::make_shared<const Role>(role));
  }
}

bool can_monitor_role(const Catalog& catalog, Oid reader_oid, Oid role_oid) {
  return has_privileges_of_role(catalog, reader_oid, role_oid) ||
         has_privileges_of_role(catalog, reader_oid, read_all_stats_role_oid);
}

bool matches_role_patterns(const Catalog& catalog, std::string_view role_name,
                           std::span<const std::string> patterns) {
  return std::ranges::any_of(patterns, [&](std::string_view pattern) {
    if (!pattern.starts_with('+')) {
      return pattern == role_name;
    }
    const Role* group = catalog.find_role(pattern.substr(1));
    const Role* role = catalog.find_role(role_name);
    return group != nullptr && role != nullptr && is_granted_role(catalog, role->oid, group->oid);
  });
}

}  // namespace quorate::sql

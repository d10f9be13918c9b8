#pragma once

// The roles that every catalog has without storing them, with PostgreSQL's OIDs.

#include <span>
#include <string>

#include "sql/catalog/catalog.h"

namespace quorate::sql {

inline constexpr Oid monitor_role_oid = 3373;
inline constexpr Oid read_all_settings_role_oid = 3374;
inline constexpr Oid read_all_stats_role_oid = 3375;
inline constexpr Oid signal_backend_role_oid = 4200;
inline constexpr Oid read_all_data_role_oid = 6181;

[[nodiscard]] constexpr bool is_predefined_role(Oid role_oid) {
  return role_oid >= monitor_role_oid && role_oid <= read_all_data_role_oid;
}

void add_predefined_roles(Catalog& catalog);

// Whether `reader_oid` may see the sessions and statements of `role_oid`.
[[nodiscard]] bool can_monitor_role(const Catalog& catalog, Oid reader_oid, Oid role_oid);

// A pattern of the configuration file is a role's name, or "+NAME" for that role and its direct and
// indirect members. A superuser is a member only by a grant.
[[nodiscard]] bool matches_role_patterns(const Catalog& catalog, std::string_view role_name,
                                         std::span<const std::string> patterns);

}  // namespace quorate::sql

#pragma once

// All databases share one catalog, OID space and log. See journal/databases.md.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sql/catalog/privileges.h"
#include "sql/catalog/publication.h"

namespace quorate::sql {

inline constexpr Oid template1_database_oid = 1;
inline constexpr Oid template0_database_oid = 4;
inline constexpr Oid postgres_database_oid = 6;

inline constexpr std::uint16_t public_database_privileges =
    combine_privileges(Privilege::temporary, Privilege::connect);
inline constexpr std::uint16_t all_database_privileges =
    combine_privileges(public_database_privileges, Privilege::create);

struct Database {
  Oid oid = 0;
  std::string name;
  AccessControl access{.grants = {{public_role_oid, public_database_privileges}}};
  bool is_template = false;
  bool allows_connections = true;
  // On each node.
  std::optional<std::uint32_t> connection_limit;
  // As in Role::settings. Those of public_role_oid apply to every role.
  std::map<Oid, std::map<std::string, std::string>> settings_by_role;
  std::string comment;
  std::vector<Publication> publications;
  std::vector<Subscription> subscriptions;
  DatabaseLocale locale;
  // LC_COLLATE and LC_CTYPE as they were written, by their lower-case names, unless they are "C".
  std::map<std::string, std::string> locale_names;

  [[nodiscard]] std::string get_locale_name(const std::string& category) const {
    return locale_names.contains(category) ? locale_names.at(category) : "C";
  }

  // What a login of `role` assigns, in ascending order of precedence.
  [[nodiscard]] std::vector<std::pair<std::string, std::string>> list_login_settings(
      const Role& role) const {
    std::vector<std::pair<std::string, std::string>> settings;
    const auto append_settings = [&](Oid role_oid) {
      if (const auto entry = settings_by_role.find(role_oid); entry != settings_by_role.end()) {
        settings.insert(settings.end(), entry->second.begin(), entry->second.end());
      }
    };
    append_settings(public_role_oid);
    settings.insert(settings.end(), role.settings.begin(), role.settings.end());
    append_settings(role.oid);
    return settings;
  }

  void serialize(auto& archive) {
    archive(oid, name, access, is_template, allows_connections, connection_limit, settings_by_role,
            comment);
    serialize_tagged_fields(archive, tag_field<140>(publications), tag_field<141>(subscriptions),
                            tag_field<212>(locale), tag_field<213>(locale_names));
  }
};

// Throws 42501.
inline void require_privilege(const Catalog& catalog, Oid role_oid, const Database& database,
                              Privilege privilege) {
  if (!has_privilege(catalog, role_oid, database.access, privilege)) {
    throw_sql_error(SqlState::insufficient_privilege, "permission denied for database {}",
                    database.name);
  }
}

}  // namespace quorate::sql

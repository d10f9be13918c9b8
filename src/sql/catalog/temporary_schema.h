#pragma once

// A session's temporary objects are ordinary ones in a schema of its own, whose name the session
// adds to its search path. See journal/temporary-tables.md.

#include <algorithm>

#include "sql/catalog/catalog.h"

namespace quorate::sql {

inline constexpr std::string_view temporary_schema_alias = "pg_temp";

[[nodiscard]] inline bool is_temporary_schema_name(std::string_view name) {
  return name.starts_with("pg_temp_");
}

[[nodiscard]] inline bool is_temporary_schema(const Catalog& catalog, Oid schema_oid) {
  return is_temporary_schema_name(catalog.get_schema(schema_oid).name);
}

// The session uses it under any role.
[[nodiscard]] inline Schema make_temporary_schema(Oid oid, std::string name, Oid database_oid) {
  return {.oid = oid,
          .name = std::move(name),
          .access = {.grants = {{.privileges = static_cast<std::uint16_t>(Privilege::usage) |
                                               static_cast<std::uint16_t>(Privilege::create)}}},
          .database_oid = database_oid};
}

// The temporary schema that `oid` is, or that holds that object; otherwise null. Reports no
// look-up.
[[nodiscard]] const Schema* find_temporary_schema(const Catalog& catalog, Oid oid);

// Returns `name` unless it is the alias and the session has a temporary schema.
[[nodiscard]] inline std::string_view expand_schema_alias(std::string_view name,
                                                          SearchPath search_path) {
  const auto entry = name == temporary_schema_alias
                         ? std::ranges::find_if(search_path, is_temporary_schema_name)
                         : search_path.end();
  return entry != search_path.end() ? *entry : name;
}

[[nodiscard]] inline bool is_other_temporary_schema(std::string_view name, SearchPath search_path) {
  return is_temporary_schema_name(name) && std::ranges::count(search_path, name) == 0;
}

// Throws 42501 for every role. The search path of a session always has its own temporary schema.
inline void reject_other_temporary_schema(std::string_view name, SearchPath search_path) {
  if (is_other_temporary_schema(name, search_path)) [[unlikely]] {
    throw_sql_error(SqlState::insufficient_privilege,
                    "permission denied for schema {}, which belongs to another session", name);
  }
}

// The values of pg_class.relpersistence.
enum class Persistence : char { permanent = 'p', unlogged = 'u', temporary = 't' };

[[nodiscard]] inline Persistence get_persistence(const Catalog& catalog, const Relation& relation) {
  return is_temporary_schema(catalog, relation.schema_oid) ? Persistence::temporary
         : relation.is_unlogged                            ? Persistence::unlogged
                                                           : Persistence::permanent;
}

// Throws 42P16 unless `child` may have a foreign key to `parent`.
inline void require_referable_persistence(const Catalog& catalog, const Relation& child,
                                          const Relation& parent) {
  const std::pair kinds(get_persistence(catalog, child), get_persistence(catalog, parent));
  if (kinds.first != kinds.second &&
      kinds != std::pair(Persistence::unlogged, Persistence::permanent)) {
    throw_sql_error(SqlState::invalid_table_definition,
                    R"(table "{}" cannot reference table "{}", which has another persistence)",
                    child.name, parent.name);
  }
  if (parent.commit_action == CommitAction::delete_rows &&
      child.commit_action == CommitAction::preserve_rows) {
    throw_unsupported(
        "a foreign key from a table that keeps its rows to one with ON COMMIT DELETE ROWS");
  }
}

}  // namespace quorate::sql

#include "sql/catalog/privileges.h"

#include <algorithm>
#include <vector>

#include "sql/catalog/predefined_roles.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/context/statement_context.h"
#include "sql/types/sql_error.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

bool reaches_role(const Catalog& catalog, Oid member_oid, Oid role_oid, bool requires_inheritance) {
  if (member_oid == role_oid) {
    return true;
  }
  const Role* member = catalog.find_role(member_oid);
  if (member == nullptr || member->parent_role_oids.empty()) {
    return false;
  }
  std::vector<Oid> reached_oids = {member_oid};
  for (std::size_t index = 0; index < reached_oids.size(); ++index) {
    const Role* role = catalog.find_role(reached_oids[index]);
    if (role == nullptr || (requires_inheritance && !role->inherits_privileges)) {
      continue;
    }
    for (const Oid parent_oid : role->parent_role_oids) {
      if (parent_oid == role_oid) {
        return true;
      }
      if (std::ranges::find(reached_oids, parent_oid) == reached_oids.end()) {
        reached_oids.push_back(parent_oid);
      }
    }
  }
  return false;
}

}  // namespace

const PrivilegeName* find_privilege(std::string_view keyword) {
  const PrivilegeName* name = std::ranges::find(
      privilege_names, keyword == "temp" ? "temporary" : keyword, &PrivilegeName::keyword);
  return name != std::end(privilege_names) ? name : nullptr;
}

void change_grant(AccessControl& access, Oid grantee, std::uint16_t privileges, bool is_granted) {
  auto grant = std::ranges::find(access.grants, grantee, &Grant::grantee);
  if (grant == access.grants.end()) {
    grant = access.grants.insert(grant, {.grantee = grantee});
  }
  grant->privileges = static_cast<std::uint16_t>(is_granted ? grant->privileges | privileges
                                                            : grant->privileges & ~privileges);
  if (grant->privileges == 0) {
    access.grants.erase(grant);
  }
}

void edit_column_access(Relation& relation, std::size_t column,
                        absl::FunctionRef<void(AccessControl&)> edit) {
  AccessControl access{relation.access.owner, relation.column_grants[column]};
  edit(access);
  if (access.grants.empty()) {
    relation.column_grants.erase(column);
  } else {
    relation.column_grants[column] = std::move(access.grants);
  }
}

void edit_column_access(Relation& relation, absl::FunctionRef<void(AccessControl&)> edit) {
  for (auto entry = relation.column_grants.begin(); entry != relation.column_grants.end();) {
    const std::size_t column = entry++->first;
    edit_column_access(relation, column, edit);
  }
}

AccessControl merge_column_access(const Relation& relation, std::optional<std::size_t> column) {
  AccessControl access = relation.access;
  const auto& entries = relation.column_grants;
  const auto [begin, end] =
      column ? entries.equal_range(*column) : std::pair(entries.begin(), entries.end());
  for (auto entry = begin; entry != end; ++entry) {
    for (const Grant& grant : entry->second) {
      change_grant(access, grant.grantee, grant.privileges, true);
    }
  }
  return access;
}

std::vector<Grant> list_initial_grants(GrantTarget target) {
  if (target == GrantTarget::routine) {
    return {{public_role_oid, get_all_privileges(target)}};
  }
  return {};
}

AccessControl make_default_access(const Catalog& catalog, Oid owner_oid, Oid schema_oid,
                                  GrantTarget target) {
  AccessControl access{.owner = owner_oid};
  const auto& entries = catalog.resolve_role(owner_oid).default_privileges;
  const Oid database_key = get_database_key(catalog.get_database_oid());
  if (std::ranges::none_of(entries, [&](const DefaultPrivileges& defaults) {
        return defaults.target == target && defaults.schema_oid == database_key;
      })) {
    access.grants = list_initial_grants(target);
  }
  for (const DefaultPrivileges& defaults : entries) {
    if (defaults.target == target &&
        (defaults.schema_oid == database_key || defaults.schema_oid == schema_oid)) {
      for (const Grant& grant : defaults.access.grants) {
        change_grant(access, grant.grantee, grant.privileges, true);
      }
    }
  }
  return access;
}

bool is_superuser(const Catalog& catalog, Oid role_oid) {
  const Role* role = catalog.find_role(role_oid);
  return role != nullptr && role->is_superuser;
}

bool is_granted_role(const Catalog& catalog, Oid member_oid, Oid role_oid) {
  return reaches_role(catalog, member_oid, role_oid, false);
}

bool is_member_of_role(const Catalog& catalog, Oid member_oid, Oid role_oid) {
  return is_superuser(catalog, member_oid) || is_granted_role(catalog, member_oid, role_oid);
}

bool has_privileges_of_role(const Catalog& catalog, Oid member_oid, Oid role_oid) {
  return is_superuser(catalog, member_oid) || reaches_role(catalog, member_oid, role_oid, true);
}

bool has_privilege(const Catalog& catalog, Oid role_oid, const AccessControl& access,
                   Privilege privilege) {
  return role_oid == access.owner ||
         std::ranges::any_of(access.grants,
                             [&](const Grant& grant) {
                               return (grant.privileges & static_cast<unsigned>(privilege)) != 0 &&
                                      (grant.grantee == public_role_oid ||
                                       reaches_role(catalog, role_oid, grant.grantee, true));
                             }) ||
         has_privileges_of_role(catalog, role_oid, access.owner) ||
         (privilege == Privilege::select &&
          reaches_role(catalog, role_oid, read_all_data_role_oid, true));
}

bool has_privilege(const Catalog& catalog, Oid role_oid, const Schema& schema,
                   Privilege privilege) {
  return has_privilege(catalog, role_oid, schema.access, privilege) ||
         (privilege == Privilege::usage && !is_temporary_schema_name(schema.name) &&
          reaches_role(catalog, role_oid, read_all_data_role_oid, true));
}

bool has_column_privileges(const Catalog& catalog, Oid role_oid, const Relation& relation,
                           Privilege privilege, std::span<const ColumnIndex> columns) {
  if (has_privilege(catalog, role_oid, relation.access, privilege)) {
    return true;
  }
  const auto is_granted = [&](std::optional<std::size_t> column) {
    return has_privilege(catalog, role_oid, merge_column_access(relation, column), privilege);
  };
  return !relation.column_grants.empty() &&
         (columns.empty() ? is_granted(std::nullopt) : std::ranges::all_of(columns, is_granted));
}

bool has_invoker_security(const Relation& view) {
  const auto option = view.options.find("security_invoker");
  return option != view.options.end() &&
         parse_text_value(option->second, types::boolean, {}).get_bool();
}

bool is_row_security_active(const Catalog& catalog, Oid role_oid, const Relation& table) {
  if (!table.has_row_security) {
    return false;
  }
  const Role* role = catalog.find_role(role_oid);
  return (role == nullptr || !(role->is_superuser || role->bypasses_row_security)) &&
         (table.forces_row_security ||
          !has_privileges_of_role(catalog, role_oid, table.access.owner));
}

bool can_read_relation(const Catalog& catalog, Oid role_oid, const Relation& relation) {
  const Schema* schema = catalog.find_schema(relation.schema_oid);
  return schema != nullptr && !is_row_security_active(catalog, role_oid, relation) &&
         has_privilege(catalog, role_oid, *schema, Privilege::usage) &&
         has_privilege(catalog, role_oid, relation.access, Privilege::select);
}

void require_privilege(const Catalog& catalog, Oid role_oid, const Relation& relation,
                       Privilege privilege) {
  require_privilege(catalog, role_oid, catalog.get_schema(relation.schema_oid), Privilege::usage);
  if (!has_privilege(catalog, role_oid, relation.access, privilege)) {
    throw_sql_error(SqlState::insufficient_privilege, "permission denied for {} {}",
                    relation.get_kind_name(), relation.name);
  }
}

void require_privilege(const Catalog& catalog, Oid role_oid, const Schema& schema,
                       Privilege privilege) {
  if (!has_privilege(catalog, role_oid, schema, privilege)) {
    throw_sql_error(SqlState::insufficient_privilege, "permission denied for schema {}",
                    schema.name);
  }
}

void require_column_privileges(const Catalog& catalog, Oid role_oid, const Relation& relation,
                               Privilege privilege, std::span<const ColumnIndex> columns) {
  require_privilege(catalog, role_oid, catalog.get_schema(relation.schema_oid), Privilege::usage);
  if (!has_column_privileges(catalog, role_oid, relation, privilege, columns)) {
    require_privilege(catalog, role_oid, relation, privilege);
  }
}

void require_schema_usage(const Catalog& catalog, Oid role_oid, const std::set<Oid>& schema_oids) {
  for (const Oid oid : schema_oids) {
    require_privilege(catalog, role_oid, catalog.get_schema(oid), Privilege::usage);
  }
}

void require_privilege(const Catalog& catalog, Oid role_oid, const Routine& routine) {
  if (!has_privilege(catalog, role_oid, routine.access, Privilege::execute)) {
    throw_sql_error(SqlState::insufficient_privilege, "permission denied for {} {}",
                    routine.get_kind_name(), routine.name);
  }
}

void require_assumed_role(const StatementContext& context) {
  if (context.assuming_role_oid != 0 &&
      !is_member_of_role(*context.catalog, context.assuming_role_oid, context.assumed_role_oid)) {
    throw SqlError(SqlState::insufficient_privilege,
                   "permission denied: the session user is no longer a member of the current role");
  }
}

void require_ownership(const Catalog& catalog, Oid role_oid, const AccessControl& access,
                       std::string_view object_kind, std::string_view object_name) {
  if (!has_privileges_of_role(catalog, role_oid, access.owner)) {
    throw_sql_error(SqlState::insufficient_privilege, "must be owner of {} {}", object_kind,
                    object_name);
  }
}

}  // namespace quorate::sql

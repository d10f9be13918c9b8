#include <algorithm>

#include <absl/strings/ascii.h>

#include "sql/catalog/privileges.h"
#include "sql/catalog/schema_session.h"
#include "sql/ddl/schema_objects.h"
#include "sql/ddl/statements.h"

namespace quorate::sql {
namespace {

// For ALL ... IN SCHEMA, which must not miss an object that commits first.
void record_listing(const DdlContext& ddl) {
  SchemaSession::from_context(ddl.context).get_merger().record_listing();
}

std::uint16_t parse_privilege(std::string_view keyword, std::uint16_t allowed_privileges,
                              std::string_view kind_name) {
  const PrivilegeName* name = find_privilege(keyword);
  if (name == nullptr) {
    throw_sql_error(SqlState::syntax_error, "unrecognized privilege type \"{}\"", keyword);
  }
  if ((combine_privileges(name->privilege) & allowed_privileges) == 0) {
    throw_sql_error(SqlState::invalid_grant_operation, "invalid privilege type {} for {}",
                    absl::AsciiStrToUpper(std::string(keyword)), kind_name);
  }
  return combine_privileges(name->privilege);
}

// Those without a column list.
std::uint16_t parse_privileges(const PgQuery__GrantStmt& statement,
                               std::uint16_t allowed_privileges, std::string_view kind_name,
                               bool allows_columns = false) {
  std::uint16_t privileges = statement.n_privileges == 0 ? allowed_privileges : 0;
  for (const Node* node : QUORATE_NODES(statement, privileges)) {
    if (node->access_priv->n_cols == 0) {
      privileges |= parse_privilege(node->access_priv->priv_name, allowed_privileges, kind_name);
    } else if (!allows_columns) {
      throw SqlError(SqlState::invalid_grant_operation,
                     "column privileges are only valid for existing tables and views");
    }
  }
  return privileges;
}

// By the column's index.
std::map<ColumnIndex, std::uint16_t> parse_column_privileges(DdlContext& ddl,
                                                             const PgQuery__GrantStmt& statement,
                                                             const Relation& relation) {
  std::map<ColumnIndex, std::uint16_t> privileges;
  for (const Node* node : QUORATE_NODES(statement, privileges)) {
    const PgQuery__AccessPriv& item = *node->access_priv;
    for (const Node* column : QUORATE_NODES(item, cols)) {
      require_cluster_version(ddl, ClusterVersion::v6, "a column privilege");
      const std::uint16_t item_privileges =
          *item.priv_name == '\0'
              ? all_column_privileges
              : parse_privilege(item.priv_name, all_column_privileges, "column");
      const std::string_view name = get_string(*column);
      if ((name == "ctid" || name == "tableoid") && !relation.find_column(name)) {
        throw_unsupported("a privilege on a system column");
      }
      privileges[resolve_column(relation, name)] |= item_privileges;
    }
  }
  return privileges;
}

// As in PostgreSQL, a role that is not the owner but holds a privilege gets only a warning.
// Returns whether the statement must skip the object for that reason.
bool skip_unowned_object(DdlContext& ddl, const PgQuery__GrantStmt& statement,
                         const AccessControl& access, std::string_view name) {
  const auto is_held = [&](const PrivilegeName& entry) {
    return has_privilege(ddl.catalog, ddl.context.role_oid, access, entry.privilege);
  };
  if (has_privileges_of_role(ddl.catalog, ddl.context.role_oid, access.owner) ||
      std::ranges::none_of(privilege_names, is_held)) {
    return false;
  }
  for (const Node* node : QUORATE_NODES(statement, grantees)) {
    std::ignore = ddl.resolve_role(*node->role_spec, true);
  }
  const bool is_grant = statement.is_grant != 0;
  ddl.send_notice(fmt::format("no privileges {} for \"{}\"",
                              is_grant ? "were granted" : "could be revoked", name),
                  is_grant ? SqlState::privilege_not_granted : SqlState::privilege_not_revoked);
  return true;
}

// An owner's privileges are implicit, so they are neither stored nor revocable.
void apply_grants(DdlContext& ddl, const PgQuery__GrantStmt& statement, AccessControl& access,
                  std::uint16_t privileges) {
  for (const Node* node : QUORATE_NODES(statement, grantees)) {
    ddl.check_limits();
    const Oid grantee = ddl.resolve_role(*node->role_spec, true);
    if (grantee == access.owner) {
      if (statement.is_grant == 0 && !is_superuser(ddl.catalog, grantee)) {
        throw_unsupported("revoking privileges from an object's owner");
      }
      continue;
    }
    change_grant(access, grantee, privileges, statement.is_grant != 0);
  }
}

std::vector<const Relation*> resolve_relations(DdlContext& ddl,
                                               const PgQuery__GrantStmt& statement) {
  const bool is_sequence = statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE;
  std::vector<const Relation*> relations;
  for (const Node* object : QUORATE_NODES(statement, objects)) {
    ddl.check_limits();
    if (statement.targtype != PG_QUERY__GRANT_TARGET_TYPE__ACL_TARGET_ALL_IN_SCHEMA) {
      relations.push_back(
          &ddl.catalog.resolve_relation(get_name(*object->range_var), ddl.context.search_path));
      if (is_sequence) {
        require_relation_kind(*relations.back(), RelationKind::sequence);
      }
      continue;
    }
    const Oid schema_oid = ddl.catalog.resolve_schema(get_string(*object)).oid;
    record_listing(ddl);
    for (const Relation* relation : ddl.list_user_relations()) {
      if (relation->schema_oid == schema_oid && relation->sequence.has_value() == is_sequence) {
        relations.push_back(relation);
      }
    }
  }
  return relations;
}

std::vector<Routine> resolve_routines(DdlContext& ddl, const PgQuery__GrantStmt& statement) {
  std::vector<Routine> routines;
  for (const Node* object : QUORATE_NODES(statement, objects)) {
    if (statement.targtype != PG_QUERY__GRANT_TARGET_TYPE__ACL_TARGET_ALL_IN_SCHEMA) {
      routines.push_back(*find_named_routine(ddl, statement.objtype, *object->object_with_args));
      continue;
    }
    const Oid schema_oid = ddl.catalog.resolve_schema(get_string(*object)).oid;
    record_listing(ddl);
    for (const auto& [oid, routine] : ddl.catalog.get_routines()) {
      ddl.check_limits();
      if (routine->schema_oid == schema_oid && has_kind(*routine, statement.objtype)) {
        routines.push_back(*routine);
      }
    }
  }
  return routines;
}

void require_plain_grant(const PgQuery__GrantStmt& statement) {
  if (statement.grant_option != 0 || statement.grantor != nullptr) {
    throw_unsupported("GRANT OPTION or GRANTED BY");
  }
}

GrantTarget get_grant_target(PgQuery__ObjectType type) {
  switch (type) {
    case PG_QUERY__OBJECT_TYPE__OBJECT_TABLE:
      return GrantTarget::table;
    case PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE:
      return GrantTarget::sequence;
    case PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA:
      return GrantTarget::schema;
    case PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION:
      return GrantTarget::routine;
    default:
      throw_unsupported("a privilege on a " + get_object_type_name(type));
  }
}

void change_default_privileges(DdlContext& ddl, const PgQuery__GrantStmt& statement, Oid role_oid,
                               Oid schema_oid) {
  const GrantTarget target = get_grant_target(statement.objtype);
  if (target == GrantTarget::schema && schema_oid != 0) {
    throw SqlError(SqlState::invalid_grant_operation,
                   "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS");
  }
  Role role = ddl.catalog.resolve_role(role_oid);
  if (!is_member_of_role(ddl.catalog, ddl.context.role_oid, role_oid)) {
    throw_sql_error(SqlState::insufficient_privilege, "must be member of role \"{}\"", role.name);
  }
  const Oid scope_oid = schema_oid != 0 ? schema_oid : get_database_key(ddl.context.database_oid);
  std::vector<DefaultPrivileges>& entries = role.default_privileges;
  auto entry = std::ranges::find_if(entries, [&](const DefaultPrivileges& defaults) {
    return defaults.schema_oid == scope_oid && defaults.target == target;
  });
  const AccessControl initial_access{
      role_oid, schema_oid == 0 ? list_initial_grants(target) : std::vector<Grant>()};
  if (entry == entries.end()) {
    entry = entries.insert(entry, {ddl.editor.allocate_oid(), scope_oid, target, initial_access});
  }
  const std::string kind_name = absl::AsciiStrToLower(get_object_type_name(statement.objtype));
  apply_grants(ddl, statement, entry->access,
               parse_privileges(statement, get_all_privileges(target), kind_name));
  if (encode(entry->access) == encode(initial_access)) {
    entries.erase(entry);
  }
  ddl.editor.put_descriptor(std::move(role));
}

}  // namespace

void alter_default_privileges(DdlContext& ddl,
                              const PgQuery__AlterDefaultPrivilegesStmt& statement) {
  require_plain_grant(*statement.action);
  require_distinct_options(QUORATE_NODES(statement, options));
  std::vector<Oid> role_oids = {ddl.context.role_oid};
  std::vector<Oid> schema_oids = {0};
  for (const Node* option : QUORATE_NODES(statement, options)) {
    const bool names_roles = std::string_view(option->def_elem->defname) == "roles";
    std::vector<Oid>& oids = names_roles ? role_oids : schema_oids;
    oids.clear();
    for (const Node* item : get_list_items(*option->def_elem->arg)) {
      oids.push_back(names_roles ? ddl.resolve_role(*item->role_spec)
                                 : ddl.catalog.resolve_schema(get_string(*item)).oid);
    }
  }
  for (const Oid role_oid : role_oids) {
    for (const Oid schema_oid : schema_oids) {
      change_default_privileges(ddl, *statement.action, role_oid, schema_oid);
    }
  }
}

void drop_default_privileges(DdlContext& ddl, Oid schema_oid) {
  for (const auto& [oid, old_role] : ddl.catalog.get_roles()) {
    Role role = *old_role;
    if (std::erase_if(role.default_privileges, [&](const DefaultPrivileges& defaults) {
          return defaults.schema_oid == schema_oid;
        }) > 0) {
      ddl.editor.put_descriptor(std::move(role));
    }
  }
}

void grant_privileges(DdlContext& ddl, const PgQuery__GrantStmt& statement) {
  require_plain_grant(statement);
  if (is_routine_type(statement.objtype)) {
    const std::uint16_t privileges =
        parse_privileges(statement, get_all_privileges(GrantTarget::routine), "function");
    for (Routine& routine : resolve_routines(ddl, statement)) {
      if (skip_unowned_object(ddl, statement, routine.access, routine.name)) {
        continue;
      }
      require_ownership(ddl.catalog, ddl.context.role_oid, routine.access, routine.get_kind_name(),
                        routine.name);
      apply_grants(ddl, statement, routine.access, privileges);
      ddl.editor.put_descriptor(std::move(routine));
    }
    return;
  }
  switch (statement.objtype) {
    case PG_QUERY__OBJECT_TYPE__OBJECT_TABLE:
    case PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE:
      for (const Relation* relation : resolve_relations(ddl, statement)) {
        require_privilege(ddl.catalog, ddl.context.role_oid,
                          ddl.catalog.get_schema(relation->schema_oid), Privilege::usage);
        const std::uint16_t privileges = parse_privileges(statement, get_all_privileges(*relation),
                                                          relation->sequence ? "sequence" : "table",
                                                          /*allows_columns=*/!relation->sequence);
        const auto column_privileges = parse_column_privileges(ddl, statement, *relation);
        if (skip_unowned_object(ddl, statement,
                                column_privileges.empty()
                                    ? relation->access
                                    : merge_column_access(*relation, std::nullopt),
                                relation->name)) {
          continue;
        }
        ddl.require_owner(*relation);
        ddl.editor.edit_relation(relation->oid, [&](Relation& edited) {
          apply_grants(ddl, statement, edited.access, privileges);
          // As in PostgreSQL, revoking from a table revokes from each of its columns.
          if (statement.is_grant == 0) {
            edit_column_access(edited, [&](AccessControl& access) {
              apply_grants(ddl, statement, access, privileges);
            });
          }
          for (const auto& entry : column_privileges) {
            edit_column_access(edited, entry.first, [&](AccessControl& access) {
              apply_grants(ddl, statement, access, entry.second);
            });
          }
        });
      }
      return;
    case PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA:
      for (const Node* object : QUORATE_NODES(statement, objects)) {
        const std::uint16_t privileges =
            parse_privileges(statement, all_schema_privileges, "schema");
        if (const Schema& named = ddl.catalog.resolve_schema(get_string(*object));
            skip_unowned_object(ddl, statement, named.access, named.name)) {
          continue;
        }
        Schema schema = ddl.resolve_owned_schema(get_string(*object));
        apply_grants(ddl, statement, schema.access, privileges);
        ddl.editor.put_descriptor(std::move(schema));
      }
      return;
    case PG_QUERY__OBJECT_TYPE__OBJECT_DATABASE:
      for (const Node* object : QUORATE_NODES(statement, objects)) {
        const std::uint16_t privileges =
            parse_privileges(statement, all_database_privileges, "database");
        // Below version 6, PUBLIC cannot have lost CONNECT.
        if (ddl.context.transaction->get_cluster_version() < ClusterVersion::v6 &&
            statement.is_grant != 0 && privileges == combine_privileges(Privilege::connect) &&
            ddl.catalog.resolve_database(get_string(*object)).oid == default_database_oid) {
          continue;
        }
        Database database = resolve_owned_database(ddl, get_string(*object));
        apply_grants(ddl, statement, database.access, privileges);
        ddl.editor.put_descriptor(std::move(database));
      }
      return;
    default:
      throw_unsupported("a privilege on a " + get_object_type_name(statement.objtype));
  }
}

}  // namespace quorate::sql

#include <algorithm>

#include <absl/strings/ascii.h>

#include "sql/catalog/predefined_roles.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/scram_verifier.h"
#include "sql/ddl/schema_objects.h"
#include "sql/ddl/statements.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

// Only a superuser may create, change, grant or drop a superuser.
void require_role_administration(const DdlContext& ddl, const Role& target,
                                 std::string_view action) {
  if (is_superuser(ddl.catalog, ddl.context.role_oid)) {
    return;
  }
  const Role* current_role = ddl.catalog.find_role(ddl.context.role_oid);
  if (current_role == nullptr || !current_role->can_create_roles) {
    throw_sql_error(SqlState::insufficient_privilege, "permission denied to {} role", action);
  }
  const bool reaches_superuser =
      std::ranges::any_of(ddl.catalog.get_roles(), [&](const auto& entry) {
        return (entry.second->is_superuser || entry.second->can_replicate) &&
               is_granted_role(ddl.catalog, target.oid, entry.first);
      });
  if (target.is_superuser || reaches_superuser) {
    throw_sql_error(SqlState::insufficient_privilege,
                    "must be superuser to {} superusers or replication roles", action);
  }
}

void require_available_role_name(const DdlContext& ddl, std::string_view name) {
  if (name.starts_with("pg_")) {
    throw_sql_error(SqlState::reserved_name, "role name \"{}\" is reserved", name);
  }
  if (ddl.catalog.find_role(name) != nullptr) {
    throw_sql_error(SqlState::duplicate_object, "role \"{}\" already exists", name);
  }
}

void set_membership(DdlContext& ddl, Oid role_oid, Oid member_oid, bool is_granted) {
  ddl.check_limits();
  const Role& role = *ddl.catalog.find_role(role_oid);
  require_role_administration(ddl, role, "grant");
  Role member = *ddl.catalog.find_role(member_oid);
  if (is_predefined_role(role_oid)) {
    require_cluster_version(ddl, ClusterVersion::v6, "a predefined role");
  }
  if (is_granted && is_granted_role(ddl.catalog, role_oid, member_oid)) {
    throw_sql_error(SqlState::invalid_grant_operation, R"(role "{}" is a member of role "{}")",
                    role.name, member.name);
  }
  std::erase(member.parent_role_oids, role_oid);
  if (is_granted) {
    member.parent_role_oids.push_back(role_oid);
  }
  ddl.editor.put_descriptor(std::move(member));
}

// Empty for the empty password and for its verifier.
std::string derive_verifier(const std::string& password) {
  constexpr std::size_t md5_hash_size = 35;
  if (password.size() == md5_hash_size && password.starts_with("md5") &&
      std::all_of(password.begin() + 3, password.end(), absl::ascii_isxdigit)) {
    throw_unsupported("an MD5 password hash");
  }
  if (password.empty() || make_verifier_with_same_salt("", password) == password) {
    return {};
  }
  return is_scram_verifier(password) ? password : make_scram_verifier(password);
}

void set_second_password(DdlContext& ddl, Role role, const PgQuery__AlterRoleSetStmt& statement) {
  require_cluster_version(ddl, ClusterVersion::v6, "a second password");
  const PgQuery__VariableSetStmt& command = *statement.setstmt;
  if (*statement.database != '\0' || command.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_CURRENT) {
    throw_unsupported("a second password with IN DATABASE or FROM CURRENT");
  }
  role.second_scram_verifier.clear();
  if (command.n_args > 0) {
    const PgQuery__AConst& value = *command.args[0]->a_const;
    if (command.n_args > 1 || command.args[0]->node_case != PG_QUERY__NODE__NODE_A_CONST ||
        value.val_case != PG_QUERY__A__CONST__VAL_SVAL || *value.sval->sval == '\0' ||
        std::string_view(value.sval->sval).starts_with(scram_verifier_prefix)) {
      throw SqlError(
          SqlState::invalid_parameter_value,
          "quorate.second_password takes one string that is neither empty nor a verifier");
    }
    role.second_scram_verifier =
        make_verifier_with_same_salt(value.sval->sval, role.scram_verifier).value_or("");
    if (role.second_scram_verifier.empty()) {
      throw_sql_error(SqlState::object_not_in_prerequisite_state,
                      "role \"{}\" has no first password of at most 100000 iterations", role.name);
    }
  }
  ddl.editor.put_descriptor(std::move(role));
}

void apply_attribute(DdlContext& ddl, Role& role, const PgQuery__DefElem& option) {
  const std::string_view name = option.defname;
  if (name == "password") {
    // Logins that are proving the second password continue if it becomes the only one.
    const std::string password = get_option_text(option);
    const std::string second_verifier = std::exchange(role.second_scram_verifier, {});
    role.scram_verifier = make_verifier_with_same_salt(password, second_verifier) == second_verifier
                              ? second_verifier
                              : derive_verifier(password);
  } else if (name == "superuser") {
    role.is_superuser = get_option_boolean(option);
  } else if (name == "canlogin") {
    role.can_login = get_option_boolean(option);
  } else if (name == "createrole") {
    role.can_create_roles = get_option_boolean(option);
  } else if (name == "createdb") {
    role.can_create_databases = get_option_boolean(option);
  } else if (name == "bypassrls") {
    if (role.bypasses_row_security != get_option_boolean(option) &&
        !is_superuser(ddl.catalog, ddl.context.role_oid)) {
      throw SqlError(SqlState::insufficient_privilege,
                     "must be superuser to change bypassrls attribute");
    }
    role.bypasses_row_security = get_option_boolean(option);
  } else if (name == "isreplication") {
    if (role.can_replicate != get_option_boolean(option) &&
        !is_superuser(ddl.catalog, ddl.context.role_oid)) {
      throw SqlError(SqlState::insufficient_privilege,
                     "must be superuser to change replication attribute");
    }
    role.can_replicate = get_option_boolean(option);
    if (role.can_replicate) {
      require_cluster_version(ddl, ClusterVersion::v6, "REPLICATION");
    }
  } else if (name == "inherit") {
    role.inherits_privileges = get_option_boolean(option);
  } else if (name == "validUntil") {
    const std::int64_t timestamp =
        parse_text_value(get_option_text(option), types::timestamptz, *ddl.context.evaluation)
            .get_integer();
    role.password_expiry =
        timestamp > INT64_MAX / 2
            ? std::nullopt
            : std::optional(convert_to_wall_time(std::max<std::int64_t>(timestamp, 0)));
  } else if (name == "connectionlimit") {
    const std::int64_t limit = get_option_integer(option, ddl.context);
    if (limit < -1) {
      throw_sql_error(SqlState::invalid_parameter_value, "invalid connection limit: {}", limit);
    }
    role.connection_limit =
        limit < 0 ? std::nullopt : std::optional(static_cast<std::uint32_t>(limit));
  } else if (name == "sysid") {
    ddl.send_notice("SYSID is obsolete and does not set the role's OID");
  } else if (name == "adminmembers") {
    throw_unsupported("the ADMIN option");
  } else if (name != "addroleto" && name != "rolemembers" && get_option_boolean(option)) {
    throw_unsupported(fmt::format("role attribute \"{}\"", name));
  }
}

void store_role(DdlContext& ddl, Role role, NodeList options, bool adds_members) {
  require_distinct_options(options);
  for (const Node* option : options) {
    apply_attribute(ddl, role, *option->def_elem);
  }
  if (role.is_superuser) {
    require_role_administration(ddl, role, "create");
  }
  if (role.can_create_databases || role.bypasses_row_security) {
    require_cluster_version(ddl, ClusterVersion::v6, "CREATEDB or BYPASSRLS");
  }
  const Oid oid = role.oid;
  ddl.editor.put_descriptor(std::move(role));
  for (const Node* option : options) {
    const std::string_view name = option->def_elem->defname;
    if (name != "addroleto" && name != "rolemembers") {
      continue;
    }
    for (const Node* other : get_list_items(*option->def_elem->arg)) {
      const Oid other_oid = ddl.resolve_role(*other->role_spec);
      if (name == "addroleto") {
        set_membership(ddl, other_oid, oid, true);
      } else {
        set_membership(ddl, oid, other_oid, adds_members);
      }
    }
  }
}

void require_no_dependent_objects(const Catalog& catalog, const Role& role) {
  const auto check_access = [&](const AccessControl& access, std::string_view object_name) {
    if (access.owner == role.oid ||
        std::ranges::count(access.grants, role.oid, &Grant::grantee) != 0) {
      throw SqlError(
          SqlState::dependent_objects_still_exist,
          fmt::format("role \"{}\" cannot be dropped because some objects depend on it", role.name))
          .with_detail(fmt::format(
              "{} {}", access.owner == role.oid ? "owner of" : "privileges for", object_name));
    }
  };
  const auto check_descriptors = [&](const auto& descriptors) {
    for (const auto& [oid, descriptor] : descriptors) {
      check_access(descriptor->access, descriptor->name);
    }
  };
  for (const auto& [oid, owner] : catalog.get_roles()) {
    for (const DefaultPrivileges& defaults : owner->default_privileges) {
      check_access(defaults.access, "default privileges of role " + owner->name);
    }
  }
  for (const auto& [oid, table] : catalog.get_relations()) {
    for (const auto& [column, grants] : table->column_grants) {
      check_access({table->access.owner, grants},
                   fmt::format("column {} of {}", table->columns[column].name, table->name));
    }
    for (const Policy& policy : table->policies) {
      for (const Oid grantee : policy.role_oids) {
        check_access({table->access.owner, {{grantee}}}, "policy " + policy.name);
      }
    }
  }
  check_descriptors(catalog.get_databases());
  for (const auto& [oid, database] : catalog.get_databases()) {
    for (const Publication& publication : database->publications) {
      check_access(publication.access, publication.name);
    }
    for (const Subscription& subscription : database->subscriptions) {
      check_access(subscription.access, subscription.name);
    }
  }
  check_descriptors(catalog.get_schemas());
  check_descriptors(catalog.get_relations());
  check_descriptors(catalog.get_enums());
  check_descriptors(catalog.get_routines());
  check_descriptors(catalog.get_domains());
}

}  // namespace

void create_role(DdlContext& ddl, const PgQuery__CreateRoleStmt& statement) {
  Role role{.oid = ddl.editor.allocate_oid(),
            .name = statement.role,
            .can_login = statement.stmt_type == PG_QUERY__ROLE_STMT_TYPE__ROLESTMT_USER};
  require_role_administration(ddl, role, "create");
  require_available_role_name(ddl, role.name);
  store_role(ddl, std::move(role), QUORATE_NODES(statement, options), true);
}

void alter_role(DdlContext& ddl, const PgQuery__AlterRoleStmt& statement) {
  const Role& role = ddl.catalog.resolve_role(ddl.resolve_role(*statement.role));
  const NodeList options = QUORATE_NODES(statement, options);
  const bool changes_own_password = role.oid == ddl.context.role_oid && options.size() == 1 &&
                                    std::string_view(options[0]->def_elem->defname) == "password";
  if (!changes_own_password) {
    require_role_administration(ddl, role, "alter");
  }
  store_role(ddl, role, options, statement.action > 0);
  if (!is_superuser(ddl.catalog, administrator_role_oid)) {
    throw_sql_error(SqlState::insufficient_privilege, "role \"{}\" must remain a superuser",
                    role.name);
  }
}

void alter_role_setting(DdlContext& ddl, const PgQuery__AlterRoleSetStmt& statement) {
  if (statement.role == nullptr) {
    throw_unsupported("ALTER ROLE ALL");
  }
  Role role = ddl.catalog.resolve_role(ddl.resolve_role(*statement.role));
  if (role.oid != ddl.context.role_oid) {
    require_role_administration(ddl, role, "alter");
  }
  if (absl::AsciiStrToLower(statement.setstmt->name) == "quorate.second_password") {
    set_second_password(ddl, std::move(role), statement);
    return;
  }
  if (*statement.database != '\0') {
    const Database& database = ddl.catalog.resolve_database(statement.database);
    // Below version 6, the role's own settings are those of the only database.
    if (ddl.context.transaction->get_cluster_version() >= ClusterVersion::v6 ||
        database.oid != default_database_oid) {
      require_cluster_version(ddl, ClusterVersion::v6, "changing a database");
      return edit_database_settings(ddl, database, role.oid, *statement.setstmt);
    }
  }
  ddl.get_client().edit_role_settings(role.settings, *statement.setstmt);
  ddl.editor.put_descriptor(std::move(role));
}

void rename_role(DdlContext& ddl, std::string_view old_name, std::string_view new_name) {
  Role role = ddl.catalog.resolve_role(old_name);
  require_role_administration(ddl, role, "rename");
  if (role.oid == ddl.context.role_oid) {
    throw_sql_error(SqlState::feature_not_supported, "current user cannot be renamed");
  }
  require_available_role_name(ddl, new_name);
  role.name = new_name;
  ddl.editor.put_descriptor(std::move(role));
}

void drop_roles(DdlContext& ddl, const PgQuery__DropRoleStmt& statement) {
  require_role_administration(ddl, Role{}, "drop");
  for (const Node* node : QUORATE_NODES(statement, roles)) {
    const Role* role = ddl.catalog.find_role(node->role_spec->rolename);
    if (role == nullptr) {
      ddl.report_unless_skipped(
          statement.missing_ok != 0, SqlState::undefined_object,
          fmt::format("role \"{}\" does not exist", node->role_spec->rolename));
      continue;
    }
    require_role_administration(ddl, *role, "drop");
    if (is_predefined_role(role->oid)) {
      throw_sql_error(SqlState::dependent_objects_still_exist,
                      "cannot drop role {} because it is required by the database system",
                      role->name);
    }
    if (role->oid == ddl.context.role_oid) {
      throw_sql_error(SqlState::object_in_use, "current user cannot be dropped");
    }
    require_no_dependent_objects(ddl.catalog.select_database(0), *role);
    for (const auto& entry : ddl.catalog.get_databases()) {
      if (Database database = *entry.second; database.settings_by_role.erase(role->oid) > 0) {
        ddl.editor.put_descriptor(std::move(database));
      }
    }
    const DescriptorMap<Role> roles = ddl.catalog.get_roles();
    for (const auto& [member_oid, member] : roles) {
      if (std::ranges::count(member->parent_role_oids, role->oid) != 0) {
        set_membership(ddl, role->oid, member_oid, false);
      }
    }
    ddl.editor.remove_descriptor(role->oid);
  }
}

void grant_roles(DdlContext& ddl, const PgQuery__GrantRoleStmt& statement) {
  if (statement.admin_opt != 0) {
    throw_unsupported("the ADMIN option");
  }
  for (const Node* role : QUORATE_NODES(statement, granted_roles)) {
    for (const Node* member : QUORATE_NODES(statement, grantee_roles)) {
      set_membership(ddl, ddl.catalog.resolve_role(role->access_priv->priv_name).oid,
                     ddl.resolve_role(*member->role_spec), statement.is_grant != 0);
    }
  }
}

}  // namespace quorate::sql

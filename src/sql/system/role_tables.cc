// The system tables that describe roles.

#include "sql/catalog/domain.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/routine.h"
#include "sql/system/system_tables.h"

namespace quorate::sql {
namespace {

Value get_password_expiry(const Role& role) {
  return role.password_expiry ? Value::from_integer(convert_to_timestamp(*role.password_expiry))
                              : Value();
}

Value list_settings(const std::map<std::string, std::string>& settings) {
  std::vector<Value> assignments;
  assignments.reserve(settings.size());
  for (const auto& [name, value] : settings) {
    assignments.push_back(Value::from_string(fmt::format("{}={}", name, value)));
  }
  return make_nullable_array(std::move(assignments));
}

void scan_role_settings(SystemScan& scan) {
  for (const auto& [oid, database] : scan.catalog.get_databases()) {
    for (const auto& [role_oid, settings] : database->settings_by_role) {
      scan.emit_row({oid, role_oid, list_settings(settings)});
    }
  }
  for (const auto& [oid, role] : scan.catalog.get_roles()) {
    if (!role->settings.empty()) {
      scan.emit_row({0, oid, list_settings(role->settings)});
    }
  }
}

void scan_default_privileges(SystemScan& scan) {
  for (const auto& [oid, role] : scan.catalog.get_roles()) {
    for (const DefaultPrivileges& defaults : role->default_privileges) {
      const Schema* schema = scan.catalog.find_schema(defaults.schema_oid);
      if (schema == nullptr && defaults.schema_oid != get_database_key(scan.context.database_oid)) {
        continue;
      }
      const std::uint16_t privileges = get_all_privileges(defaults.target);
      // An entry without grants revokes the initial one on functions.
      const Value list =
          defaults.access.grants.empty()
              ? Value::from_array(
                    {Value::from_string(format_access_item(scan.catalog, oid, oid, privileges))})
              : make_access_list(scan.catalog, defaults.access, privileges);
      // The entry of a schema only adds to the global one, so it omits the owner.
      const auto items = list.get_elements().subspan(schema != nullptr ? 1 : 0);
      scan.emit_row({defaults.oid, oid, schema != nullptr ? schema->oid : 0,
                     static_cast<char>(defaults.target),
                     Value::from_array({items.begin(), items.end()})});
    }
  }
}

// pg_read_all_data may read pg_authid, but not this.
Value get_visible_verifier(const SystemScan& scan, const Role& role) {
  return is_superuser(scan.catalog, scan.context.role_oid) ? make_nullable_text(role.scram_verifier)
                                                           : Value();
}

template <bool shows_verifiers>
void scan_roles(SystemScan& scan) {
  for (const auto& [oid, role] : scan.catalog.get_roles()) {
    if (shows_verifiers) {
      scan.set_column("rolpassword", get_visible_verifier(scan, *role));
    }
    scan.set_column("rolreplication", role->can_replicate);
    scan.set_column("rolconfig", list_settings(role->settings));
    scan.emit_row({role->name, role->is_superuser, role->inherits_privileges,
                   role->can_create_roles, role->can_create_databases, role->can_login,
                   role->connection_limit ? std::int64_t{*role->connection_limit} : -1,
                   get_password_expiry(*role), role->bypasses_row_security, oid});
  }
}

template <bool shows_verifiers>
void scan_users(SystemScan& scan) {
  for (const auto& [oid, role] : scan.catalog.get_roles()) {
    if (shows_verifiers) {
      scan.set_column("passwd", get_visible_verifier(scan, *role));
    }
    if (role->can_login) {
      scan.set_column("userepl", role->can_replicate);
      scan.emit_row({role->name, oid, role->can_create_databases, role->is_superuser,
                     role->bypasses_row_security, get_password_expiry(*role),
                     list_settings(role->settings)});
    }
  }
}

void scan_memberships(SystemScan& scan) {
  for (const auto& [oid, role] : scan.catalog.get_roles()) {
    for (const Oid parent_oid : role->parent_role_oids) {
      scan.emit_row({parent_oid, oid});
    }
  }
}

void scan_groups(SystemScan& scan) {
  std::map<Oid, std::vector<Value>> members;
  for (const auto& [oid, role] : scan.catalog.get_roles()) {
    for (const Oid parent_oid : role->parent_role_oids) {
      members[parent_oid].push_back(Value::from_integer(oid));
    }
  }
  for (const auto& [oid, role] : scan.catalog.get_roles()) {
    if (!role->can_login) {
      scan.emit_row({role->name, oid, Value::from_array(std::move(members[oid]))});
    }
  }
}

// As in PostgreSQL, nothing is listed as depending on the first role.
void emit_role_dependencies(SystemScan& scan, Oid class_oid, Oid oid, const AccessControl& access) {
  if (access.owner != administrator_role_oid) {
    scan.emit_row({class_oid == pg_database_oid ? 0 : scan.context.database_oid, class_oid, oid,
                   pg_authid_oid, access.owner, 'o'});
  }
  for (const Grant& grant : access.grants) {
    if (grant.grantee >= first_user_oid && grant.grantee != access.owner) {
      scan.emit_row({class_oid == pg_database_oid ? 0 : scan.context.database_oid, class_oid, oid,
                     pg_authid_oid, grant.grantee, 'a'});
    }
  }
}

void scan_role_dependencies(SystemScan& scan) {
  const auto scan_objects = [&](const auto& descriptors, Oid class_oid) {
    for (const auto& [oid, descriptor] : descriptors) {
      emit_role_dependencies(scan, class_oid, oid, descriptor->access);
    }
  };
  scan_objects(scan.catalog.get_databases(), pg_database_oid);
  scan_objects(scan.catalog.get_schemas(), pg_namespace_oid);
  scan_objects(scan.catalog.get_relations(), pg_class_oid);
  for (const auto& [oid, relation] : scan.catalog.get_relations()) {
    for (const auto& [column, grants] : relation->column_grants) {
      scan.set_column("objsubid", column + 1);
      emit_role_dependencies(scan, pg_class_oid, oid, {.grants = grants});
    }
  }
  scan.set_column("objsubid", 0);
  scan_objects(scan.catalog.get_enums(), pg_type_oid);
  scan_objects(scan.catalog.get_domains(), pg_type_oid);
  scan_objects(scan.catalog.get_routines(), pg_proc_oid);
  constexpr Oid pg_default_acl_oid = 826;
  for (const auto& [oid, role] : scan.catalog.get_roles()) {
    for (const DefaultPrivileges& defaults : role->default_privileges) {
      emit_role_dependencies(scan, pg_default_acl_oid, defaults.oid,
                             {.owner = oid, .grants = defaults.access.grants});
    }
  }
}

void scan_enabled_roles(SystemScan& scan) {
  for (const auto& [oid, role] : scan.catalog.get_roles()) {
    if (has_privileges_of_role(scan.catalog, scan.context.role_oid, oid)) {
      scan.emit_row({role->name});
    }
  }
}

void scan_applicable_roles(SystemScan& scan) {
  for (const auto& [oid, role] : scan.catalog.get_roles()) {
    for (const Oid parent_oid : role->parent_role_oids) {
      if (has_privileges_of_role(scan.catalog, scan.context.role_oid, oid)) {
        scan.emit_row({role->name, scan.get_role_name(parent_oid)});
      }
    }
  }
}

}  // namespace

// No query returns a password verifier, so those of pg_authid and pg_shadow are NULL.
std::vector<SystemRowSource> list_role_sources() {
  return {
      {"pg_roles",
       "rolname, rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, "
       "rolconnlimit, rolpassword=********, rolvaliduntil, rolbypassrls, "
       "oid",
       scan_roles<false>},
      {"pg_user",
       "usename, usesysid, usecreatedb, usesuper, usebypassrls, passwd=********, "
       "valuntil, useconfig",
       scan_users<false>},
      {"pg_db_role_setting", "setdatabase, setrole, setconfig", scan_role_settings},
      {"pg_default_acl", "oid, defaclrole, defaclnamespace, defaclobjtype, defaclacl",
       scan_default_privileges},
      {"pg_auth_members", "roleid, member, grantor=10, admin_option=f", scan_memberships},
      {"pg_authid",
       "rolname, rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, "
       "rolconnlimit, rolvaliduntil, rolbypassrls, oid",
       scan_roles<true>},
      {"pg_shadow", "usename, usesysid, usecreatedb, usesuper, usebypassrls, valuntil, useconfig",
       scan_users<true>},
      {"pg_group", "groname, grosysid, grolist", scan_groups},
      {"pg_shdepend", "dbid, classid, objid, objsubid=0, refclassid, refobjid, deptype",
       scan_role_dependencies},
      {"information_schema.enabled_roles", "role_name", scan_enabled_roles},
      {"information_schema.applicable_roles", "grantee, role_name, is_grantable=NO",
       scan_applicable_roles},
  };
}

}  // namespace quorate::sql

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

Value list_role_settings(const Role& role) {
  std::vector<Value> assignments;
  assignments.reserve(role.settings.size());
  for (const auto& [name, value] : role.settings) {
    assignments.push_back(Value::from_string(fmt::format("{}={}", name, value)));
  }
  return make_nullable_array(std::move(assignments));
}

void scan_role_settings(SystemScan& scan) {
  for (const auto& [oid, role] : scan.catalog.get_roles()) {
    if (!role->settings.empty()) {
      scan.emit_row({oid, list_role_settings(*role)});
    }
  }
}

void scan_default_privileges(SystemScan& scan) {
  for (const auto& [oid, role] : scan.catalog.get_roles()) {
    for (const DefaultPrivileges& defaults : role->default_privileges) {
      const std::uint16_t privileges = get_all_privileges(defaults.target);
      // An entry without grants revokes the initial one on functions.
      const Value list =
          defaults.access.grants.empty()
              ? Value::from_array(
                    {Value::from_string(format_access_item(scan.catalog, oid, oid, privileges))})
              : make_access_list(scan.catalog, defaults.access, privileges);
      // The entry of a schema only adds to the global one, so it omits the owner.
      const auto items = list.get_elements().subspan(defaults.schema_oid != 0 ? 1 : 0);
      scan.emit_row({defaults.oid, oid, defaults.schema_oid, static_cast<char>(defaults.target),
                     Value::from_array({items.begin(), items.end()})});
    }
  }
}

void scan_roles(SystemScan& scan) {
  for (const auto& [oid, role] : scan.catalog.get_roles()) {
    scan.set_column("rolconfig", list_role_settings(*role));
    scan.emit_row({role->name, role->is_superuser, role->inherits_privileges,
                   role->can_create_roles, role->can_login,
                   role->connection_limit ? std::int64_t{*role->connection_limit} : -1,
                   get_password_expiry(*role), oid});
  }
}

void scan_users(SystemScan& scan) {
  for (const auto& [oid, role] : scan.catalog.get_roles()) {
    if (role->can_login) {
      scan.emit_row({role->name, oid, role->is_superuser, get_password_expiry(*role),
                     list_role_settings(*role)});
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
    scan.emit_row({database_oid, class_oid, oid, pg_authid_oid, access.owner, 'o'});
  }
  for (const Grant& grant : access.grants) {
    if (grant.grantee >= first_user_oid && grant.grantee != access.owner) {
      scan.emit_row({database_oid, class_oid, oid, pg_authid_oid, grant.grantee, 'a'});
    }
  }
}

void scan_role_dependencies(SystemScan& scan) {
  const auto scan_objects = [&](const auto& descriptors, Oid class_oid) {
    for (const auto& [oid, descriptor] : descriptors) {
      emit_role_dependencies(scan, class_oid, oid, descriptor->access);
    }
  };
  scan_objects(scan.catalog.get_schemas(), pg_namespace_oid);
  scan_objects(scan.catalog.get_relations(), pg_class_oid);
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
       "rolname, rolsuper, rolinherit, rolcreaterole, rolcreatedb=f, rolcanlogin, "
       "rolreplication=f, rolconnlimit, rolpassword=********, rolvaliduntil, rolbypassrls=f, "
       "oid",
       scan_roles},
      {"pg_user",
       "usename, usesysid, usecreatedb=f, usesuper, userepl=f, usebypassrls=f, passwd=********, "
       "valuntil, useconfig",
       scan_users},
      {"pg_db_role_setting", "setdatabase=0, setrole, setconfig", scan_role_settings},
      {"pg_default_acl", "oid, defaclrole, defaclnamespace, defaclobjtype, defaclacl",
       scan_default_privileges},
      {"pg_auth_members", "roleid, member, grantor=10, admin_option=f", scan_memberships},
      {"pg_authid",
       "rolname, rolsuper, rolinherit, rolcreaterole, rolcreatedb=f, rolcanlogin, "
       "rolreplication=f, rolconnlimit, rolvaliduntil, rolbypassrls=f, oid",
       scan_roles},
      {"pg_shadow",
       "usename, usesysid, usecreatedb=f, usesuper, userepl=f, usebypassrls=f, valuntil, useconfig",
       scan_users},
      {"pg_group", "groname, grosysid, grolist", scan_groups},
      {"pg_shdepend", "dbid, classid, objid, objsubid=0, refclassid, refobjid, deptype",
       scan_role_dependencies},
      {"information_schema.enabled_roles", "role_name", scan_enabled_roles},
      {"information_schema.applicable_roles", "grantee, role_name, is_grantable=NO",
       scan_applicable_roles},
  };
}

}  // namespace quorate::sql

// The tables of pg_catalog that describe everything but relations.

#include "sql/catalog/extensions.h"
#include "sql/catalog/privileges.h"
#include "sql/system/system_tables.h"
#include "sql/types/catalog_types.h"

namespace quorate::sql {
namespace {

void scan_time_zones(SystemScan& scan) {
  const std::int64_t timestamp = convert_to_timestamp(scan.context.evaluation->transaction_time);
  for (const TimeZone& zone : TimeZone::list_named_zones()) {
    const Duration offset = std::chrono::seconds(zone.get_offset_at_utc(timestamp));
    scan.emit_row({zone.get_name(), zone.get_abbreviation(timestamp),
                   Value::from_interval({.microseconds = offset.count()}),
                   zone.is_daylight_saving_time(timestamp)});
  }
}

void scan_schemas(SystemScan& scan) {
  for (const auto& [oid, schema] : scan.catalog.get_schemas()) {
    // pg_dump would emit the grants of a system schema.
    const bool is_system = oid < first_user_oid && oid != public_schema_oid;
    scan.emit_row({oid, schema->name, schema->access.owner,
                   is_system
                       ? Value()
                       : make_access_list(scan.catalog, schema->access, all_schema_privileges)});
  }
}

void emit_type(SystemScan& scan, Type type, const std::string& name, Oid schema_oid,
               Oid owner_oid) {
  const TypeDescriptor& descriptor = get_descriptor(type);
  const bool is_array = is_array_type(type);
  const char kind = descriptor.category == TypeCategory::pseudo ? 'p'
                    : is_enum_type(type)                        ? 'e'
                                                                : 'b';
  scan.emit_row({type.oid, name, schema_oid, owner_oid, descriptor.length,
                 descriptor.length > 0 && descriptor.length <= 8, kind,
                 static_cast<char>(descriptor.category), descriptor.is_preferred,
                 is_array ? get_element_type(type).oid : 0,
                 descriptor.array_oid != 0 ? get_array_type(type).oid : 0,
                 is_array ? array_input_function_oid : 0, get_type_alignment(type),
                 get_type_storage(type), get_type_collation(type)});
}

void scan_types(SystemScan& scan) {
  for (const TypeDescriptor& descriptor : get_builtin_types()) {
    emit_type(scan, {descriptor.oid}, descriptor.name, pg_catalog_schema_oid,
              administrator_role_oid);
  }
  for (const auto& [oid, enumeration] : scan.catalog.get_enums()) {
    const Type type = enumeration->get_type();
    emit_type(scan, type, enumeration->name, enumeration->schema_oid, enumeration->access.owner);
    emit_type(scan, get_array_type(type), "_" + enumeration->name, enumeration->schema_oid,
              enumeration->access.owner);
  }
}

void scan_enum_labels(SystemScan& scan) {
  Oid label_oid = first_user_oid;
  for (const auto& [oid, enumeration] : scan.catalog.get_enums()) {
    double position = 0;
    for (const EnumLabel& label : enumeration->labels) {
      scan.emit_row({label_oid++, oid, Value::from_double(++position), label.name});
    }
  }
}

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
      const Value list =
          make_access_list(scan.catalog, defaults.access, get_all_privileges(defaults.target));
      // The entry of a schema only adds to the global one, so it omits the owner.
      const auto items = list.get_elements().subspan(defaults.schema_oid != 0 ? 1 : 0);
      scan.emit_row({defaults.oid, oid, defaults.schema_oid, static_cast<char>(defaults.target),
                     Value::from_array({items.begin(), items.end()})});
    }
  }
}

void scan_roles(SystemScan& scan) {
  for (const auto& [oid, role] : scan.catalog.get_roles()) {
    scan.emit_row({role->name, role->is_superuser, role->inherits_privileges,
                   role->can_create_roles, role->can_login,
                   role->connection_limit ? std::int64_t{*role->connection_limit} : -1,
                   get_password_expiry(*role), list_role_settings(*role), oid});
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

// uuid-ossp is listed, with an OID that pg_dump exports, while a definition needs it. The dump
// then restores into PostgreSQL.
void scan_extensions(SystemScan& scan) {
  constexpr Oid uuid_extension_oid = INT32_MAX;
  const auto needs_extension = [](const StoredDefinition& definition) {
    // Both text and trees contain the names of their functions.
    return definition.bytes.find("uuid_generate_v") != std::string::npos;
  };
  scan.emit_row({quorate_schema_oid, "quorate", "1"});
  for (const auto& [oid, relation] : scan.catalog.get_relations()) {
    if (needs_extension(relation->view_query) ||
        std::ranges::any_of(relation->columns, needs_extension, &Column::default_expression)) {
      scan.emit_row({uuid_extension_oid, uuid_extension.name, uuid_extension.version});
      return;
    }
  }
}

// ActiveRecord compares without case only if pg_proc and pg_cast show that lower() accepts the
// column's type. They list nothing else.
void scan_functions(SystemScan& scan) {
  constexpr Oid lower_function_oid = 870;
  scan.emit_row({lower_function_oid, "lower", types::text.oid,
                 Value::from_array({Value::from_integer(types::text.oid)}, 0)});
}

void scan_casts(SystemScan& scan) {
  constexpr Oid first_cast_oid = 10000;
  for (const TypeDescriptor& source : get_builtin_types()) {
    if (source.category == TypeCategory::string && source.oid != types::text.oid) {
      scan.emit_row({first_cast_oid + source.oid, source.oid, types::text.oid});
    }
  }
}

void scan_comments(SystemScan& scan) {
  visit_comments(scan.catalog,
                 [&](Oid oid, Oid class_oid, int column_number, const std::string& comment) {
                   scan.emit_row({oid, class_oid, column_number, comment});
                 });
}

}  // namespace

std::vector<SystemTable> list_object_tables() {
  return {
      {pg_namespace_oid, "pg_namespace", "oid oid, nspname name, nspowner oid, nspacl _aclitem",
       scan_schemas},
      {pg_type_oid, "pg_type",
       "oid oid, typname name, typnamespace oid, typowner oid, typlen int2, typbyval bool, "
       "typtype char, typcategory char, typispreferred bool, typisdefined bool=t, typdelim char=,, "
       "typrelid oid=0, typelem oid, typarray oid, typinput regproc, typoutput regproc=0, "
       "typreceive regproc=0, typsend regproc=0, typalign char, typstorage char, "
       "typnotnull bool=f, typbasetype oid=0, typtypmod int4=-1, typndims int4=0, "
       "typcollation oid, typdefaultbin pg_node_tree=, typdefault text=, typacl _aclitem=",
       scan_types},
      {3501, "pg_enum", "oid oid, enumtypid oid, enumsortorder float4, enumlabel name",
       scan_enum_labels},
      {0, "pg_roles",
       "rolname name, rolsuper bool, rolinherit bool, rolcreaterole bool, rolcreatedb bool=f, "
       "rolcanlogin bool, rolreplication bool=f, rolconnlimit int4, rolpassword text=********, "
       "rolvaliduntil timestamptz, rolbypassrls bool=f, rolconfig _text, oid oid",
       scan_roles},
      {0, "pg_user",
       "usename name, usesysid oid, usecreatedb bool=f, usesuper bool, userepl bool=f, "
       "usebypassrls bool=f, passwd text=********, valuntil timestamptz, useconfig _text",
       scan_users},
      {2964, "pg_db_role_setting", "setdatabase oid=0, setrole oid, setconfig _text",
       scan_role_settings},
      {826, "pg_default_acl",
       "oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype char, defaclacl _aclitem",
       scan_default_privileges},
      {1261, "pg_auth_members", "roleid oid, member oid, grantor oid=10, admin_option bool=f",
       scan_memberships},
      {2609, "pg_description", "objoid oid, classoid oid, objsubid int4, description text",
       scan_comments},
      {1262, "pg_database",
       "oid oid, datname name, datdba oid, encoding int4=6, datlocprovider char=c, "
       "datistemplate bool=f, datallowconn bool=t, datconnlimit int4=-1, datfrozenxid xid=0, "
       "datminmxid xid=0, dattablespace oid=1663, datcollate text=C, datctype text=C, "
       "daticulocale text=, datcollversion text=, datacl _aclitem=",
       [](SystemScan& scan) {
         scan.emit_row({database_oid, database_name, administrator_role_oid});
       }},
      {1213, "pg_tablespace",
       "oid oid=1663, spcname name=pg_default, spcowner oid=10, spcacl _aclitem=, spcoptions "
       "_text=",
       [](SystemScan& scan) { scan.emit_row({}); }},
      {2601, "pg_am", "oid oid, amname name, amhandler regproc=0, amtype char",
       [](SystemScan& scan) {
         scan.emit_row({2, "heap", 't'});
         scan.emit_row({403, "btree", 'i'});
       }},
      {3456, "pg_collation",
       "oid oid, collname name, collnamespace oid=11, collowner oid=10, collprovider char=c, "
       "collisdeterministic bool=t, collencoding int4=-1, collcollate text=C, collctype text=C, "
       "colliculocale text=, collversion text=",
       [](SystemScan& scan) {
         scan.emit_row({100, "default"});
         scan.emit_row({950, "C"});
         scan.emit_row({951, "POSIX"});
       }},
      {0, "pg_timezone_names", "name text, abbrev text, utc_offset interval, is_dst bool",
       scan_time_zones},
      {0, "pg_timezone_abbrevs", "abbrev text, utc_offset interval, is_dst bool",
       [](SystemScan&) { throw_unsupported("pg_timezone_abbrevs"); }},
      {pg_extension_oid, "pg_extension",
       "oid oid, extname name, extowner oid=10, extnamespace oid=11, "
       "extrelocatable bool=f, extversion text, extconfig _oid=, extcondition _text=",
       scan_extensions},
      {0, "pg_available_extensions",
       "name name, default_version text, installed_version text, comment text",
       [](SystemScan& scan) {
         for (const Extension& extension : builtin_extensions) {
           scan.emit_row({extension.name, extension.version, extension.version, extension.comment});
         }
       }},
  };
}

// These describe features that do not exist here. Clients query them regardless.
std::vector<SystemTable> list_empty_tables() {
  return {
      {2602, "pg_amop", "oid oid, amopfamily oid"},
      {2603, "pg_amproc", "oid oid, amprocfamily oid"},
      {2605, "pg_cast",
       "oid oid, castsource oid, casttarget oid, castfunc oid=0, castcontext char=i, castmethod "
       "char=i",
       scan_casts},
      {2607, "pg_conversion", "oid oid, conname name, connamespace oid, conowner oid"},
      {3466, "pg_event_trigger",
       "oid oid, evtname name, evtevent name, evtowner oid, evtfoid oid, evtenabled char, "
       "evttags _text"},
      {2328, "pg_foreign_data_wrapper",
       "oid oid, fdwname name, fdwowner oid, fdwhandler oid, fdwvalidator oid, fdwacl _aclitem, "
       "fdwoptions _text"},
      {1417, "pg_foreign_server",
       "oid oid, srvname name, srvowner oid, srvfdw oid, srvtype text, srvversion text, "
       "srvacl _aclitem, srvoptions _text"},
      {3118, "pg_foreign_table", "ftrelid oid, ftserver oid, ftoptions _text"},
      {2611, "pg_inherits", "inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool"},
      {3394, "pg_init_privs",
       "objoid oid, classoid oid, objsubid int4, privtype char, initprivs _aclitem"},
      {2612, "pg_language",
       "oid oid, lanname name, lanowner oid, lanispl bool, lanpltrusted bool, lanplcallfoid oid, "
       "laninline oid, lanvalidator oid, lanacl _aclitem"},
      {2995, "pg_largeobject_metadata", "oid oid, lomowner oid, lomacl _aclitem"},
      {0, "pg_matviews",
       "schemaname name, matviewname name, matviewowner name, tablespace name, hasindexes bool, "
       "ispopulated bool, definition text"},
      {2616, "pg_opclass",
       "oid oid, opcmethod oid, opcname name, opcnamespace oid, opcowner oid, opcfamily oid, "
       "opcintype oid, opcdefault bool, opckeytype oid"},
      {2617, "pg_operator",
       "oid oid, oprname name, oprnamespace oid, oprowner oid, oprkind char, oprleft oid, "
       "oprright oid, oprresult oid, oprcode regproc"},
      {2753, "pg_opfamily", "oid oid, opfmethod oid, opfname name, opfnamespace oid, opfowner oid"},
      {3350, "pg_partitioned_table",
       "partrelid oid, partstrat char, partnatts int2, partattrs int2vector, partclass oidvector"},
      {3256, "pg_policy",
       "oid oid, polname name, polrelid oid, polcmd char, polpermissive bool, polroles _oid, "
       "polqual pg_node_tree, polwithcheck pg_node_tree"},
      {1255, "pg_proc",
       "oid oid, proname name, pronamespace oid=11, proowner oid=10, prolang oid=12, prokind "
       "char=f, "
       "prosecdef bool=f, proisstrict bool=t, proretset bool=f, provolatile char=i, proparallel "
       "char=s, "
       "pronargs int2=1, prorettype oid, proargtypes oidvector, proallargtypes _oid=, "
       "proargmodes _char=, proargnames _text=, prosrc text=lower, proacl _aclitem=",
       scan_functions},
      {6104, "pg_publication",
       "oid oid, pubname name, pubowner oid, puballtables bool, pubinsert bool, pubupdate bool, "
       "pubdelete bool, pubtruncate bool, pubviaroot bool"},
      {6237, "pg_publication_namespace", "oid oid, pnpubid oid, pnnspid oid"},
      {6106, "pg_publication_rel",
       "oid oid, prpubid oid, prrelid oid, prqual pg_node_tree, prattrs int2vector"},
      {3541, "pg_range", "rngtypid oid, rngsubtype oid, rngmultitypid oid, rngcollation oid"},
      {0, "pg_seclabels", "objoid oid, classoid oid, objsubid int4, provider text, label text"},
      {2396, "pg_shdescription", "objoid oid, classoid oid, description text"},
      {3592, "pg_shseclabel", "objoid oid, classoid oid, provider text, label text"},
      {3381, "pg_statistic_ext",
       "oid oid, stxrelid oid, stxname name, stxnamespace oid, stxowner oid, stxstattarget int4, "
       "stxkeys int2vector, stxkind _char"},
      {6100, "pg_subscription",
       "oid oid, subdbid oid, subname name, subowner oid, subenabled bool, subbinary bool, "
       "substream bool, subtwophasestate char, subdisableonerr bool, subconninfo text, "
       "subslotname name, subsynccommit text, subpublications _text"},
      {3576, "pg_transform",
       "oid oid, trftype oid, trflang oid, trffromsql regproc, trftosql regproc"},
      {2620, "pg_trigger",
       "oid oid, tgrelid oid, tgparentid oid, tgname name, tgfoid oid, tgtype int2, "
       "tgenabled char, tgisinternal bool, tgconstrrelid oid, tgconstraint oid"},
      {3602, "pg_ts_config",
       "oid oid, cfgname name, cfgnamespace oid, cfgowner oid, cfgparser oid"},
      {3600, "pg_ts_dict",
       "oid oid, dictname name, dictnamespace oid, dictowner oid, dicttemplate oid, "
       "dictinitoption text"},
      {3601, "pg_ts_parser",
       "oid oid, prsname name, prsnamespace oid, prsstart regproc, prstoken regproc, "
       "prsend regproc, prsheadline regproc, prslextype regproc"},
      {3764, "pg_ts_template",
       "oid oid, tmplname name, tmplnamespace oid, tmplinit regproc, tmpllexize regproc"},
  };
}

}  // namespace quorate::sql

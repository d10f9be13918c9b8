#include "sql/catalog/version_3_system_tables.h"

#include <algorithm>

namespace quorate::sql {
namespace {

struct Version3Table {
  Oid oid;
  std::string_view name;
  // Each between spaces. Empty if the table has gained none.
  std::string_view column_names;
};

constexpr Version3Table version_3_tables[] = {
    {826, "pg_default_acl"},
    {1213, "pg_tablespace"},
    {1247, "pg_type",
     " oid typname typnamespace typowner typlen typbyval typtype typcategory typispreferred "
     "typisdefined typdelim typrelid typelem typarray typinput typoutput typreceive typsend "
     "typalign typstorage typnotnull typbasetype typtypmod typndims typcollation typdefaultbin "
     "typdefault typacl "},
    {1249, "pg_attribute"},
    {1255, "pg_proc",
     " oid proname pronamespace proowner prolang prokind prosecdef proisstrict proretset "
     "provolatile proparallel pronargs prorettype proargtypes proallargtypes proargmodes "
     "proargnames prosrc proacl "},
    {1259, "pg_class"},
    {1261, "pg_auth_members"},
    {1262, "pg_database"},
    {1417, "pg_foreign_server"},
    {2224, "pg_sequence"},
    {2328, "pg_foreign_data_wrapper"},
    {2396, "pg_shdescription"},
    {2601, "pg_am"},
    {2602, "pg_amop", " oid amopfamily "},
    {2603, "pg_amproc", " oid amprocfamily "},
    {2604, "pg_attrdef"},
    {2605, "pg_cast"},
    {2606, "pg_constraint"},
    {2607, "pg_conversion", " oid conname connamespace conowner "},
    {2608, "pg_depend"},
    {2609, "pg_description"},
    {2610, "pg_index"},
    {2611, "pg_inherits"},
    {2612, "pg_language"},
    {2615, "pg_namespace"},
    {2616, "pg_opclass"},
    {2617, "pg_operator",
     " oid oprname oprnamespace oprowner oprkind oprleft oprright oprresult oprcode "},
    {2618, "pg_rewrite", " oid rulename ev_class ev_type ev_enabled is_instead "},
    {2620, "pg_trigger",
     " oid tgrelid tgparentid tgname tgfoid tgtype tgenabled tgisinternal tgconstrrelid "
     "tgconstraint "},
    {2753, "pg_opfamily"},
    {2964, "pg_db_role_setting"},
    {2995, "pg_largeobject_metadata"},
    {3079, "pg_extension"},
    {3118, "pg_foreign_table"},
    {3256, "pg_policy"},
    {3350, "pg_partitioned_table", " partrelid partstrat partnatts partattrs partclass "},
    {3381, "pg_statistic_ext",
     " oid stxrelid stxname stxnamespace stxowner stxstattarget stxkeys stxkind "},
    {3394, "pg_init_privs"},
    {3456, "pg_collation"},
    {3466, "pg_event_trigger"},
    {3501, "pg_enum"},
    {3541, "pg_range", " rngtypid rngsubtype rngmultitypid rngcollation "},
    {3576, "pg_transform"},
    {3592, "pg_shseclabel"},
    {3600, "pg_ts_dict"},
    {3601, "pg_ts_parser"},
    {3602, "pg_ts_config"},
    {3764, "pg_ts_template"},
    {6100, "pg_subscription",
     " oid subdbid subname subowner subenabled subbinary substream subtwophasestate "
     "subdisableonerr subconninfo subslotname subsynccommit subpublications "},
    {6104, "pg_publication"},
    {6106, "pg_publication_rel"},
    {6237, "pg_publication_namespace"},
    {12000, "pg_settings", " name setting unit short_desc context vartype boot_val reset_val "},
    {12001, "pg_prepared_statements", " name statement prepare_time parameter_types from_sql "},
    {12002, "pg_cursors", " name statement is_holdable is_binary is_scrollable "},
    {12003, "conflicting_keys"},
    {12004, "pg_locks"},
    {12005, "pg_stat_activity",
     " datid datname pid usesysid usename application_name client_addr client_port backend_start "
     "xact_start query_start state_change wait_event_type wait_event state query backend_type "},
    {12006, "sessions"},
    {12007, "pg_stat_statements"},
    {12008, "nodes"},
    {12009, "pg_tables"},
    {12010, "pg_views"},
    {12011, "pg_indexes"},
    {12012, "pg_sequences"},
    {12013, "pg_roles"},
    {12014, "pg_user"},
    {12015, "pg_timezone_names"},
    {12016, "pg_timezone_abbrevs"},
    {12017, "pg_available_extensions"},
    {12018, "pg_matviews"},
    {12019, "pg_seclabels", " objoid classoid objsubid provider label "},
    {12020, "schemata", " catalog_name schema_name schema_owner "},
    {12021, "tables",
     " table_catalog table_schema table_name table_type is_insertable_into is_typed "
     "commit_action "},
    {12022, "columns",
     " table_catalog table_schema table_name column_name ordinal_position column_default "
     "is_nullable data_type character_maximum_length numeric_precision numeric_precision_radix "
     "numeric_scale datetime_precision character_set_name collation_name domain_schema domain_name "
     "udt_catalog udt_schema udt_name is_identity identity_generation is_generated "
     "generation_expression is_updatable "},
    {12023, "views",
     " table_catalog table_schema table_name view_definition check_option is_updatable "
     "is_insertable_into "},
    {12024, "sequences"},
    {12025, "table_privileges",
     " grantor grantee table_catalog table_schema table_name privilege_type is_grantable "},
    {12026, "role_table_grants",
     " grantor grantee table_catalog table_schema table_name privilege_type is_grantable "},
    {12027, "table_constraints",
     " constraint_catalog constraint_schema constraint_name table_catalog table_schema table_name "
     "constraint_type is_deferrable initially_deferred enforced "},
    {12028, "key_column_usage"},
    {12029, "constraint_column_usage"},
    {12030, "referential_constraints"},
    {12031, "check_constraints"},
    {12032, "routines", " specific_name routine_catalog routine_schema routine_name routine_type "},
    {12033, "triggers",
     " trigger_catalog trigger_schema trigger_name event_manipulation event_object_schema "
     "event_object_table "},
    {12034, "pg_statio_all_tables", " relid schemaname relname "},
};

const Version3Table* find_table(std::string_view name) {
  const Version3Table* table = std::ranges::find(version_3_tables, name, &Version3Table::name);
  return table != std::end(version_3_tables) ? table : nullptr;
}

}  // namespace

Oid find_version_3_table_oid(std::string_view table_name) {
  const Version3Table* table = find_table(table_name);
  return table != nullptr ? table->oid : 0;
}

bool is_version_3_column(const Relation& system_table, std::size_t column_index) {
  const Version3Table* table = find_table(system_table.name);
  const std::string& name = system_table.columns[column_index].name;
  const bool is_retyped = column_index + 1 < system_table.columns.size() &&
                          system_table.columns[column_index + 1].name == name;
  return table != nullptr && !is_retyped &&
         (table->column_names.empty() ||
          table->column_names.find(" " + name + " ") != std::string_view::npos);
}

}  // namespace quorate::sql

// The views of information_schema that list privileges.

#include <absl/strings/ascii.h>

#include "sql/catalog/privileges.h"
#include "sql/system/system_tables.h"
#include "sql/table/sequences.h"

namespace quorate::sql {
namespace {

// Emits one row per privilege among `listed_privileges` that the reader has granted or been
// granted. The views named role_* leave out what the reader has only through PUBLIC.
template <bool includes_public>
void emit_grants(SystemScan& scan, const AccessControl& access, std::uint16_t listed_privileges,
                 std::initializer_list<Cell> object_cells) {
  const auto is_enabled = [&](Oid role_oid) {
    return role_oid == public_role_oid
               ? includes_public
               : has_privileges_of_role(scan.catalog, scan.context.role_oid, role_oid);
  };
  std::vector<Grant> grants = access.grants;
  grants.insert(grants.begin(), {access.owner, listed_privileges});
  scan.set_column("grantor", scan.get_role_name(access.owner));
  for (const Grant& grant : grants) {
    if (!is_enabled(access.owner) && !is_enabled(grant.grantee)) {
      continue;
    }
    scan.set_column("grantee", scan.get_role_name(grant.grantee));
    scan.set_column("is_grantable", format_yes_no(grant.grantee == access.owner));
    for (const PrivilegeName& name : privilege_names) {
      if ((grant.privileges & listed_privileges & combine_privileges(name.privilege)) != 0) {
        scan.set_column("privilege_type", absl::AsciiStrToUpper(std::string(name.keyword)));
        scan.set_column("with_hierarchy", format_yes_no(name.privilege == Privilege::select));
        scan.emit_row(object_cells);
      }
    }
  }
}

bool has_table_privileges(const Relation& relation) {
  return get_kind_code(relation) == 'r' || relation.partitioning || get_kind_code(relation) == 'v';
}

template <bool includes_public>
void scan_table_privileges(SystemScan& scan, const Relation& relation) {
  if (has_table_privileges(relation)) {
    emit_grants<includes_public>(scan, relation.access, all_table_privileges,
                                 {scan.get_schema_name(relation), relation.name});
  }
}

template <bool includes_public>
void scan_column_privileges(SystemScan& scan, const Relation& relation) {
  for (const Column& column : relation.columns) {
    if (column.is_visible() && has_table_privileges(relation)) {
      emit_grants<includes_public>(
          scan,
          merge_column_access(relation,
                              static_cast<std::size_t>(&column - relation.columns.data())),
          all_column_privileges, {scan.get_schema_name(relation), relation.name, column.name});
    }
  }
}

template <bool includes_public>
void scan_sequence_usage(SystemScan& scan, const Relation& relation) {
  if (relation.sequence && !is_identity_sequence(scan.catalog, relation)) {
    emit_grants<includes_public>(scan, relation.access, combine_privileges(Privilege::usage),
                                 {scan.get_schema_name(relation), relation.name});
  }
}

}  // namespace

std::vector<SystemRowSource> list_privilege_sources() {
  constexpr std::string_view table = "table_catalog=CURRENT, table_schema, table_name";
  constexpr std::string_view column =
      "table_catalog=CURRENT, table_schema, table_name, column_name";
  constexpr std::string_view sequence =
      "object_catalog=CURRENT, object_schema, object_name, object_type=SEQUENCE";
  return {
      {"information_schema.table_privileges", table, nullptr, scan_table_privileges<true>},
      {"information_schema.role_table_grants", table, nullptr, scan_table_privileges<false>},
      {"information_schema.column_privileges", column, nullptr, scan_column_privileges<true>},
      {"information_schema.role_column_grants", column, nullptr, scan_column_privileges<false>},
      {"information_schema.usage_privileges", sequence, nullptr, scan_sequence_usage<true>},
      {"information_schema.role_usage_grants", sequence, nullptr, scan_sequence_usage<false>},
  };
}

}  // namespace quorate::sql

#pragma once

#include <set>

#include "sql/catalog/catalog.h"

namespace quorate::sql {

struct PrivilegeName {
  Privilege privilege;
  std::string_view keyword;
  char acl_letter;
};

inline constexpr PrivilegeName privilege_names[] = {
    {Privilege::insert, "insert", 'a'},       {Privilege::select, "select", 'r'},
    {Privilege::update, "update", 'w'},       {Privilege::delete_rows, "delete", 'd'},
    {Privilege::truncate, "truncate", 'D'},   {Privilege::references, "references", 'x'},
    {Privilege::trigger, "trigger", 't'},     {Privilege::usage, "usage", 'U'},
    {Privilege::create, "create", 'C'},       {Privilege::execute, "execute", 'X'},
    {Privilege::temporary, "temporary", 'T'}, {Privilege::connect, "connect", 'c'},
};

// Null if `keyword` names no privilege.
[[nodiscard]] const PrivilegeName* find_privilege(std::string_view keyword);

constexpr std::uint16_t combine_privileges(auto... privileges) {
  return static_cast<std::uint16_t>((static_cast<unsigned>(privileges) | ...));
}

inline constexpr std::uint16_t all_table_privileges = combine_privileges(
    Privilege::insert, Privilege::select, Privilege::update, Privilege::delete_rows,
    Privilege::truncate, Privilege::references, Privilege::trigger);
// The table privileges that also apply to each of its columns.
inline constexpr std::uint16_t all_column_privileges = combine_privileges(
    Privilege::insert, Privilege::select, Privilege::update, Privilege::references);
// Stands for a column that only a privilege on the whole relation covers, such as ctid.
inline constexpr ColumnIndex system_column_index = max_column_count + 1000;
inline constexpr std::uint16_t all_sequence_privileges =
    combine_privileges(Privilege::select, Privilege::update, Privilege::usage);
inline constexpr std::uint16_t all_schema_privileges =
    combine_privileges(Privilege::usage, Privilege::create);

[[nodiscard]] inline std::uint16_t get_all_privileges(const Relation& relation) {
  return relation.sequence ? all_sequence_privileges : all_table_privileges;
}
[[nodiscard]] inline std::uint16_t get_all_privileges(GrantTarget target) {
  return target == GrantTarget::table      ? all_table_privileges
         : target == GrantTarget::sequence ? all_sequence_privileges
         : target == GrantTarget::routine  ? combine_privileges(Privilege::execute)
                                           : all_schema_privileges;
}

// Adds `privileges` to those of `grantee` if `is_granted`, and otherwise removes them.
void change_grant(AccessControl& access, Oid grantee, std::uint16_t privileges, bool is_granted);
// Calls `edit` with the grants of the column alone, and stores the result.
void edit_column_access(Relation& relation, std::size_t column,
                        absl::FunctionRef<void(AccessControl&)> edit);
// The same for each column that has grants.
void edit_column_access(Relation& relation, absl::FunctionRef<void(AccessControl&)> edit);
// The relation's grants together with those of `column`, or with those of all columns for nullopt.
[[nodiscard]] AccessControl merge_column_access(const Relation& relation,
                                                std::optional<std::size_t> column);
// What a new object grants unless its owner has default privileges for all schemas.
[[nodiscard]] std::vector<Grant> list_initial_grants(GrantTarget target);
// That of a new object, with its owner's default privileges. A schema has `schema_oid` zero.
[[nodiscard]] AccessControl make_default_access(const Catalog& catalog, Oid owner_oid,
                                                Oid schema_oid, GrantTarget target);

[[nodiscard]] bool is_superuser(const Catalog& catalog, Oid role_oid);
// Whether `member_oid` is `role_oid`, or has been granted it directly or indirectly.
[[nodiscard]] bool is_granted_role(const Catalog& catalog, Oid member_oid, Oid role_oid);
// Whether `member_oid` may SET ROLE to `role_oid`. True for superusers and for the role itself.
[[nodiscard]] bool is_member_of_role(const Catalog& catalog, Oid member_oid, Oid role_oid);
// Like is_member_of_role(), but only through roles that inherit privileges.
[[nodiscard]] bool has_privileges_of_role(const Catalog& catalog, Oid member_oid, Oid role_oid);
[[nodiscard]] bool has_privilege(const Catalog& catalog, Oid role_oid, const AccessControl& access,
                                 Privilege privilege);
[[nodiscard]] bool has_privilege(const Catalog& catalog, Oid role_oid, const Schema& schema,
                                 Privilege privilege);
// Whether the role has `privilege` on the relation or on each of `columns`. If `columns` is empty,
// any column suffices.
[[nodiscard]] bool has_column_privileges(const Catalog& catalog, Oid role_oid,
                                         const Relation& relation, Privilege privilege,
                                         std::span<const ColumnIndex> columns);
// Whether the view reads its relations as the current role, and not as its owner.
[[nodiscard]] bool has_invoker_security(const Relation& view);
// Whether the table's policies apply to the role.
[[nodiscard]] bool is_row_security_active(const Catalog& catalog, Oid role_oid,
                                          const Relation& table);
// Whether the role has SELECT on all rows of the relation, and USAGE on its schema. Whatever
// shows a stored key or value outside a query's result must test this.
[[nodiscard]] bool can_read_relation(const Catalog& catalog, Oid role_oid,
                                     const Relation& relation);

// Throws 42501 unless the role has `privilege` on the relation and USAGE on its schema.
void require_privilege(const Catalog& catalog, Oid role_oid, const Relation& relation,
                       Privilege privilege);
void require_privilege(const Catalog& catalog, Oid role_oid, const Schema& schema,
                       Privilege privilege);
// Throws 42501 unless has_column_privileges() holds and the role has USAGE on the schema.
void require_column_privileges(const Catalog& catalog, Oid role_oid, const Relation& relation,
                               Privilege privilege, std::span<const ColumnIndex> columns);
void require_schema_usage(const Catalog& catalog, Oid role_oid, const std::set<Oid>& schema_oids);
// Throws 42501 unless the role has EXECUTE.
void require_privilege(const Catalog& catalog, Oid role_oid, const Routine& routine);
// Throws 42501 if the session user has left the role that SET ROLE selected, which may have
// happened on a snapshot that was never certified. Whatever writes calls it, so that its commit
// certifies it.
void require_assumed_role(const StatementContext& context);
// Throws 42501, "must be owner of <object_kind> <object_name>".
void require_ownership(const Catalog& catalog, Oid role_oid, const AccessControl& access,
                       std::string_view object_kind, std::string_view object_name);

}  // namespace quorate::sql

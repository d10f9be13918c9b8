#pragma once

// One function per statement that changes the catalog.

#include <cstdint>
#include <map>
#include <optional>

#include "sql/ddl/ddl_context.h"

namespace quorate::sql {

struct Plan;

// databases.cc
void create_database(DdlContext& ddl, const PgQuery__CreatedbStmt& statement);
void alter_database(DdlContext& ddl, const PgQuery__AlterDatabaseStmt& statement);
void alter_database_setting(DdlContext& ddl, const PgQuery__AlterDatabaseSetStmt& statement);
// For one role, or for all if `role_oid` is public_role_oid. The caller checks privileges.
void edit_database_settings(DdlContext& ddl, Database database, Oid role_oid,
                            const PgQuery__VariableSetStmt& command);
void rename_database(DdlContext& ddl, std::string_view old_name, std::string_view new_name);
void change_database_owner(DdlContext& ddl, std::string_view name, const PgQuery__RoleSpec& owner);
void drop_database(DdlContext& ddl, const PgQuery__DropdbStmt& statement);
[[nodiscard]] const Database& resolve_owned_database(const DdlContext& ddl, std::string_view name);

// create_table.cc
void create_table(DdlContext& ddl, const PgQuery__CreateStmt& statement);
// Returns the row count, or nullopt if the query was not run.
std::optional<std::uint64_t> create_table_as(DdlContext& ddl, const PgQuery__IntoClause& into,
                                             const Node& query, bool if_not_exists,
                                             const UtilityOptions& options);

// Inserts the rows of `plan` into a table that has only those columns, and returns their count.
std::uint64_t fill_table(DdlContext& ddl, const Relation& created,
                         const std::shared_ptr<const Plan>& plan,
                         std::span<const Value> parameters);

// materialized_views.cc
// Returns the row count, or nullopt if the query was not run.
std::optional<std::uint64_t> create_materialized_view(DdlContext& ddl,
                                                      const PgQuery__CreateTableAsStmt& statement);
void refresh_materialized_view(DdlContext& ddl, const PgQuery__RefreshMatViewStmt& statement);

// reindex.cc
void rebuild_indexes(DdlContext& ddl, const PgQuery__ReindexStmt& statement);

// indexes.cc
void create_index(DdlContext& ddl, const PgQuery__IndexStmt& statement);

// alter_table.cc
// By the phase in which they run.
[[nodiscard]] std::multimap<int, const PgQuery__AlterTableCmd*> order_commands(
    const PgQuery__AlterTableStmt& statement);
void drop_named_column(DdlContext& ddl, const Relation& table,
                       const PgQuery__AlterTableCmd& command);
void alter_table(DdlContext& ddl, const PgQuery__AlterTableStmt& statement);

// drop.cc
void drop_objects(DdlContext& ddl, const PgQuery__DropStmt& statement);

// truncate.cc
// In a block, locks a table that is empty already. That is no schema change, so the blocks with
// which pg_restore loads tables do not conflict. Returns false if truncate_tables() is needed.
[[nodiscard]] bool try_truncate_empty_table(StatementContext& context, UtilityClient& client,
                                            const PgQuery__TruncateStmt& statement);
// The named tables, and those that CASCADE adds.
[[nodiscard]] std::vector<Oid> list_truncated_tables(StatementContext& context,
                                                     UtilityClient& client,
                                                     const PgQuery__TruncateStmt& statement);
void truncate_tables(DdlContext& ddl, const PgQuery__TruncateStmt& statement,
                     std::span<const Oid> table_oids);

// vacuum.cc
// Returns the command tag.
std::string execute_vacuum(const PgQuery__VacuumStmt& statement, StatementContext& context,
                           UtilityClient& client, const UtilityOptions& options);

// views.cc
void create_view(DdlContext& ddl, const PgQuery__ViewStmt& statement);

// enums.cc
void require_unused_type_name(const DdlContext& ddl, const Schema& schema, std::string_view name);
void create_enum(DdlContext& ddl, const PgQuery__CreateEnumStmt& statement);
void alter_enum(DdlContext& ddl, const PgQuery__AlterEnumStmt& statement,
                std::string_view statement_text);

// composite_types.cc
// Whether a value of `type` is, or has a part, of the type that `defining_oid` defines.
[[nodiscard]] bool contains_type(const Catalog& catalog, Type type, Oid defining_oid);
void create_composite_type(DdlContext& ddl, const PgQuery__CompositeTypeStmt& statement);
void alter_composite_type(DdlContext& ddl, const PgQuery__AlterTableStmt& statement);
// Throws if the statement has changed a row type that a table stores, and rebuilds the indexes that
// use a changed one. Call it after the last edit.
void check_row_type_changes(DdlContext& ddl);

// domains.cc
void create_domain(DdlContext& ddl, const PgQuery__CreateDomainStmt& statement);
void alter_domain(DdlContext& ddl, const PgQuery__AlterDomainStmt& statement);
void rename_domain_constraint(DdlContext& ddl, const PgQuery__RenameStmt& statement);
void comment_on_domain_constraint(DdlContext& ddl, const PgQuery__CommentStmt& statement);

// aggregates.cc
void create_aggregate(DdlContext& ddl, const PgQuery__DefineStmt& statement);

// routine_statements.cc
void add_parameter(DdlContext& ddl, Routine& routine, const PgQuery__FunctionParameter& syntax);
void validate_types(const Routine& routine);
// Gives a routine with its signature a definition, and a new OID or that of the routine it
// replaces.
// Returns the routine that it replaces, or null.
const Routine* assign_routine_identity(DdlContext& ddl, Routine& routine, bool may_replace);
void create_routine(DdlContext& ddl, const PgQuery__CreateFunctionStmt& statement,
                    std::string_view statement_text);
void alter_routine(DdlContext& ddl, const PgQuery__AlterFunctionStmt& statement);
// After the last edit. Throws 2BP01 if the expressions of an index may now yield other entries.
void check_indexed_functions(DdlContext& ddl);

// trigger_statements.cc
void create_trigger(DdlContext& ddl, const PgQuery__CreateTrigStmt& statement);
void drop_trigger(DdlContext& ddl, NodeList name_parts, bool if_exists);
void rename_trigger(DdlContext& ddl, const PgQuery__RenameStmt& statement);
void comment_on_trigger(DdlContext& ddl, const PgQuery__CommentStmt& statement);
// Returns false unless `command` enables or disables triggers.
[[nodiscard]] bool try_set_trigger_mode(DdlContext& ddl, const Relation& table,
                                        const PgQuery__AlterTableCmd& command);

// policies.cc
void create_policy(DdlContext& ddl, const PgQuery__CreatePolicyStmt& statement);
void alter_policy(DdlContext& ddl, const PgQuery__AlterPolicyStmt& statement);
void drop_policy(DdlContext& ddl, NodeList name_parts, bool if_exists);
void rename_policy(DdlContext& ddl, const PgQuery__RenameStmt& statement);
void comment_on_policy(DdlContext& ddl, const PgQuery__CommentStmt& statement);
void set_row_security_flag(DdlContext& ddl, const Relation& table, bool Relation::* flag,
                           bool value);

// rename.cc
void rename_column(DdlContext& ddl, const Relation& relation, std::string_view old_name,
                   const std::string& name);
void rename_object(DdlContext& ddl, const PgQuery__RenameStmt& statement);
void move_object(DdlContext& ddl, const PgQuery__AlterObjectSchemaStmt& statement);

// object_properties.cc
// Requires membership in that role.
[[nodiscard]] Oid resolve_new_owner(const DdlContext& ddl, const PgQuery__RoleSpec& role);
void set_owner(AccessControl& access, Oid owner_oid);
void set_unlogged(DdlContext& ddl, const Relation& table, bool is_unlogged);
void require_schema_creation(const DdlContext& ddl, std::string_view name);
void create_schema(DdlContext& ddl, const PgQuery__CreateSchemaStmt& statement);
void change_object_owner(DdlContext& ddl, const PgQuery__AlterOwnerStmt& statement);
void change_relation_owner(DdlContext& ddl, const Relation& relation,
                           const PgQuery__RoleSpec& new_owner);
void set_comment(DdlContext& ddl, const PgQuery__CommentStmt& statement);

// roles.cc
void create_role(DdlContext& ddl, const PgQuery__CreateRoleStmt& statement);
void alter_role(DdlContext& ddl, const PgQuery__AlterRoleStmt& statement);
void alter_role_setting(DdlContext& ddl, const PgQuery__AlterRoleSetStmt& statement);
void rename_role(DdlContext& ddl, std::string_view old_name, std::string_view new_name);
void drop_roles(DdlContext& ddl, const PgQuery__DropRoleStmt& statement);
void grant_roles(DdlContext& ddl, const PgQuery__GrantRoleStmt& statement);

// grants.cc
void alter_default_privileges(DdlContext& ddl,
                              const PgQuery__AlterDefaultPrivilegesStmt& statement);
void drop_default_privileges(DdlContext& ddl, Oid schema_oid);
void grant_privileges(DdlContext& ddl, const PgQuery__GrantStmt& statement);

// utility.cc. The SQL keywords of an object type, such as "MATERIALIZED VIEW".
[[nodiscard]] std::string get_object_type_name(PgQuery__ObjectType type);

}  // namespace quorate::sql

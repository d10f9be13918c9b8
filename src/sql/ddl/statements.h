#pragma once

// One function per statement that changes the catalog.

#include <cstdint>
#include <optional>

#include "sql/ddl/ddl_context.h"

namespace quorate::sql {

// create_table.cc
void create_table(DdlContext& ddl, const PgQuery__CreateStmt& statement);
// Returns the row count, or nullopt if the query was not run.
std::optional<std::uint64_t> create_table_as(DdlContext& ddl, const PgQuery__IntoClause& into,
                                             const Node& query, bool if_not_exists,
                                             const UtilityOptions& options);

// indexes.cc
void create_index(DdlContext& ddl, const PgQuery__IndexStmt& statement);

// alter_table.cc
void alter_table(DdlContext& ddl, const PgQuery__AlterTableStmt& statement);

// drop.cc
void drop_objects(DdlContext& ddl, const PgQuery__DropStmt& statement);

// truncate.cc
// In a block, locks a table that is empty already. That is no schema change, so the blocks with
// which pg_restore loads tables do not conflict. Returns false if truncate_tables() is needed.
[[nodiscard]] bool try_truncate_empty_table(StatementContext& context, UtilityClient& client,
                                            const PgQuery__TruncateStmt& statement);
void truncate_tables(DdlContext& ddl, const PgQuery__TruncateStmt& statement);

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

// rename.cc
void rename_object(DdlContext& ddl, const PgQuery__RenameStmt& statement);
void move_object(DdlContext& ddl, const PgQuery__AlterObjectSchemaStmt& statement);

// object_properties.cc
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

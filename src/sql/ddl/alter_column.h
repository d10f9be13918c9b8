#pragma once

// The subcommands of ALTER TABLE that add or change one column.

#include "sql/ddl/ddl_context.h"

namespace quorate::sql {

// Runs all ADD COLUMN `commands` of one statement, whose constraints may name any of the columns.
void add_columns(DdlContext& ddl, Oid table_oid,
                 std::span<const PgQuery__AlterTableCmd* const> commands);
// Runs all TYPE `commands` of one statement, in one rewrite of a table and of each of its
// partitions. `original_tables` has their descriptors from before the statement.
void alter_column_types(DdlContext& ddl, std::span<const Relation* const> original_tables,
                        std::span<const PgQuery__AlterTableCmd* const> commands);
// Throws unless the objects that use the column permit it to have `type`.
void require_retypable_column(DdlContext& ddl, const Relation& table, ColumnIndex index, Type type);
void alter_column_default(DdlContext& ddl, const Relation& table,
                          const PgQuery__AlterTableCmd& command);
void set_not_null(DdlContext& ddl, const Relation& table, const PgQuery__AlterTableCmd& command);
void drop_not_null(DdlContext& ddl, const Relation& table, const PgQuery__AlterTableCmd& command);
void set_column_storage(DdlContext& ddl, const Relation& table,
                        const PgQuery__AlterTableCmd& command);
void add_identity(DdlContext& ddl, const Relation& table, const PgQuery__AlterTableCmd& command);
void alter_identity(DdlContext& ddl, const Relation& table, const PgQuery__AlterTableCmd& command);
// DROP IDENTITY and DROP EXPRESSION.
void drop_generation(DdlContext& ddl, const Relation& table, const PgQuery__AlterTableCmd& command);

// Gives the existing rows the value of the column that was appended to `old_table`.
void fill_new_column(DdlContext& ddl, const Relation& old_table, ColumnIndex index);

}  // namespace quorate::sql

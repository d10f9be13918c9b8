#pragma once

// Columns, constraints, indexes and options, as CREATE TABLE and ALTER TABLE both define them.

#include <span>
#include <string>
#include <vector>

#include "sql/ddl/ddl_context.h"

namespace quorate::sql {

// A table constraint, or a column constraint in the form of one.
struct ConstraintClause {
  const PgQuery__Constraint* syntax;
  // The key or referencing columns.
  std::vector<std::string> column_names;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  // A foreign key on a new column without a default needs no validation.
  bool holds_for_existing_rows = false;
};

[[nodiscard]] ConstraintClause make_table_constraint_clause(const PgQuery__Constraint& syntax);

// columns.cc
[[nodiscard]] Type resolve_column_type(const PgQuery__ColumnDef& definition,
                                       const StatementContext& context);
// Throws 42701.
void reject_system_column_name(const Relation& relation, std::string_view name);
// Throws for a duplicate or reserved name, a pseudo-type, or too many columns.
ColumnIndex append_column(Relation& relation, Column column);
// Applies NOT NULL, the default, identity and generation to columns that the stored table has.
// `elements` are column definitions and table constraints. Returns the other constraints.
[[nodiscard]] std::vector<ConstraintClause> define_columns(DdlContext& ddl, Oid table_oid,
                                                           NodeList elements);
[[nodiscard]] StoredDefinition make_default_definition(DdlContext& ddl, const Relation& table,
                                                       const Column& column,
                                                       const Node& expression);
// Creates the sequence of a serial or identity column, and makes it the column's default.
void attach_sequence(DdlContext& ddl, Oid table_oid, ColumnIndex column,
                     ColumnGeneration generation, NodeList sequence_options);
[[nodiscard]] ColumnGeneration get_identity_generation(char generated_when);

// constraints.cc
// A primary key on a table that has no index yet becomes its clustered index.
void add_constraint(DdlContext& ddl, Oid table_oid, const ConstraintClause& clause);
// Adds a constraint that has its name and definition, and validates it unless `skips_validation`.
void add_checked_constraint(DdlContext& ddl, Oid table_oid, Constraint constraint,
                            bool skips_validation);
void add_referencing_table(DdlContext& ddl, Oid child_oid, const Constraint& foreign_key);
void require_unused_constraint_name(const Relation& table, std::string_view name);
// Throws unless both sides of the foreign key have the same key encoding.
void require_compatible_key_types(const Relation& child, const Relation& parent,
                                  const Constraint& constraint, const StatementContext& context);

// indexes.cc
void require_indexable_key(const Index& index, const IndexKey& key,
                           const StatementContext& context);
[[nodiscard]] IndexKey make_column_key(const Relation& table, ColumnIndex column,
                                       const StatementContext& context);
[[nodiscard]] IndexKey make_index_key(DdlContext& ddl, const Relation& table,
                                      const PgQuery__IndexElem& element,
                                      const std::string& token_method = {});
void add_included_columns(DdlContext& ddl, const Relation& table, Index& index,
                          std::span<const std::string> names);
// Empty if `condition` is absent.
[[nodiscard]] StoredDefinition make_index_predicate(DdlContext& ddl, const Relation& table,
                                                    const Node* condition);
void require_indexable_type(Type type, const StatementContext& context);
// Assigns the OID and storage of `index`, adds it with its `constraint`, if any, and builds it.
void add_index(DdlContext& ddl, Oid table_oid, Index index, std::optional<Constraint> constraint);

// views.cc
void apply_view_options(const DdlContext& ddl, Relation& view, NodeList options, bool is_reset);

// table_options.cc
void set_table_options(DdlContext& ddl, Oid table_oid, NodeList options);
// Runs all SET and RESET `commands` of one statement, as one change of the row expiry.
void alter_table_options(DdlContext& ddl, const Relation& table,
                         std::span<const PgQuery__AlterTableCmd* const> commands);
[[nodiscard]] Duration parse_ttl(const std::string& text, const EvaluationContext& context);
// Accepts the options that only tune PostgreSQL's own storage.
void require_ignorable_option(const PgQuery__DefElem& option);
// `method` may be empty. Storage chooses its own compression.
void validate_compression(std::string_view method, Type type);
void require_default_storage(std::string_view tablespace, std::string_view access_method,
                             std::string_view default_access_method);

}  // namespace quorate::sql

#pragma once

// Prints descriptors as the SQL that pg_catalog's functions return.

#include <span>
#include <string>
#include <string_view>

#include "sql/catalog/catalog.h"
#include "sql/context/statement_context.h"
#include "sql/expression/stored_expression.h"

namespace quorate::sql {

// The relations for which `stored_text` has such a reference.
[[nodiscard]] std::vector<Oid> list_mentioned_relations(std::string_view stored_text);

// Always schema-qualified.
[[nodiscard]] std::string quote_relation_name(const Catalog& catalog, const Relation& relation);
// Separated by commas.
[[nodiscard]] std::string quote_column_names(const Relation& table,
                                             std::span<const ColumnIndex> columns);

// A query with the rows of `query` and the column names of `view`.
[[nodiscard]] std::string wrap_view_query(std::string_view query, const Relation& view);

// The name for a cast to `type` that does not limit the length of the value.
[[nodiscard]] std::string format_literal_type(Type type, const StatementContext& context);

// The column's default or generation expression. A string literal gets the cast by which ORMs
// recognize a constant.
[[nodiscard]] std::string get_typed_default(const Relation& table, const Column& column,
                                            StatementContext& context);

// Stored text with names in place of OIDs. `is_pretty` omits redundant parentheses.
[[nodiscard]] std::string format_expression(std::string_view stored_text,
                                            const StatementContext& context,
                                            bool is_pretty = false);
[[nodiscard]] std::string format_index_key(const Relation& table, const IndexKey& key,
                                           const StatementContext& context, bool is_pretty);
[[nodiscard]] std::string format_index_definition(const Relation& table, const Index& index,
                                                  const StatementContext& context, bool is_pretty);
[[nodiscard]] std::string format_constraint_definition(const Relation& table,
                                                       const Constraint& constraint,
                                                       const StatementContext& context,
                                                       bool is_pretty);
[[nodiscard]] std::string format_view_definition(const Relation& view, StatementContext& context);
[[nodiscard]] std::string_view get_action_keywords(ReferentialAction action);

}  // namespace quorate::sql

#pragma once

// Prints descriptors as the SQL that pg_catalog's functions return.

#include <span>
#include <string>
#include <string_view>

#include "sql/catalog/catalog.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

// Always schema-qualified.
[[nodiscard]] std::string quote_relation_name(const Catalog& catalog, const Relation& relation);
// Separated by commas.
[[nodiscard]] std::string quote_column_names(const Relation& table,
                                             std::span<const ColumnIndex> columns);

// `is_pretty` omits redundant parentheses. `target_type` is that of the DefinitionSite.
[[nodiscard]] std::string format_expression(const Relation& table,
                                            const StoredDefinition& definition,
                                            std::optional<Type> target_type,
                                            StatementContext& context, bool is_pretty = false);
[[nodiscard]] std::string format_index_key(const Relation& table, const IndexKey& key,
                                           StatementContext& context, bool is_pretty);
[[nodiscard]] std::string format_index_definition(const Relation& table, const Index& index,
                                                  StatementContext& context, bool is_pretty);
[[nodiscard]] std::string format_constraint_definition(const Relation& table,
                                                       const Constraint& constraint,
                                                       StatementContext& context, bool is_pretty);
[[nodiscard]] std::string format_view_definition(const Relation& view, StatementContext& context,
                                                 bool is_pretty = false);
[[nodiscard]] std::string format_view_rule(const Relation& view, StatementContext& context,
                                           bool is_pretty);
[[nodiscard]] std::string_view get_action_keywords(ReferentialAction action);

}  // namespace quorate::sql

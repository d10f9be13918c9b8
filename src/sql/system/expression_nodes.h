#pragma once

// The values of type pg_node_tree, such as pg_attrdef.adbin. They are opaque to clients.

#include <span>

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

// Both return NULL if there is no expression. `target_type` is that of the DefinitionSite.
[[nodiscard]] Value make_node_tree(const StoredDefinition& definition, Type target_type);
[[nodiscard]] Value make_node_tree(std::span<const IndexKey> keys);

// Both return NULL if the table has no such definition.
[[nodiscard]] Value make_bound_node_tree(const Relation& table);

// pg_get_expr(). A client can pass any value, so this prints only definitions that the catalog has,
// and returns NULL for others. `relation_oid` may be zero.
[[nodiscard]] Value format_node_tree(std::string_view node_tree, Oid relation_oid,
                                     StatementContext& context, bool is_pretty);

}  // namespace quorate::sql

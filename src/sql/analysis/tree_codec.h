#pragma once

// The stored form of resolved trees. See docs/formats/definitions.md.

#include <string>
#include <string_view>

#include "sql/analysis/resolved_query.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

// Precondition: the tree has neither a parameter nor a Modification.
void append_encoded_tree(std::string& output, const ResolvedExpression& root,
                         const Catalog& catalog);
void append_encoded_tree(std::string& output, const ResolvedQuery& root, const Catalog& catalog);

// `bytes` must come from the catalog: the types within a tree are not checked. Both throw SqlError
// if `context` lacks a function or a column of a system table that the tree uses.
[[nodiscard]] ResolvedPtr decode_expression_tree(std::string_view bytes,
                                                 const StatementContext& context);
[[nodiscard]] QueryPtr decode_query_tree(std::string_view bytes, const StatementContext& context);

// Equal for trees that differ only in notation, aliases and the numbering of their own ranges.
[[nodiscard]] std::string encode_canonical_tree(const ResolvedExpression& root);
[[nodiscard]] std::string encode_canonical_tree(const ResolvedQuery& root);

}  // namespace quorate::sql

#pragma once

// The stored form of resolved trees. See docs/formats/definitions.md.

#include <string>
#include <string_view>

#include "sql/analysis/resolved_query.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

// Both throw 55000 if a node of the cluster could not use the tree (version_requirements.h).
// Precondition: the tree has neither a parameter nor a Modification.
void append_encoded_tree(std::string& output, const ResolvedExpression& root,
                         const StatementContext& context);
void append_encoded_tree(std::string& output, const ResolvedQuery& root,
                         const StatementContext& context);
// The same check for a statement that is stored as text. It may have both.
void require_storable_statement(const ResolvedQuery& root, const StatementContext& context);

// Changes a tree while it is decoded. It receives each part after the parts of that, and an item
// before the expressions that read it.
class TreeEditor {
 public:
  virtual ~TreeEditor() = default;
  virtual void edit_expression(ResolvedExpression& node) = 0;
  virtual void edit_item(FromItem& item) = 0;
};

// `bytes` must come from the catalog: the types within a tree are not checked. Both throw SqlError
// if `context` lacks a function or a column of a system table that the tree uses.
[[nodiscard]] ResolvedPtr decode_expression_tree(std::string_view bytes,
                                                 const StatementContext& context,
                                                 TreeEditor* editor = nullptr);
[[nodiscard]] QueryPtr decode_query_tree(std::string_view bytes, const StatementContext& context,
                                         TreeEditor* editor = nullptr);

// Equal for trees that differ only in notation, aliases and the numbering of their own ranges.
[[nodiscard]] std::string encode_canonical_tree(const ResolvedExpression& root);
[[nodiscard]] std::string encode_canonical_tree(const ResolvedQuery& root);

}  // namespace quorate::sql

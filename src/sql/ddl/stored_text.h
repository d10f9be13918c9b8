#pragma once

// The SQL text in descriptors means the same in every session: relations and enums are
// schema-qualified, regclass constants are OIDs, and date and time literals are absolute.

#include <string>
#include <string_view>

#include "sql/catalog/syntax_tree.h"
#include "sql/ddl/ddl_context.h"

namespace quorate::sql {

// `node` is an expression or a SELECT that has been bound successfully under a DdlContext.
[[nodiscard]] std::string make_stored_text(const Node& node, const StatementContext& context);

// Calls `visitor` on each default, CHECK and index expression that is not empty.
void visit_expression_texts(Relation& table, absl::FunctionRef<void(std::string&)> visitor);

// Changes a message in place, and returns whether it did.
using MessageRewriter = absl::FunctionRef<bool(SyntaxTree& tree, ProtobufCMessage& message)>;

void rewrite_expression_texts(Relation& table, MessageRewriter rewriter);
// Applies `rewriter` to every view and expression in the catalog.
void rewrite_catalog_texts(DdlContext& ddl, MessageRewriter rewriter);
// Applies `rewriter` to each mention of the relation in a view's FROM clauses.
void rewrite_view_references(
    DdlContext& ddl, const Relation& relation,
    absl::FunctionRef<void(SyntaxTree&, PgQuery__RangeVar&, const ViewDependency&)> rewriter);

// Binds every view and expression in the catalog. Returns the first relation that fails, or null.
[[nodiscard]] const Relation* find_unbindable_relation(DdlContext& ddl);
// Throws 0A000 naming `feature` if find_unbindable_relation() finds one.
void require_bindable_texts(DdlContext& ddl, std::string_view feature);

}  // namespace quorate::sql

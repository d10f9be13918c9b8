#pragma once

// How schema changes make and adapt the expressions of tables and the queries of views.

#include "sql/ddl/ddl_context.h"
#include "sql/definitions/stored_definition.h"

namespace quorate::sql {

// For an expression of the statement that the catalog may store.
[[nodiscard]] ResolvedPtr analyze_definition(DdlContext& ddl, const Node& expression,
                                             const ExpressionSite& site);

// The same for a query. Requires USAGE on the schemas that it names, which no execution checks.
[[nodiscard]] QueryPtr analyze_stored_query(DdlContext& ddl, const Node& query,
                                            bool uses_version_3_types = false);

// Whether the expression can be stored in an index or a generated column.
[[nodiscard]] bool is_immutable(const ResolvedExpression& expression, const Relation& table,
                                StatementContext& context);

// Resolves an expression of `old_table` anew at `site`, whose table has columns of the same names.
// As in PostgreSQL, its conversions and the types of its constants stay, but overloads are chosen
// again.
[[nodiscard]] ResolvedPtr reanalyze_expression(const ResolvedExpression& expression,
                                               const Relation& old_table,
                                               const ExpressionSite& site,
                                               StatementContext& context);

}  // namespace quorate::sql

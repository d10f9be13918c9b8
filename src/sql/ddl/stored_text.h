#pragma once

// The SQL text in descriptors means the same in every session: relations and enums are
// schema-qualified, regclass constants are OIDs, and date and time literals are absolute.

#include <string>

#include "sql/ddl/ddl_context.h"
#include "sql/planner/syntax_tree.h"

namespace quorate::sql {

// `node` is an expression or a SELECT that has been bound successfully under a DdlContext.
[[nodiscard]] std::string make_stored_text(const Node& node, const StatementContext& context);

}  // namespace quorate::sql

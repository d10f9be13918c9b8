#pragma once

#include "sql/context/statement_context.h"
#include "sql/parser/nodes.h"

namespace quorate::sql {

// Whether `statement`, or a routine that it can reach, has a statement that writes or locks. Any
// volatile routine with the name of a call counts.
[[nodiscard]] bool may_write_transitively(const Node& statement, const StatementContext& context);

}  // namespace quorate::sql

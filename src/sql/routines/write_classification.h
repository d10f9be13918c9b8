#pragma once

#include "sql/context/statement_context.h"
#include "sql/parser/nodes.h"

namespace quorate::sql {

// Whether `statement`, or a routine that it can reach, has a statement that writes or locks. Every
// routine and view with a name that it uses counts, and all that their definitions reference.
[[nodiscard]] bool may_write_transitively(const Node& statement, StatementContext& context);

}  // namespace quorate::sql

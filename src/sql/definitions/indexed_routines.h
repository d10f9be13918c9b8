#pragma once

#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

// The routines that the expression of an index or a partition key may call, directly or through
// others. A body may call every routine whose name it mentions.
[[nodiscard]] std::vector<const Routine*> list_indexed_routines(const Catalog& catalog,
                                                                StatementContext& context);

}  // namespace quorate::sql

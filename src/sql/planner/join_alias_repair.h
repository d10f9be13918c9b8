#pragma once

// Releases 0.1 and 0.2 did not shorten the alias list of a join in a view when one of the joined
// columns was dropped. The later aliases then named other columns.

#include <optional>
#include <string>
#include <string_view>

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

// Returns `query` without the aliases of dropped columns, so that it reads the columns which the
// view's dependencies record. Nullopt if it reads others, and no single such text is found.
[[nodiscard]] std::optional<std::string> repair_join_aliases(const Relation& view,
                                                             std::string_view query,
                                                             StatementContext& context);

}  // namespace quorate::sql

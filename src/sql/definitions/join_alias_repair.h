#pragma once

// Releases 0.1 and 0.2 did not shorten the alias list of a join in a view when one of the joined
// columns was dropped. The later aliases then named other columns.

#include <absl/functional/function_ref.h>

#include "sql/analysis/resolved_query.h"
#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"
#include "sql/parser/nodes.h"

namespace quorate::sql {

// `select` is the view's text, and `analyze` resolves it without the given aliases. Returns the
// meaning that has the dependencies and types which the view recorded, preferring that of the
// unchanged text. Throws 42P17 if the text is known to be damaged and has no unique repair.
[[nodiscard]] QueryPtr repair_join_aliases(const Relation& view, const Node& select,
                                           StatementContext& context,
                                           absl::FunctionRef<QueryPtr(NodeList)> analyze);

}  // namespace quorate::sql

#pragma once

// Starts CatalogHeader::has_version_5_rules, and tracks the indexes whose entries it may outdate.

#include "sql/context/statement_context.h"
#include "sql/upgrade/definition_conversion.h"

namespace quorate::sql {

// Starts the rules, and requests the verification of each index that calls a routine. If the rules
// may change such a routine's result, it withdraws them from queries, and later steps return them.
// An online change of such an index's table is cancelled first. It is `waiting` while an index is
// unverified. Precondition: `context` has every function.
[[nodiscard]] ConversionProgress commit_activation_step(StatementContext& context);

}  // namespace quorate::sql

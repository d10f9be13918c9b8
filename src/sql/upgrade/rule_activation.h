#pragma once

// Starts CatalogHeader::has_version_5_rules, and tracks the indexes whose entries it may outdate.

#include "sql/context/statement_context.h"
#include "sql/upgrade/definition_conversion.h"

namespace quorate::sql {

// Starts the rules, and requests the verification of each index that calls a routine. If the rules
// may change such a routine's result, it withdraws them from queries, and later steps return them.
// It is `waiting` while the table of such an index has an online change, or while an index is
// unverified. Precondition: the cluster version is at least 5, and `context` has every function.
[[nodiscard]] ConversionProgress commit_activation_step(StatementContext& context);

}  // namespace quorate::sql

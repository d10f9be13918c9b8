#pragma once

// Replaces the SQL text of earlier releases by resolved trees, once the cluster is at version 4.

#include "sql/context/statement_context.h"

namespace quorate::sql {

enum class ConversionProgress : std::uint8_t { committed, waiting, complete };

// Converts the definitions of some relations. It is `waiting` while only tables with an online
// change are left. Precondition: the cluster version is 4, and `context` has every function.
[[nodiscard]] ConversionProgress commit_conversion_step(StatementContext& context);

}  // namespace quorate::sql

#pragma once

// Replaces the SQL text of earlier releases by resolved trees.

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

enum class ConversionProgress : std::uint8_t { committed, waiting, complete };

// Removes one pending change of `table`, for which all sessions would otherwise wait. It is
// `waiting` for the index of a transaction block, which may still run. Overwrites context.catalog.
// Precondition: there is one.
[[nodiscard]] ConversionProgress cancel_online_change(StatementContext& context,
                                                      const Relation& table);

// Converts the definitions of some relations, or cancels an online change of one. Precondition:
// `context` has every function.
[[nodiscard]] ConversionProgress commit_conversion_step(StatementContext& context);

}  // namespace quorate::sql

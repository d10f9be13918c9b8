#pragma once

#include <span>

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

// Throws SqlError while the expiry clock is ahead of the nodes' clocks.
void reject_premature_ttl_reduction(const StatementContext& context);
// The deadline of a row whose lifetime starts at `local_time`, a reading of this node's clock.
[[nodiscard]] WallTime compute_deadline_from(WallTime local_time, const RowExpiry& expiry,
                                             const StatementContext& context);
// The deadline of `row` if the current statement writes it. Without a ttl_column, the transaction
// must commit before it.
[[nodiscard]] WallTime compute_row_deadline(const std::optional<RowExpiry>& expiry,
                                            std::span<const Value> row,
                                            const StatementContext& context);

}  // namespace quorate::sql

#pragma once

#include <span>

#include "sql/catalog/descriptors.h"
#include "sql/executor/statement_context.h"

namespace quorate::sql {

// The deadline of `row` if the current statement writes it. `row` is unused without a ttl_column.
[[nodiscard]] WallTime compute_row_deadline(const std::optional<RowExpiry>& expiry,
                                            std::span<const Value> row,
                                            const StatementContext& context);

}  // namespace quorate::sql

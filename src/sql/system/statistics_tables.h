#pragma once

#include <optional>

#include "sql/catalog/descriptors.h"

namespace quorate::sql {

// The estimate of this node's planner, if it has sampled the table. Takes no sample.
[[nodiscard]] std::optional<double> find_row_count(const Relation& relation,
                                                   const StatementContext& context);

}  // namespace quorate::sql

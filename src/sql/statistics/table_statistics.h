#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sql/statistics/column_statistics.h"
#include "sql/statistics/row_sampler.h"
#include "sql/table/row_codec.h"

namespace quorate::sql {

// What a sample says about one table. Without sampled rows, only `row_count` is set.
struct TableStatistics {
  double row_count = 0;
  // By column index. Nullopt if the values are not comparable, or if the column is wide.
  std::vector<std::optional<ColumnStatistics>> columns;
  // By IndexKey::expression.
  std::map<std::string, ColumnStatistics> index_expressions;
  // A part of the sample in random order, for conditions that no ColumnStatistics can estimate.
  std::vector<Row> rows;
  // By column index: many values were too long to keep, and are NULL in `rows`.
  std::vector<bool> is_column_wide;
  std::size_t memory_size = sizeof(TableStatistics);
};

// Samples `table` through context.transaction.
[[nodiscard]] TableStatistics collect_statistics(const Relation& table,
                                                 const SamplingEffort& effort,
                                                 StatementContext& context);

}  // namespace quorate::sql

#pragma once

#include <string>

#include <absl/functional/function_ref.h>

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"
#include "transaction/transaction.h"

namespace quorate::sql {

struct SamplingEffort {
  std::size_t row_count;
  // The table is divided into strata of equal size, and rows are counted at the start of each.
  std::size_t stratum_count;
  std::size_t counted_rows_per_stratum;
  std::size_t rows_per_seek;
  bool uses_workers = false;
};

struct RowCountEstimate {
  double row_count = 0;
  // Of the first key column. Zero if too few of its values were seen.
  double first_column_distinct_count = 0;
};

// `value` has no references.
using SampleVisitor = absl::FunctionRef<void(std::string_view key, std::string_view value)>;

// Visits about effort.row_count rows, spread over `table`. The work does not grow with the size of
// the table, and no read is certified.
RowCountEstimate sample_rows(const Relation& table, const SamplingEffort& effort,
                             StatementContext& context, SampleVisitor visitor);

}  // namespace quorate::sql

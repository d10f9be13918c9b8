#pragma once

// Read-only work on the parts of a table, on the background threads.

#include "certification/key_interval_set.h"
#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"
#include "transaction/parallel_ranges.h"

namespace quorate::sql {

[[nodiscard]] KeyInterval get_index_keys(const Index& index);

// For an operation of the context's statement that reads `keys`.
[[nodiscard]] OperationDescription describe_operation(const StatementContext& context,
                                                      std::string_view command,
                                                      std::string_view phase, const Relation& table,
                                                      KeyRange keys, FieldSet fields = all_fields);

// The background threads that the context's statement may use.
[[nodiscard]] std::size_t count_usable_threads(const StatementContext& context);

// By the sizes of the committed rows, with their external values in `fields`. `context` must
// outlive the result, which checks its interrupts.
[[nodiscard]] RangeSplitter make_range_splitter(StatementContext& context, KeyRange keys,
                                                ScanDirection direction = ScanDirection::forward,
                                                FieldSet fields = all_fields);

// As process_parts(). `process` gets `context`, or a worker's, which has the same snapshot, catalog
// and settings, but no session. Its certified reads count as those of context.transaction. A worker
// lacks that transaction's writes, and gets no part that has any. `process` must not write.
void process_table_parts(
    StatementContext& context, const ParallelWork& work,
    absl::FunctionRef<PartCompletion(StatementContext&, const RangeSplitter::Part&)> process);

}  // namespace quorate::sql

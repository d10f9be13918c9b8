#pragma once

#include <string>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

struct IndexReport {
  // Each describes an index that differs from its rows.
  std::vector<std::string> differences;
  // Each describes an index whose entries could not be computed.
  std::vector<std::string> failures;
};

// Compares each complete secondary index of `table`, and its external values, with its rows, on the
// snapshot of context.transaction, and appends to `report`. Reads each range once, on thread_count
// background threads, and uses constant memory: both sides are reduced to a count and an
// order-independent hash of keys, values and deadlines.
void check_indexes(const Relation& table, StatementContext& context, std::size_t thread_count,
                   IndexReport& report);

}  // namespace quorate::sql

#pragma once

#include <string>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

// Compares each complete secondary index of `table` with its rows, on the snapshot of
// context.transaction, and describes every index that differs. Reads each range once, on
// thread_count background threads, and uses constant memory: both sides are reduced to a count and
// an order-independent hash of keys, values and deadlines.
[[nodiscard]] std::vector<std::string> check_indexes(const Relation& table,
                                                     StatementContext& context,
                                                     std::size_t thread_count);

}  // namespace quorate::sql

#pragma once

// Which inserted rows have only unique keys that no other transaction is expected to write. See
// PendingInserts.

#include <span>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"

namespace quorate {
class PendingInsertError;
}

namespace quorate::sql {

class Catalog;
struct WritePlan;

// Whether each unique key of `row` contains one of `generated_columns`, or references a parent that
// the transaction has inserted.
[[nodiscard]] bool has_only_generated_keys(const WritePlan& plan,
                                           std::span<const ColumnIndex> generated_columns,
                                           std::span<const Value> row, Transaction& transaction);

// 23505 or 23503.
[[nodiscard]] SqlError make_pending_insert_error(const PendingInsertError& conflict,
                                                 const Catalog& catalog);

}  // namespace quorate::sql

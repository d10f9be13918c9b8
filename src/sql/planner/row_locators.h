#pragma once

// ctid, as an expression over the columns of its row. See sql/types/row_locator.h.

#include "sql/catalog/catalog.h"
#include "sql/planner/query_level.h"

namespace quorate::sql {

// `range` is that of a stored table, and `table_oid` the value of its tableoid.
[[nodiscard]] ExpressionPtr make_row_locator(const LoweredRange& range, ExpressionPtr table_oid,
                                             const Catalog& catalog);

// A key column of a row, and its value in a tid or, as an array, in an array of them. NULL for the
// tid of a row with another kind of key.
struct LocatedKey {
  ExpressionPtr column;
  ExpressionPtr value;
};

// The equalities that `locator = operand` implies, which an index can serve. Empty unless `locator`
// is a result of make_row_locator().
[[nodiscard]] std::vector<LocatedKey> list_located_keys(const Expression& locator,
                                                        const ExpressionPtr& operand);

}  // namespace quorate::sql

#pragma once

#include <vector>

#include "sql/catalog/descriptors.h"
#include "transaction/transaction.h"

namespace quorate::sql {

// A STABLE function is planned with the current catalog, but reads through its caller's view, in
// which a later index or a rewritten table has no entries. Returns those among the ready indexes of
// `table`, for the innermost view.
[[nodiscard]] std::vector<StorageId> list_indexes_after_view(Transaction& transaction,
                                                             const Relation& table);

}  // namespace quorate::sql

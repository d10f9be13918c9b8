#pragma once

#include <string>

#include "sql/table/row_codec.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {

// A mode that excludes writers locks the range of the table's rows. The others lock only that
// range's first key, which no row has, so that they do not conflict with row locks.
inline void lock_table(Transaction& transaction, const Relation& table, LockMode mode,
                       LockWaitPolicy policy = LockWaitPolicy::wait) {
  const std::string prefix = make_storage_prefix(table.get_clustered_index().storage_id);
  transaction.get_locks().lock_range(
      {prefix, mode >= LockMode::share ? get_prefix_end(prefix) : prefix + '\0'}, mode, policy);
}

}  // namespace quorate::sql

#pragma once

#include <string_view>

#include <absl/functional/function_ref.h>

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

// Call before the statement changes or skips a row because of a pending index or constraint, which
// may yet be removed. Waits until `pending_oid` is complete or removed, and throws ConflictError,
// so that the next attempt sees the outcome. Throws 55P03 after lock_timeout, and at once if the
// session holds a lock.
[[noreturn]] void retry_after_pending_change(const StatementContext& context, const Relation& table,
                                             Oid pending_oid);

// The same for other background work on `table`. `is_pending` receives the latest snapshot, and
// `detail` explains the 55P03.
[[noreturn]] void retry_after_background_work(const StatementContext& context,
                                              const Relation& table,
                                              absl::FunctionRef<bool(Transaction&)> is_pending,
                                              std::string_view detail);

}  // namespace quorate::sql

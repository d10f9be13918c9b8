#pragma once

// How the writes of a final run take their locks. See journal/two-runs.md.

#include <span>
#include <string_view>

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"

namespace quorate {
class WriteDependencies;
}

namespace quorate::sql {

// Encloses the execution of a plan that writes or locks. See WriteDependencies::begin_plan().
class PlanLockScope {
 public:
  explicit PlanLockScope(Transaction& transaction);
  PlanLockScope(const PlanLockScope&) = delete;
  PlanLockScope& operator=(const PlanLockScope&) = delete;
  ~PlanLockScope();

 private:
  // Null outside a final run.
  WriteDependencies* dependencies_ = nullptr;
};

// See RunningTransaction.
[[nodiscard]] bool is_locking_run(Transaction& transaction);

// Locks the new keys and the parents of the running plan's writes so far, and moves to a snapshot
// that follows the grant. Throws 23505 if another transaction has committed one of those keys. Has
// no effect outside a final run.
void lock_plan_writes(StatementContext& context);

// Assigns the row `key` of the transaction's snapshot to `row`, which has the slots of a scan of
// `table` and an earlier version of that row. Returns false if it has been deleted.
[[nodiscard]] bool read_latest_row(StatementContext& context, const Relation& table,
                                   std::string_view key, std::span<Value> row);

}  // namespace quorate::sql

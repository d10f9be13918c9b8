#pragma once

// One pass over the tables that release 0.1 may have written. That release did not apply a change
// of ttl to existing rows, had shorter months and years, and computed index entries under each
// writer's settings. The pass only lengthens deadlines, and changes no value of a row.

#include <functional>

#include "sql/catalog/schema_service.h"
#include "sql/ddl/commit_time_cache.h"

namespace quorate::sql {

// Records that there is nothing to repair, in the transaction that creates the catalog.
void skip_upgrade_repair(Transaction& transaction);

// Commits one short step, which any node may follow with the next. Returns false once the pass is
// complete. Throws TransactionError if the step must be tried again later.
[[nodiscard]] bool run_upgrade_repair_step(SchemaService& service, CommitTimeCache& commit_times,
                                           std::function<void()> check_interrupts);

}  // namespace quorate::sql

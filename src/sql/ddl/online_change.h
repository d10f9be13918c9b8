#pragma once

// Completes pending indexes and constraints in small transactions, beside live writes. Each step
// stores its position, so any node can continue, and several nodes may run steps at once.

#include "sql/catalog/descriptors.h"
#include "sql/ddl/ddl_context.h"

namespace quorate::sql {

// Completes the change now, in the statement's transaction, or schedules it for after the commit.
void complete_pending_change(DdlContext& ddl, Oid table_oid, Oid pending_oid);

// Waits until the change is complete. On SqlError, removes it and rethrows. After a
// TransactionError it stays pending. Overwrites context.catalog.
void run_online_change(StatementContext& context, Oid table_oid, Oid pending_oid);

}  // namespace quorate::sql

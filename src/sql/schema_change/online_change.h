#pragma once

// Completes pending indexes, constraints and rewrites in small transactions, beside live writes.
// Each step stores its position, so any node can continue, and several nodes may run steps at once.

#include "sql/analysis/resolved_expression.h"
#include "sql/catalog/descriptors.h"
#include "sql/ddl/ddl_context.h"

namespace quorate::sql {

class RequestMemory;

// Completes the change now, in the statement's transaction, or schedules it for after the commit.
void complete_pending_change(DdlContext& ddl, Oid table_oid, Oid pending_oid);

// For a statement that succeeds because the relation `class_oid` exists. If that is an index which
// another statement is still building, and may yet remove, this one waits for it after its commit,
// and gets 40001 if it is removed. A transaction block gets 55P03, since its locks could stall the
// build.
void await_pending_index(DdlContext& ddl, Oid class_oid);

// A rewrite after which `column` is at `position`, with the value of `expression`.
struct ColumnRewriteRequest {
  // Replaces the current descriptor meanwhile.
  Relation table;
  ColumnIndex position = 0;
  Column column;
  ResolvedPtr expression;
};

// Schedules one online change for the rewrites of a table and, after it, of all its partitions.
// Returns false, having changed nothing, if they must run in the statement's transaction instead.
[[nodiscard]] bool try_rewrite_column_online(DdlContext& ddl,
                                             std::span<const ColumnRewriteRequest> requests);

// The same for a rewrite that gives every row the deadline of pending.expiry. Precondition: no row
// of `table` has a deadline, since one that passed during the rewrite would not reach the copy.
[[nodiscard]] bool try_set_deadlines_online(DdlContext& ddl, const Relation& table,
                                            PendingExpiry pending);

// Schedules an online rewrite that changes no value, and so only frees those of dropped columns.
// Throws 55P03 if another change of `table` is pending.
void rewrite_rows_online(DdlContext& ddl, const Relation& table);

// Waits until the change is complete. After an error or an interruption of any kind, removes it and
// rethrows. It may stay pending only after a TransactionError other than TransactionLimitError.
// Overwrites context.catalog. Resets `memory`, unless it is null, after each step.
// `block_locks` are those of the block that waits for the change, if there is one.
void run_online_change(StatementContext& context, Oid table_oid, Oid pending_oid,
                       RequestMemory* memory = nullptr, TransactionClient* client = nullptr,
                       SessionLocks* block_locks = nullptr);
// Does nothing unless the change is pending.
void remove_online_change(StatementContext& context, Oid table_oid, Oid pending_oid);

}  // namespace quorate::sql

#pragma once

// Runs a session's work in outermost frames, and retries it. See journal/statement-frames.md.

#include <absl/functional/function_ref.h>

#include "sql/session/session_state.h"

namespace quorate::sql {

// Calls `action`, which plans, with the catalog of the transaction's snapshot or, before its first
// query, of a temporary snapshot. If that one lags and causes an error, `action` is called again.
void run_with_catalog(SessionState& session, SnapshotRequest request,
                      absl::FunctionRef<void()> action);
// Calls `action` in a frame without a view, taking the transaction's snapshot if necessary. Here
// and below, a retry undoes all that a Subtransaction covers and the output, and calls it again.
void run_with_snapshot(SessionState& session, bool is_for_write, absl::FunctionRef<void()> action);
// The same, after SessionTransaction::open_attempt(), for an `action` that only plans a statement.
// At READ COMMITTED, the block depends on the plan's schema objects only from its execution on.
void plan_in_frame(SessionState& session, bool is_for_write, absl::FunctionRef<void()> action);
// Calls `action` in a frame with the view of `portal`, creating that if its statement is a query.
// A retry rewinds the portal. The view lasts as long as the portal may read rows.
void run_in_portal(SessionState& session, Portal& portal, absl::FunctionRef<void()> action);
// The same, for an `action` that opens the portal's execution and reads no row.
void open_in_portal(SessionState& session, Portal& portal, absl::FunctionRef<void()> action);

// Within a frame, for routines that may write. If they do not, that is a negative answer.
void run_as_write(SessionState& session, absl::FunctionRef<void()> action);

}  // namespace quorate::sql

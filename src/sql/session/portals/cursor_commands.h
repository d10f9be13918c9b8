#pragma once

#include <memory>
#include <string>

#include "sql/session/session_state.h"

struct PgQuery__ClosePortalStmt;
struct PgQuery__FetchStmt;

namespace quorate::sql {

// Null unless FETCH can read from `portal`.
[[nodiscard]] std::shared_ptr<const Plan> find_cursor_plan(const Portal& portal);

// `portal` holds the DECLARE statement and its parameters.
void run_declare_command(SessionState& session, Portal& portal);
// Call before the commit. Stores the remaining rows of the transaction's cursors WITH HOLD, and
// returns whether it had any such cursor.
bool materialize_holdable_cursors(SessionState& session);
// `portal` holds FETCH or MOVE. Sends the result and returns false or, for a FETCH with
// `has_row_limit`, stores the rows in `portal` and returns true.
[[nodiscard]] bool run_fetch_command(SessionState& session, Portal& portal, bool has_row_limit);
// Call in the frame of each command that reads from `cursor`, unless its rows are materialized.
void prepare_cursor_execution(SessionState& session, Portal& cursor);
// These three run within a routine. The first needs a new cursor that has its parameters.
void open_nested_cursor(SessionState& session, Portal& cursor);
// Throws unless the routine may move or close it.
[[nodiscard]] Portal& resolve_nested_cursor(SessionState& session, std::string_view name);
void fetch_nested_rows(SessionState& session, Portal& cursor, const PgQuery__FetchStmt& command,
                       absl::FunctionRef<void(std::span<const Value>)> visit_row);

// Returns the command tag.
[[nodiscard]] std::string run_close_command(SessionState& session,
                                            const PgQuery__ClosePortalStmt& command);

// Completes the Bind of a query. A SELECT keeps seeing the rows as they are now.
void open_bound_query(SessionState& session, Portal& portal);

}  // namespace quorate::sql

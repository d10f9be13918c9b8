#pragma once

#include <string>

#include "sql/session/session_state.h"

struct PgQuery__DeallocateStmt;

namespace quorate::sql {

// These return the command tag.
[[nodiscard]] std::string run_prepare_command(SessionState& session, const ParsedStatement& parsed);
[[nodiscard]] std::string run_deallocate_command(SessionState& session,
                                                 const PgQuery__DeallocateStmt& command);

// Turns the portal of an EXECUTE into one of the prepared statement, with the arguments' values.
void bind_execute_command(SessionState& session, Portal& portal);

}  // namespace quorate::sql

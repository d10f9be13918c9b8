#pragma once

#include <string_view>

#include "sql/session/session_state.h"

namespace quorate::sql {

// Runs the statements of a Query message, and commits unless a transaction block stays open.
void run_simple_query(SessionState& session, std::string_view text);

}  // namespace quorate::sql

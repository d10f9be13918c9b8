#pragma once

#include <string_view>

#include "sql/session/session_state.h"

namespace quorate::sql {

// Runs the statements of a Query message, and commits unless a transaction block stays open.
void run_simple_query(SessionState& session, std::string_view text);

// Sends the notice 42622 for each name in `text` that is truncated.
void report_long_identifiers(SessionState& session, std::string_view text);

}  // namespace quorate::sql

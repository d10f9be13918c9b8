#pragma once

#include "sql/session/session_state.h"

namespace quorate::sql {

// Runs CALL or DO. Stores the output parameters, if there are any, as the row of `portal`.
void run_procedure_command(SessionState& session, Portal& portal);

}  // namespace quorate::sql

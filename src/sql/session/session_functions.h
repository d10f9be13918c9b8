#pragma once

namespace quorate::sql {

class FunctionRegistry;

// Adds version, current_user, current_setting, pg_sleep and the other functions of the session.
// Those that need more than its settings throw 0A000 on the sequencer, which then declines.
void register_session_functions(FunctionRegistry& registry);

}  // namespace quorate::sql

#pragma once

#include <memory>

#include "sql/routines/routine_host.h"
#include "sql/session/statements/statement_environment.h"

namespace quorate::sql {

// The host of a replay, whose `environment` has the origin's roles and settings. It declines
// whatever needs the origin's session.
[[nodiscard]] std::unique_ptr<RoutineHost> create_replay_host(StatementEnvironment& environment);

}  // namespace quorate::sql

#pragma once

#include <memory>

#include "sql/routines/routine_host.h"

namespace quorate::sql {

// The host of a context that cannot reach a session. It runs routines only in a MaintenanceScope.
[[nodiscard]] std::unique_ptr<RoutineHost> create_maintenance_host(StatementContext& context);

}  // namespace quorate::sql

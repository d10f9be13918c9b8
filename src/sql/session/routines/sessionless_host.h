#pragma once

#include <memory>

#include "sql/routines/routine_host.h"

namespace quorate::sql {

// The host of a context that cannot reach a session, as in a MaintenanceScope or a subscription.
// Its routines keep one snapshot, and have the effects that the context's ExecutionIdentity
// permits.
[[nodiscard]] std::unique_ptr<RoutineHost> create_sessionless_host(StatementContext& context);

}  // namespace quorate::sql

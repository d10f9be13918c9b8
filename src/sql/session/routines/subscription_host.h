#pragma once

#include <memory>

#include "sql/routines/routine_host.h"

namespace quorate::sql {

// The host of a subscription's worker, whose triggers may write rows.
[[nodiscard]] std::unique_ptr<RoutineHost> create_subscription_host(StatementContext& context);

}  // namespace quorate::sql

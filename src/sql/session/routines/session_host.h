#pragma once

#include <memory>

#include "sql/catalog/routine_runner.h"

namespace quorate::sql {

// For SchemaService::create_routine_runner. Its routines use the session of `context`, if it has
// one.
[[nodiscard]] std::unique_ptr<RoutineRunner> create_routine_runner(StatementContext& context);

}  // namespace quorate::sql

#pragma once

#include "sql/catalog/routine_runner.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

// As RoutineRunner::call_trigger(), for suppress_redundant_updates_trigger(),
// tsvector_update_trigger() and tsvector_update_trigger_column().
[[nodiscard]] Value call_builtin_trigger(const TriggerCall& call, const StatementContext& context);

}  // namespace quorate::sql

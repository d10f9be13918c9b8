#pragma once

#include "sql/planner/plan.h"

namespace quorate::sql {

// The allow-list of CompiledRequest: whether an execution of `plan` only reads and writes rows,
// with built-in functions, and so never needs a retry of the statement alone.
[[nodiscard]] bool is_compilable_plan(const Plan& plan);

}  // namespace quorate::sql

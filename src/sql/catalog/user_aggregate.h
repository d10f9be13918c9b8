#pragma once

#include "sql/catalog/routine.h"

namespace quorate::sql {

// `function` calls a Routine with an AggregateDefinition, and must outlive the result. The result
// needs an EvaluationScope.
[[nodiscard]] std::unique_ptr<Accumulator> make_user_accumulator(const ResolvedFunction& function);

}  // namespace quorate::sql

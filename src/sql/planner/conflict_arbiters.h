#pragma once

#include <span>
#include <vector>

#include "sql/expression/plan_node.h"

namespace quorate::sql {

// The candidates of `target` whose predicates its conditions imply for the values `parameters`.
// Throws 42P10 if there is none.
[[nodiscard]] std::vector<const Index*> select_arbiters(const ConflictTarget& target,
                                                        std::span<const Value> parameters,
                                                        EvaluationContext& context);

[[noreturn]] void throw_missing_arbiter();

}  // namespace quorate::sql

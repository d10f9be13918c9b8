#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "sql/executor/plan_instance.h"

namespace quorate::sql {

// The rows of EXPLAIN: lines of text, or one JSON document. Precondition: body.explain is set.
[[nodiscard]] std::vector<std::string> explain_plan(const PlanBody& body,
                                                    const PlanStatistics& statistics,
                                                    std::chrono::nanoseconds execution_time,
                                                    const EvaluationContext& context);

}  // namespace quorate::sql

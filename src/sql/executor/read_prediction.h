#pragma once

#include <vector>

#include "sql/planner/plan.h"
#include "transaction/read_prefetch.h"

namespace quorate::sql {

// Their blocks must fit the smallest block cache.
inline constexpr std::size_t max_predicted_read_count = 64;

// Appends the reads of `plan` whose keys are constants or parameters, until `reads` has
// max_predicted_read_count elements. It appends none if the role lacks a privilege, and has no
// effect on any transaction. An execution may make other reads. Throws what `get_parameter` throws.
void predict_reads(const Plan& plan, Oid role_oid,
                   absl::FunctionRef<Value(std::size_t index)> get_parameter,
                   std::vector<PredictedRead>& reads);

}  // namespace quorate::sql

#pragma once

#include <memory>

#include "sql/executor/scan_worker.h"

namespace quorate::sql {

// Captures what workers need to run `root`. Returns null if they cannot. The rest of the scan is
// `remaining_ratio` times what `instance` has done, which decides the hash tables that it completes
// for them now.
[[nodiscard]] std::unique_ptr<WorkerSetup> prepare_workers(PlanInstance& instance,
                                                           const PlanNode& root,
                                                           const PlanNode& driving_scan,
                                                           double remaining_ratio);

}  // namespace quorate::sql

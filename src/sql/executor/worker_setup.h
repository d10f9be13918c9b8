#pragma once

#include <memory>

#include "sql/executor/scan_worker.h"

namespace quorate::sql {

// Captures what workers need to run `root` and the expressions of parent_details. Returns null if
// they cannot. The rest of the scan is `remaining_ratio` times what `instance` has done, which
// decides the hash tables that it completes for them now. With `may_change_settings`, the session
// may run other statements while the workers are ahead of it.
[[nodiscard]] std::unique_ptr<WorkerSetup> prepare_workers(
    PlanInstance& instance, const PlanNode& root, const PlanNode& driving_scan,
    std::span<const NodeDetails> parent_details, double remaining_ratio, bool may_change_settings);

}  // namespace quorate::sql

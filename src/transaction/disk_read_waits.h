#pragma once

#include "replication/commit_stages.h"

namespace quorate {

// The process's histogram of the times for which a fiber has waited for one round of disk reads.
// Unlike a request's whole time on disk, it does not depend on the query. Both are thread-safe.
void record_disk_read_wait(Duration wait);
[[nodiscard]] StageHistogram get_disk_read_waits();

}  // namespace quorate

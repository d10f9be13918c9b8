#pragma once

#include <cstddef>
#include <vector>

#include "certification/key_interval_set.h"
#include "transaction/conflict_history.h"
#include "transaction/workspace/workspace.h"

namespace quorate {

// A transaction that has written this many keys is large.
inline constexpr std::size_t min_large_key_count = 1024;

// Few enough intervals for one request that contain the rows of `intervals`. Omits the catalog,
// which many unrelated transactions read.
[[nodiscard]] std::vector<KeyInterval> cover_rows(std::vector<KeyInterval> intervals);
// The same for the written keys.
[[nodiscard]] std::vector<KeyInterval> cover_written_rows(const WriteBuffer& writes);
// Adds the rows that `workspace` has written, and those that it has read and certifies.
void extend_key_cover(KeyCover& cover, const Workspace& workspace);

}  // namespace quorate

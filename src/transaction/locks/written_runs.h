#pragma once

#include <cstddef>
#include <vector>

#include "certification/key_interval_set.h"
#include "storage/snapshot.h"
#include "transaction/workspace/write_buffer.h"

namespace quorate {

// Ascending intervals that contain the rows of `snapshot` which `writes` changes, and no other one.
// With `includes_new_keys`, they contain the other written keys too. Only if their keys exceed
// `max_size` bytes are they widened. Blocks on the disk.
[[nodiscard]] std::vector<KeyInterval> list_written_runs(const WriteBuffer& writes,
                                                         const Snapshot& snapshot,
                                                         bool includes_new_keys,
                                                         std::size_t max_size);

}  // namespace quorate

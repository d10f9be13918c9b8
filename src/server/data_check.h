#pragma once

// What one node reads for a comparison. Each function uses thread_count background threads, and
// blocks. It ends early with an error status if `check_interrupts` throws.

#include <cstddef>
#include <functional>

#include "storage/storage.h"

namespace quorate {

// The result of compute_checksum().
absl::StatusOr<DataChecksum> compute_checksum_in_parallel(
    const Snapshot& snapshot, std::size_t thread_count,
    const std::function<void()>& check_interrupts);

absl::Status verify_files_in_parallel(Storage& storage, std::size_t thread_count,
                                      const std::function<void()>& check_interrupts);

}  // namespace quorate

#pragma once

#include <cstddef>

#include "replication/submission.h"

namespace quorate {

// A larger read-set is replaced by fewer, wider ranges.
inline constexpr std::size_t max_read_set_size = std::size_t{1} << 20U;
// Larger mutations are staged, because other commits wait while one entry is sent and certified.
inline constexpr std::size_t staging_threshold = std::size_t{2} << 20U;
// The same for a transaction that cannot be revalidated, which staging usually requires.
inline constexpr std::size_t max_direct_mutations_size =
    max_submission_size - 4 * max_read_set_size;
inline constexpr std::size_t max_mutations_size = std::size_t{1} << 30U;
// Includes overwritten and rolled-back versions.
inline constexpr std::size_t max_write_buffer_size = std::size_t{4} << 30U;
// Further increments are ordinary writes.
inline constexpr std::size_t max_merged_key_count = 64;
// Row reads and writes of one execution on the sequencer.
inline constexpr std::size_t max_forwarded_operation_count = 20'000;

}  // namespace quorate

#pragma once

#include <cstddef>

#include "replication/submission.h"

namespace quorate {

// A larger read-set is replaced by fewer, wider ranges.
inline constexpr std::size_t max_read_set_size = std::size_t{1} << 20U;
// Larger mutations are staged, because other commits wait while one entry is sent and certified.
inline constexpr std::size_t staging_threshold = std::size_t{2} << 20U;
// More log records are staged too, which spreads them over entries. The change feed has 65,534
// positions in an entry, and a record may need two.
inline constexpr std::size_t max_direct_log_record_count = 32'000;
// The staging_threshold of a transaction that cannot be revalidated, which staging usually
// requires.
inline constexpr std::size_t max_direct_mutations_size =
    max_submission_size - 4 * max_read_set_size;
inline constexpr std::size_t max_mutations_size = std::size_t{1} << 30U;
// Includes overwritten and rolled-back versions.
inline constexpr std::size_t max_write_buffer_size = std::size_t{4} << 30U;
// The fragments of an origin that has died stay for this long.
inline constexpr std::chrono::hours fragment_lifetime{1};

// A transaction that has used more keys, about 4,000, is not replayed.
inline constexpr std::size_t max_command_trace_size = std::size_t{64} << 10U;
// The same for the sequencer's replay of a batch, and separately for the batch's inputs and
// results.
inline constexpr std::size_t max_batch_trace_size = std::size_t{1} << 20U;
// A statement with fewer input rows is replayed as a whole.
inline constexpr std::size_t min_batch_row_count = 32;
// The same for the rows that a range scan has read.
inline constexpr std::size_t min_scanned_batch_row_count = 1024;
// A batch whose parameters exceed max_replay_size is replayed only on its origin.
inline constexpr std::size_t max_batch_parameter_size = std::size_t{32} << 20U;
// The sequencer's protocol thread waits while it queues for their keys.
inline constexpr std::size_t max_batch_row_count = 16'384;
// Applies to a replay's commands, to its result and to its writes.
inline constexpr std::size_t max_replay_size = std::size_t{256} << 10U;
// Leaves room for planning statements that the sequencer has not seen.
inline constexpr Duration max_replay_processor_time = std::chrono::milliseconds(25);
// From its arrival at the sequencer. This bounds the work for clients that have left.
inline constexpr Duration max_replay_delay = std::chrono::seconds(1);

}  // namespace quorate

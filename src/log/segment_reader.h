#pragma once

#include <optional>
#include <vector>

#include "common/file_system.h"
#include "log/extent_list.h"

namespace quorate::log_format {

struct ReadRequest {
  SequenceNumber first_sequence_number;
  std::size_t max_bytes = 0;
  // The first batch need only contain first_sequence_number.
  bool allows_earlier_start = false;
  // False drops the bytes that were read from the page cache.
  bool keeps_cache = true;
  bool allows_damaged_header = false;
};

struct ReadResult {
  SharedBytes batches;
  // Set if they reach the end of the extent.
  std::optional<SequenceNumber> next_sequence_number;
  // For the extent's index.
  std::vector<SparseIndex::Entry> index_entries;
};

// The disk work of Log::read(), within one extent.
absl::StatusOr<ReadResult> read_batches(FileSystem& file_system, const ReadRange& range,
                                        const ReadRequest& request);

}  // namespace quorate::log_format

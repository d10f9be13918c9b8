#pragma once

// Reads the segments of releases before 0.4.0: a sync marker, a header, then batches back to back.

#include "log/segment.h"

namespace quorate::log_format {

// In each function, `path` is for messages.
absl::StatusOr<SegmentHeader> read_unframed_header(File& file, std::string_view path);
// Its end_offset is the file's size, which may include a torn tail.
absl::StatusOr<SegmentTail> find_unframed_tail(File& file, std::string_view path);
// Reads from the start of a batch, and removes checksum_mask from each checksum.
absl::StatusOr<std::string> read_unframed_batches(File& file, std::uint64_t checksum_mask,
                                                  std::uint64_t offset, std::size_t max_size);

}  // namespace quorate::log_format

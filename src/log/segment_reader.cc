#include "log/segment_reader.h"

#include <algorithm>

#include "common/status_macros.h"
#include "log/segment.h"

namespace quorate::log_format {

absl::StatusOr<ReadResult> read_batches(FileSystem& file_system, const ReadRange& range,
                                        const ReadRequest& request) {
  QUORATE_DECLARE_OR_RETURN(segment, request.allows_damaged_header
                                         ? open_damaged_segment(file_system, range.segment_id)
                                         : open_segment(file_system, range.segment_id));
  RecordScanner scanner(segment, range.first_batch.offset, range.end_offset);
  SparseIndex::Entry next = range.first_batch;
  ReadResult result;
  const auto read_next_batch = [&]() -> absl::StatusOr<Batch> {
    QUORATE_DECLARE_OR_RETURN(batch, scanner.read_next_batch());
    if (!batch || batch->get_header().first_sequence_number != next.sequence_number) {
      return absl::DataLossError(
          fmt::format("\"{}\" has no valid batch for entry {} at offset {}",
                      file_system.get_path(format_segment_name(range.segment_id)),
                      next.sequence_number, next.offset));
    }
    if (scanner.get_offset() / SparseIndex::stride != next.offset / SparseIndex::stride) {
      result.index_entries.push_back(next);
    }
    next = {batch->get_last_position().sequence_number + 1, scanner.get_offset()};
    return *std::move(batch);
  };

  Batch first_batch;
  std::uint64_t start_offset = 0;
  while (next.sequence_number <= request.first_sequence_number) {
    start_offset = next.offset;
    QUORATE_DECLARE_OR_RETURN(batch, read_next_batch());
    first_batch = std::move(batch);
  }
  if (!request.allows_earlier_start &&
      first_batch.get_header().first_sequence_number != request.first_sequence_number) {
    return absl::InvalidArgumentError(
        fmt::format("no batch starts at entry {}", request.first_sequence_number));
  }
  result.batches = first_batch.get_bytes();
  if (result.batches.size() < request.max_bytes) {
    std::string bytes;
    bytes.reserve(std::min(request.max_bytes, range.end_offset - start_offset));
    bytes += result.batches.get_view();
    // The result ends before a later batch that is corrupt; the next read reports it.
    while (next.sequence_number <= range.last_sequence_number) {
      scanner.limit_batch_size(request.max_bytes - bytes.size());
      const absl::StatusOr<Batch> batch = read_next_batch();
      if (!batch.ok()) {
        break;
      }
      bytes += batch->get_bytes().get_view();
    }
    result.batches = SharedBytes(std::move(bytes));
  }
  if (next.sequence_number > range.last_sequence_number) {
    result.next_sequence_number = next.sequence_number;
  }
  if (!request.keeps_cache) {
    // The last bytes read stay cached until the extent ends: the next read seeks through them.
    segment.file->drop_cache(0, result.next_sequence_number ? range.end_offset : start_offset);
  }
  return result;
}

}  // namespace quorate::log_format

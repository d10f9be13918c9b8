#pragma once

// The layout of one segment file: a sync marker, a header, then batches back to back.

#include <optional>
#include <string>
#include <vector>

#include "log/log.h"

namespace quorate::log_format {

struct SegmentDescriptor {
  std::uint64_t id = 0;
  // The position just before the segment's first batch.
  LogPosition base_position;
  // The file offsets of the first batch, and just past the last one.
  std::uint64_t data_offset = 0;
  std::uint64_t end_offset = 0;

  void serialize(auto& archive) { archive(id, base_position, data_offset, end_offset); }
};

// What the log's user must know about a prefix of the log without reading it.
struct LogSummary {
  LogPosition last_position;
  std::vector<LogPosition> epoch_starts;

  [[nodiscard]] bool is_continued_by(const Batch& batch) const;
  void add_batch(const Batch& batch);
  // Makes epoch_starts describe only the entries after base_position.
  void trim_epoch_starts(LogPosition base_position);
  void serialize(auto& archive) {
    std::string_view unused_field;
    archive(last_position, epoch_starts, unused_field);
  }
};

// Offsets of some batches of a segment, so that a read scans a bounded distance.
class SparseIndex {
 public:
  struct Entry {
    SequenceNumber sequence_number;
    std::uint64_t offset = 0;
  };
  static constexpr std::uint64_t stride = std::uint64_t{128} << 10U;

  explicit SparseIndex(const SegmentDescriptor& segment)
      : entries_{{segment.base_position.sequence_number + 1, segment.data_offset}} {}

  // Ignores an entry that is less than `stride` past the last one.
  void add_entry(Entry entry);
  // The last entry at or before sequence_number, which must be after the segment's base.
  [[nodiscard]] Entry find_preceding_entry(SequenceNumber sequence_number) const;

 private:
  std::vector<Entry> entries_;
};

// XORs `mask` into the checksum of each of the consecutive batches in `bytes`. The last one may be
// truncated or invalid.
void toggle_checksum_mask(std::string& bytes, std::uint64_t mask);

// Iterates over the checksum-verified batches of a file range.
class BatchScanner {
 public:
  BatchScanner(File& file, std::uint64_t checksum_mask, std::uint64_t offset,
               std::uint64_t end_offset, std::size_t chunk_size)
      : file_(file),
        checksum_mask_(checksum_mask),
        offset_(offset),
        end_offset_(end_offset),
        chunk_size_(chunk_size) {}

  // Returns nullopt at the end of the range, or at a truncated or corrupt batch.
  absl::StatusOr<std::optional<Batch>> read_next_batch();
  // Like read_next_batch(), without I/O. The result follows the previous batch in the same buffer.
  std::optional<Batch> take_buffered_batch();
  // The offset just past the last batch returned.
  [[nodiscard]] std::uint64_t get_offset() const { return offset_; }

 private:
  absl::Status buffer_at_least(std::size_t byte_count);

  File& file_;
  std::uint64_t checksum_mask_;
  std::uint64_t offset_;
  std::uint64_t end_offset_;
  std::size_t chunk_size_;
  SharedBytes buffer_;
};

std::string format_segment_name(std::uint64_t segment_id);
std::optional<std::uint64_t> parse_segment_name(std::string_view name);

struct SegmentHeader {
  std::uint64_t id = 0;
  // The segment that this one continues, and its final size. Zero for none.
  std::uint64_t previous_id = 0;
  std::uint64_t previous_size = 0;
  // The log just before this segment.
  LogSummary summary;
  // Random in a recycled file, and otherwise zero. The file's earlier contents follow its last
  // batch, and include rows that users chose. Without the mask, they cannot pass as a batch.
  std::uint64_t checksum_mask = 0;

  // Where the stored record ends. An earlier release may have encoded more than this one would.
  std::uint64_t data_offset = 0;

  [[nodiscard]] SegmentDescriptor describe_empty_segment() const {
    return {id, summary.last_position, data_offset, data_offset};
  }
  void serialize(auto& archive) {
    archive(id, previous_id, previous_size, summary);
    if (archive.has_trailing_fields(checksum_mask != 0)) {
      archive(checksum_mask);
    }
  }
};

// Writes the header and sync marker of an empty segment, and sets data_offset. Does not sync.
absl::Status write_segment_header(File& file, SegmentHeader& header);
absl::StatusOr<SegmentHeader> read_segment_header(File& file, std::string_view path);
// Returns DataLoss if the file is missing, or its header is corrupt or names another segment.
absl::StatusOr<SegmentHeader> read_segment_header(FileSystem& file_system, std::uint64_t id);

// Records that the bytes before synced_offset were durable before this call, which distinguishes
// damage from a torn tail. Does not sync.
absl::Status write_sync_marker(File& file, std::uint64_t synced_offset);

// The active segment, open for appending.
struct RecoveredSegment {
  std::shared_ptr<File> file;
  SegmentDescriptor descriptor;
  SparseIndex index;
  LogSummary summary;
  std::uint64_t checksum_mask = 0;
  // Not OK if synced batches are lost.
  absl::Status damage;
};

// Reads a segment's valid batches, as far as last_sequence_number. Changes nothing on disk.
absl::StatusOr<RecoveredSegment> scan_segment(FileSystem& file_system, std::uint64_t id,
                                              SequenceNumber last_sequence_number);
// Makes the scanned batches durable, and durably removes everything after them.
absl::Status remove_segment_tail(const RecoveredSegment& segment);

}  // namespace quorate::log_format

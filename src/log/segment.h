#pragma once

// The contents of one segment file: a header, then a note and batches for each write. A segment of
// a release before 0.4.0 is unframed: it has no sector trailers and no notes, and is only read.

#include <algorithm>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/file_system.h"
#include "log/extent_list.h"
#include "log/sector.h"

namespace quorate::log_format {

// Of manifests and segments.
inline constexpr std::uint32_t format_version = 4;

// Of the copies in the manifest and in frames, the one with the highest version is current.
struct VersionedMetadata {
  std::uint64_t version = 0;
  std::string bytes;

  void serialize(auto& archive) { archive(version, bytes); }
};

// The first record of a frame: what the write changes besides appending batches.
struct FrameNote {
  LogPosition stable_position;
  std::optional<VersionedMetadata> metadata;
  std::optional<SequenceNumber> truncation_sequence_number;

  void serialize(auto& archive) { archive(stable_position, metadata, truncation_sequence_number); }
};

struct SegmentHeader {
  std::uint64_t id = 0;
  // Those of the segment that this one continues. An unframed header has only their segment_id and
  // end_offset.
  std::vector<Extent> previous_extents;
  // The log just before this segment.
  LogSummary summary;
  // Only in a prepared segment, which may be newer than the manifest.
  VersionedMetadata metadata;

  bool is_framed = true;
  // Only in an unframed segment: XORed into the checksum of each batch.
  std::uint64_t checksum_mask = 0;
  // Where the header ends.
  std::uint64_t data_offset = 0;

  [[nodiscard]] Extent describe_empty_extent() const {
    return {id, summary.last_position, data_offset, data_offset};
  }
  void serialize(auto& archive) {
    archive(id, previous_extents, summary);
    if (archive.has_trailing_fields(metadata.version != 0)) {
      archive(metadata);
    }
  }
};

std::string format_segment_name(std::uint64_t segment_id);
std::optional<std::uint64_t> parse_segment_name(std::string_view name);

// The payload of a segment's first frame.
std::string encode_segment_header(const SegmentHeader& header);
// The payload of every other frame is this, and then batch_tag before each batch.
std::string encode_frame_note(const FrameNote& note);
inline constexpr std::string_view batch_tag = "B";

struct Segment {
  std::shared_ptr<File> file;
  SegmentHeader header;
};

// Returns DataLoss if the file is missing, or its header is corrupt or names another segment.
absl::StatusOr<Segment> open_segment(FileSystem& file_system, std::uint64_t id);
// The same, but a corrupt header becomes a framed one that has only its id. Every sector of a frame
// names its segment too.
absl::StatusOr<Segment> open_damaged_segment(FileSystem& file_system, std::uint64_t id);

// Iterates over the checksum-verified records between two file offsets.
class RecordScanner {
 public:
  // Empty at the end of the range, or at a truncated or corrupt record.
  using Record = std::variant<std::monostate, FrameNote, Batch>;

  RecordScanner(const Segment& segment, std::uint64_t offset, std::uint64_t end_offset);

  absl::StatusOr<Record> read_next_record();
  // Skips the notes.
  absl::StatusOr<std::optional<Batch>> read_next_batch();
  // From now on, a larger batch ends the range, and is not read.
  void limit_batch_size(std::size_t max_size) {
    max_batch_size_ = std::min(max_batch_size_, max_size);
  }
  // The file offset just past the last record returned.
  [[nodiscard]] std::uint64_t get_offset() const;

 private:
  // Returns false if the range has fewer valid bytes.
  absl::StatusOr<bool> buffer_at_least(std::size_t byte_count);
  void consume_bytes(std::size_t byte_count);
  // Each reads the record that follows `prefix_size` bytes of the buffer.
  absl::StatusOr<Record> read_batch(std::size_t prefix_size);
  absl::StatusOr<Record> read_note(std::size_t prefix_size);

  const Segment& segment_;
  // Payload offsets, if the segment is framed.
  std::uint64_t offset_;
  std::uint64_t end_offset_;
  std::size_t max_batch_size_ = Batch::max_size;
  SharedBytes buffer_;
};

struct ScannedSegment {
  Segment segment;
  // Only this segment's.
  ExtentList extents;
  // The latest ones in its notes.
  VersionedMetadata metadata;
  LogPosition stable_position;
  // With damage, it ends after the last valid record.
  SegmentTail tail;
};

// Reads a segment's valid records. Changes nothing on disk.
absl::StatusOr<ScannedSegment> scan_segment(FileSystem& file_system, std::uint64_t id);

}  // namespace quorate::log_format

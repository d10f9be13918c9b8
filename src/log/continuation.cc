#include "log/continuation.h"

#include <ranges>
#include <set>

#include "common/status_macros.h"
#include "log/segment.h"

namespace quorate::log_format {
namespace {

// Receives the records of the log in the order in which they were written.
class Continuation {
 public:
  explicit Continuation(LogPosition position)
      : extents_({.base_position = position}, {.last_position = position}) {}

  // Records are missing here. They may have truncated the entries so far, and replaced them.
  void record_gap() {
    follows_gap_ = extents_.get_last_sequence_number() > get_base();
    has_open_extent_ = false;
  }

  void truncate_after(SequenceNumber last_kept) {
    if (last_kept < extents_.get_last_sequence_number() && !follows_gap_) {
      extents_.start_extent(std::max(last_kept, get_base()), 0, 0);
    }
    has_open_extent_ = false;
  }

  // The previous segment may be missing, or have lost its end.
  void start_segment(LogPosition base_position) {
    const SequenceNumber last_kept = base_position.sequence_number;
    if (last_kept > get_base() &&
        (last_kept > extents_.get_last_sequence_number() ||
         extents_.summarize_prefix(last_kept).last_position != base_position)) {
      record_gap();
    } else {
      follows_gap_ = false;
      truncate_after(last_kept);
    }
  }

  void add_batch(const Batch& batch, std::uint64_t segment_id, std::uint64_t offset,
                 std::uint64_t end_offset) {
    const LogSummary& summary = extents_.get_summary();
    if (!summary.is_continued_by(batch) ||
        (follows_gap_ && batch.get_header().epoch != summary.last_position.epoch)) {
      record_gap();
      return;
    }
    if (!std::exchange(has_open_extent_, true)) {
      extents_.start_extent(extents_.get_last_sequence_number(), segment_id, offset);
    }
    extents_.add_batch(batch, offset);
    extents_.set_end_offset(end_offset);
    follows_gap_ = false;
  }

  [[nodiscard]] const ExtentList& get_extents() const { return extents_; }

 private:
  [[nodiscard]] SequenceNumber get_base() const {
    return extents_.get_base_position().sequence_number;
  }

  ExtentList extents_;
  bool has_open_extent_ = false;
  bool follows_gap_ = false;
};

// Returns the offset past the last record.
absl::StatusOr<std::uint64_t> scan_records(const Segment& segment, std::uint64_t offset,
                                           std::uint64_t file_size, Continuation& continuation) {
  for (RecordScanner scanner(segment, offset, file_size);; offset = scanner.get_offset()) {
    const absl::StatusOr<RecordScanner::Record> record = scanner.read_next_record();
    if (absl::IsDataLoss(record.status())) {
      return offset;
    }
    QUORATE_RETURN_IF_ERROR(record.status());
    if (const auto* batch = std::get_if<Batch>(&*record)) {
      continuation.add_batch(*batch, segment.header.id, offset, scanner.get_offset());
    } else if (const auto* note = std::get_if<FrameNote>(&*record); note == nullptr) {
      return offset;
    } else if (note->truncation_sequence_number) {
      continuation.truncate_after(*note->truncation_sequence_number);
    }
  }
}

absl::Status scan_frames(const Segment& segment, Continuation& continuation) {
  const SegmentHeader& header = segment.header;
  QUORATE_DECLARE_OR_RETURN(file_size, segment.file->get_size());
  if (header.data_offset == 0) {
    continuation.record_gap();
  } else {
    continuation.start_segment(header.summary.last_position);
  }
  for (std::uint64_t offset = header.data_offset;;) {
    if (offset != 0) {
      QUORATE_DECLARE_OR_RETURN(end_offset, scan_records(segment, offset, file_size, continuation));
      offset = std::max(end_offset, offset + 1);
    }
    QUORATE_DECLARE_OR_RETURN(
        frame_offset, find_frame_start(*segment.file, header.id, std::max(offset, sector_size)));
    if (!frame_offset || !header.is_framed) {
      return absl::OkStatus();
    }
    continuation.record_gap();
    offset = *frame_offset;
  }
}

}  // namespace

absl::StatusOr<ExtentList> find_continuation(FileSystem& file_system, LogPosition position) {
  QUORATE_DECLARE_OR_RETURN(entries, file_system.list_files());
  std::set<std::uint64_t> ids;
  for (const DirectoryEntry& entry : entries) {
    if (const auto id = parse_segment_name(entry.name)) {
      ids.insert(*id);
    }
  }
  std::vector<Segment> segments;
  for (const std::uint64_t id : std::views::reverse(ids)) {
    QUORATE_DECLARE_OR_RETURN(segment, open_damaged_segment(file_system, id));
    const SegmentHeader& header = segments.emplace_back(std::move(segment)).header;
    if (header.data_offset != 0 &&
        header.summary.last_position.sequence_number <= position.sequence_number) {
      break;
    }
  }
  Continuation continuation(position);
  for (const Segment& segment : std::views::reverse(segments)) {
    QUORATE_RETURN_IF_ERROR(scan_frames(segment, continuation));
  }
  return continuation.get_extents();
}

}  // namespace quorate::log_format

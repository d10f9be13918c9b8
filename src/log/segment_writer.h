#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <string_view>

#include "log/log.h"
#include "log/segment.h"

namespace quorate::log_format {

// Writes blank sectors between two offsets. Does not sync.
absl::Status write_blank_sectors(File& file, std::uint64_t offset, std::uint64_t end_offset);

// Appends frames to the active segment.
//
// It writes a frame's first sector only when the frame's other sectors, and the one after it, are
// valid on the disk. So after a power loss, find_segment_tail() meets an old sector before any
// invalid one.
class SegmentWriter {
 public:
  explicit SegmentWriter(const LogOptions& options)
      : segment_size_(round_up(options.segment_size, sector_size)),
        preallocation_size_(options.preallocation_size) {}

  // Durably writes the header to `file`, which holds only durable sectors of other segments.
  absl::Status start_segment(std::shared_ptr<File> file, const SegmentHeader& header);
  // Makes the scanned records durable, and durably removes everything after them. Returns false if
  // the segment is damaged or unframed, and so takes no further frame.
  absl::StatusOr<bool> resume_segment(const ScannedSegment& scanned);
  // Durably appends the concatenation of `parts`.
  absl::Status write_frame(std::span<const std::string_view> parts);

  // True if a frame with that payload belongs in a new segment.
  [[nodiscard]] bool is_full_for(std::uint64_t payload_size) const;
  // The payload that fills the segment.
  [[nodiscard]] std::uint64_t get_remaining_payload_size() const {
    return to_payload_offset(segment_size_ - std::min(segment_size_, end_offset_));
  }
  [[nodiscard]] std::uint64_t get_segment_id() const { return segment_id_; }
  [[nodiscard]] std::uint64_t get_end_offset() const { return end_offset_; }
  // May overlap write_frame().
  absl::Status check_path() const { return file_->check_path(); }
  // Thread-safe.
  [[nodiscard]] std::uint64_t get_sync_count() const { return sync_count_; }

 private:
  // The size to which a file is extended whose frames end at end_offset.
  [[nodiscard]] std::uint64_t compute_file_size(std::uint64_t end_offset) const;
  // Writes the sectors of a frame. With `first_sector`, stores that one there instead.
  absl::Status write_sectors(std::span<const std::string_view> parts, std::uint64_t frame_end,
                             std::string* first_sector);
  absl::Status sync_file();

  std::uint64_t segment_size_;
  std::uint64_t preallocation_size_;
  std::shared_ptr<File> file_;
  std::uint64_t segment_id_ = 0;
  std::uint64_t data_offset_ = 0;
  std::uint64_t end_offset_ = 0;
  // Every sector before it is valid on the disk.
  std::uint64_t file_size_ = 0;
  std::string buffer_;
  std::atomic<std::uint64_t> sync_count_ = 0;
};

}  // namespace quorate::log_format

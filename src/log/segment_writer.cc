#include "log/segment_writer.h"

#include <algorithm>

#include "common/status_macros.h"

namespace quorate::log_format {
namespace {

constexpr std::uint64_t page_size = 4096;
constexpr std::uint64_t max_write_size = std::uint64_t{256} << 10U;
// Linux sizes a page-cache folio by the write that creates it, and every later sync of a few
// kilobytes walks the whole folio.
constexpr std::uint64_t max_blank_write_size = std::uint64_t{32} << 10U;

// Pads the last payload in `buffer`, which starts at sector_index, and adds its trailer.
void finish_sector(std::string& buffer, std::size_t sector_index, std::uint64_t offset,
                   const SectorTrailer& trailer) {
  buffer.resize(sector_index + sector_size);
  write_sector_trailer(std::span(buffer).last<sector_size>(), offset, trailer);
}

void append_blank_sectors(std::string& buffer, std::uint64_t offset, std::uint64_t end_offset) {
  for (; offset < end_offset; offset += sector_size) {
    finish_sector(buffer, buffer.size(), offset, {});
  }
}

}  // namespace

absl::Status write_blank_sectors(File& file, std::uint64_t offset, std::uint64_t end_offset) {
  for (std::string buffer; offset < end_offset; offset += buffer.size()) {
    buffer.clear();
    append_blank_sectors(buffer, offset,
                         std::min(end_offset, round_up(offset + 1, max_blank_write_size)));
    QUORATE_RETURN_IF_ERROR(file.write_bytes(offset, buffer));
  }
  return absl::OkStatus();
}

absl::Status SegmentWriter::start_segment(std::shared_ptr<File> file, const SegmentHeader& header) {
  QUORATE_DECLARE_OR_RETURN(file_size, file->get_size());
  file_ = std::move(file);
  segment_id_ = header.id;
  end_offset_ = 0;
  file_size_ = file_size / sector_size * sector_size;
  const std::string payload = encode_segment_header(header);
  QUORATE_RETURN_IF_ERROR(write_frame({{std::string_view(payload)}}));
  data_offset_ = end_offset_;
  return absl::OkStatus();
}

absl::StatusOr<bool> SegmentWriter::resume_segment(const ScannedSegment& scanned) {
  const SegmentHeader& header = scanned.segment.header;
  file_ = scanned.segment.file;
  segment_id_ = header.id;
  data_offset_ = header.data_offset;
  end_offset_ = scanned.tail.end_offset;
  // After a failed sync, Linux keeps the unwritten pages in the cache and marks them clean.
  // Rewriting them makes the next sync cover them.
  for (std::uint64_t offset = std::max(data_offset_, scanned.tail.synced_offset);
       offset < end_offset_; offset += max_write_size) {
    QUORATE_DECLARE_OR_RETURN(bytes,
                              file_->read(offset, std::min(max_write_size, end_offset_ - offset)));
    QUORATE_RETURN_IF_ERROR(file_->write_bytes(offset, bytes));
  }
  // Left in place, the sectors of a torn frame could complete another torn frame.
  const bool is_writable = header.is_framed && scanned.tail.damage.ok();
  file_size_ = is_writable ? compute_file_size(end_offset_) : end_offset_;
  if (is_writable) {
    // A start must succeed on a full disk.
    QUORATE_DECLARE_OR_RETURN(file_size, file_->get_size());
    file_size_ = std::min(file_size_, file_size / sector_size * sector_size);
  }
  QUORATE_RETURN_IF_ERROR(write_blank_sectors(*file_, end_offset_, file_size_));
  QUORATE_RETURN_IF_ERROR(sync_file());
  QUORATE_RETURN_IF_ERROR(file_->resize(file_size_));
  QUORATE_RETURN_IF_ERROR(sync_file());
  return is_writable;
}

absl::Status SegmentWriter::write_frame(std::span<const std::string_view> parts) {
  std::uint64_t payload_size = 0;
  for (const std::string_view part : parts) {
    payload_size += part.size();
  }
  const std::uint64_t frame_end = end_offset_ + compute_frame_size(payload_size);
  // The header needs no order, because the manifest lists the segment only after its sync.
  const bool defers_first_sector = frame_end >= file_size_ && end_offset_ > 0;
  std::string first_sector;
  QUORATE_RETURN_IF_ERROR(
      write_sectors(parts, frame_end, defers_first_sector ? &first_sector : nullptr));
  if (frame_end + preallocation_size_ >= file_size_) {
    const std::uint64_t file_size = std::max(file_size_, compute_file_size(frame_end));
    QUORATE_RETURN_IF_ERROR(
        write_blank_sectors(*file_, std::max(frame_end, file_size_), file_size));
    file_size_ = file_size;
  }
  if (defers_first_sector) {
    QUORATE_RETURN_IF_ERROR(sync_file());
    QUORATE_RETURN_IF_ERROR(file_->write_bytes(end_offset_, first_sector));
  }
  end_offset_ = frame_end;
  return sync_file();
}

absl::Status SegmentWriter::write_sectors(std::span<const std::string_view> parts,
                                          std::uint64_t frame_end, std::string* first_sector) {
  std::string_view part;
  buffer_.clear();
  for (std::uint64_t offset = end_offset_; offset < frame_end; offset += sector_size) {
    if (offset % max_write_size == 0 && !buffer_.empty()) {
      QUORATE_RETURN_IF_ERROR(file_->write_bytes(offset - buffer_.size(), buffer_));
      buffer_.clear();
    }
    const std::size_t sector_index = buffer_.size();
    for (std::size_t free_size = sector_payload_size;
         free_size > 0 && !(part.empty() && parts.empty());) {
      if (part.empty()) {
        part = parts.front();
        parts = parts.subspan(1);
      }
      const std::string_view piece = part.substr(0, free_size);
      buffer_ += piece;
      part.remove_prefix(piece.size());
      free_size -= piece.size();
    }
    finish_sector(
        buffer_, sector_index, offset,
        {static_cast<std::uint32_t>(segment_id_), end_offset_, offset + sector_size == frame_end});
    if (first_sector != nullptr && offset == end_offset_) {
      *first_sector = buffer_;
      buffer_.clear();
    }
  }
  const std::uint64_t buffer_offset = frame_end - buffer_.size();
  // The kernel would read the old contents of a page that is only partly overwritten.
  append_blank_sectors(buffer_, frame_end, std::min(file_size_, round_up(frame_end, page_size)));
  return file_->write_bytes(buffer_offset, buffer_);
}

bool SegmentWriter::is_full_for(std::uint64_t payload_size) const {
  // A larger frame extends the segment instead, so that little of the file stays unused.
  return end_offset_ > data_offset_ &&
         end_offset_ + std::min(compute_frame_size(payload_size), preallocation_size_) >=
             segment_size_;
}

std::uint64_t SegmentWriter::compute_file_size(std::uint64_t end_offset) const {
  const std::uint64_t min_size = end_offset + sector_size;
  return std::max(
      min_size, std::min(segment_size_, round_up(min_size + 2 * preallocation_size_, sector_size)));
}

absl::Status SegmentWriter::sync_file() {
  absl::Status status = file_->sync();
  ++sync_count_;
  return status;
}

}  // namespace quorate::log_format

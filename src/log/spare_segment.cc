#include "log/spare_segment.h"

#include <algorithm>

#include "common/status_macros.h"

namespace quorate::log_format {
namespace {

constexpr std::string_view spare_name = "spare";
// Small writes, synced one by one, keep the disk's queue short for the log writer's syncs.
constexpr std::uint64_t chunk_size = std::uint64_t{256} << 10U;
// Linux sizes a page-cache folio by the write that creates it, and every later sync of a few
// kilobytes walks the whole folio.
constexpr std::size_t write_size = std::size_t{32} << 10U;

}  // namespace

absl::Status SpareSegment::fill_with_zeros(std::uint64_t target_size) {
  if (is_complete_ || target_size <= filled_size_) {
    return absl::OkStatus();
  }
  if (!incomplete_file_) {
    QUORATE_DECLARE_OR_RETURN(file,
                              file_system_.open_file(spare_name, OpenMode::create_if_missing));
    QUORATE_RETURN_IF_ERROR(file->resize(0));
    incomplete_file_ = file;
  }
  const std::string zeros(std::min(chunk_size, segment_size_), '\0');
  while (filled_size_ < target_size) {
    const std::string_view chunk = std::string_view(zeros).substr(0, segment_size_ - filled_size_);
    for (std::size_t offset = 0; offset < chunk.size(); offset += write_size) {
      QUORATE_RETURN_IF_ERROR(
          incomplete_file_->write_bytes(filled_size_ + offset, chunk.substr(offset, write_size)));
    }
    QUORATE_RETURN_IF_ERROR(incomplete_file_->sync());
    filled_size_ += chunk.size();
  }
  if (filled_size_ == segment_size_) {
    incomplete_file_.reset();
    filled_size_ = 0;
    is_recycled_ = false;
    is_complete_ = true;
  }
  return absl::OkStatus();
}

absl::Status SpareSegment::recycle_segment(std::string_view name) {
  incomplete_file_.reset();
  QUORATE_RETURN_IF_ERROR(file_system_.rename_file(name, spare_name));
  QUORATE_RETURN_IF_ERROR(file_system_.sync_directory());
  is_recycled_ = true;
  is_complete_ = true;
  return absl::OkStatus();
}

absl::StatusOr<SpareSegment::SegmentFile> SpareSegment::create_segment_file(std::string_view name) {
  bool is_recycled = false;
  if (is_complete_) {
    is_recycled = is_recycled_;
    QUORATE_RETURN_IF_ERROR(file_system_.rename_file(spare_name, name));
    is_complete_ = false;
  }
  QUORATE_DECLARE_OR_RETURN(file, file_system_.open_file(name, OpenMode::create_if_missing));
  QUORATE_RETURN_IF_ERROR(file_system_.sync_directory());
  return SegmentFile{file, is_recycled};
}

}  // namespace quorate::log_format

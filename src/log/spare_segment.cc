#include "log/spare_segment.h"

#include <algorithm>

#include "common/status_macros.h"
#include "log/segment_writer.h"

namespace quorate::log_format {
namespace {

constexpr std::string_view spare_name = "spare";
// Small writes, synced one by one, keep the disk's queue short for the log writer's syncs.
constexpr std::uint64_t chunk_size = std::uint64_t{256} << 10U;

}  // namespace

SpareSegment::SpareSegment(FileSystem& file_system, std::uint64_t segment_size)
    : file_system_(file_system), segment_size_(round_up(segment_size, sector_size)) {}

absl::Status SpareSegment::fill_with_blank_sectors(std::uint64_t target_size) {
  if (is_complete_ || target_size <= filled_size_) {
    return absl::OkStatus();
  }
  if (!incomplete_file_) {
    QUORATE_DECLARE_OR_RETURN(file,
                              file_system_.open_file(spare_name, OpenMode::create_if_missing));
    QUORATE_RETURN_IF_ERROR(file->resize(0));
    incomplete_file_ = file;
  }
  while (filled_size_ < target_size) {
    const std::uint64_t end_offset = std::min(filled_size_ + chunk_size, segment_size_);
    QUORATE_RETURN_IF_ERROR(write_blank_sectors(*incomplete_file_, filled_size_, end_offset));
    QUORATE_RETURN_IF_ERROR(incomplete_file_->sync());
    filled_size_ = end_offset;
  }
  if (filled_size_ == segment_size_) {
    incomplete_file_.reset();
    filled_size_ = 0;
    is_complete_ = true;
  }
  return absl::OkStatus();
}

absl::Status SpareSegment::recycle_segment(std::string_view name) {
  incomplete_file_.reset();
  QUORATE_RETURN_IF_ERROR(file_system_.rename_file(name, spare_name));
  QUORATE_RETURN_IF_ERROR(file_system_.sync_directory());
  is_complete_ = true;
  return absl::OkStatus();
}

absl::StatusOr<std::shared_ptr<File>> SpareSegment::create_segment_file(std::string_view name) {
  if (is_complete_) {
    QUORATE_RETURN_IF_ERROR(file_system_.rename_file(spare_name, name));
    is_complete_ = false;
  }
  QUORATE_DECLARE_OR_RETURN(file, file_system_.open_file(name, OpenMode::create_if_missing));
  QUORATE_RETURN_IF_ERROR(file_system_.sync_directory());
  return file;
}

}  // namespace quorate::log_format

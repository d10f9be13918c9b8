#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "common/file_system.h"

namespace quorate::log_format {

// A file that becomes the next segment: an evicted one, or else one that is filled with blank
// sectors. Overwriting allocated blocks changes no file system metadata, so syncing them waits for
// no journal commit (journal/log.md). Calls of create_segment_file() do not overlap each other. One
// thread calls the rest.
class SpareSegment {
 public:
  SpareSegment(FileSystem& file_system, std::uint64_t segment_size);

  // Extends the file to target_size, which is at most the segment size.
  absl::Status fill_with_blank_sectors(std::uint64_t target_size);
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  // False if the spare is complete, or partly filled.
  [[nodiscard]] bool is_missing() const { return !is_complete_ && filled_size_ == 0; }
  // Makes the evicted, framed segment `name` the spare. Precondition: is_missing().
  absl::Status recycle_segment(std::string_view name);
  // Renames the spare to `name` if it is complete, and otherwise creates an empty file.
  absl::StatusOr<std::shared_ptr<File>> create_segment_file(std::string_view name);

 private:
  FileSystem& file_system_;
  std::uint64_t segment_size_;
  // While true, the file belongs to create_segment_file().
  std::atomic<bool> is_complete_ = false;
  std::shared_ptr<File> incomplete_file_;
  std::uint64_t filled_size_ = 0;
};

}  // namespace quorate::log_format

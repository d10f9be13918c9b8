#pragma once

#include <memory>
#include <optional>

#include "common/file_system.h"
#include "common/identifiers.h"

namespace quorate::log_format {

// The latest position that is known to be stable. A power loss may leave an earlier one or none.
// Not thread-safe.
class StablePositionFile {
 public:
  explicit StablePositionFile(FileSystem& file_system) : file_system_(file_system) {}

  // Zero if there is none.
  [[nodiscard]] LogPosition read_position() const;
  absl::Status write_position(LogPosition position);

 private:
  FileSystem& file_system_;
  std::shared_ptr<File> file_;
  std::optional<LogPosition> written_position_;
};

}  // namespace quorate::log_format

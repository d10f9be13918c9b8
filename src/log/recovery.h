#pragma once

#include <optional>

#include "log/manifest.h"
#include "log/segment.h"

namespace quorate::log_format {

struct RecoveredLog {
  // As stored.
  Manifest manifest;
  // Absent if the manifest lists no segment.
  std::optional<RecoveredSegment> active_segment;
};

// Loads the manifest, classifies the directory's condition, and unless read-only, removes a torn
// tail and the segment files that are not part of the log. Safe to interrupt at any point.
absl::StatusOr<RecoveredLog> recover_log(FileSystem& file_system, ManifestStore& manifest_store,
                                         const LogOptions& options);

}  // namespace quorate::log_format

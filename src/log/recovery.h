#pragma once

#include <optional>

#include "log/manifest.h"
#include "log/segment.h"

namespace quorate::log_format {

struct RecoveredLog {
  // As stored, with the current metadata, but without the active segment's extents.
  Manifest manifest;
  // Absent if the log has no segment.
  std::optional<ScannedSegment> active_segment;
};

// Loads the manifest, classifies the directory's condition, and unless read-only, stores that and
// removes the segment files that are not part of the log. Safe to interrupt at any point.
absl::StatusOr<RecoveredLog> recover_log(FileSystem& file_system, ManifestStore& manifest_store,
                                         const LogOptions& options);

}  // namespace quorate::log_format

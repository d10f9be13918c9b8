#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "log/log.h"
#include "log/segment.h"

namespace quorate::log_format {

// Decides which segment files belong to the log.
struct Manifest {
  LogCondition condition = LogCondition::empty;
  std::string description;
  VersionedMetadata metadata;
  std::uint64_t next_segment_id = 1;
  // Oldest first. Those of the last segment, which is the active one, may be outdated.
  std::vector<Extent> extents;
  // The file of next_segment_id is durable. Once it has a header, it is the active segment.
  bool is_next_segment_prepared = false;

  void serialize(auto& archive) {
    archive(condition, description, metadata.bytes, next_segment_id, extents);
    if (archive.has_trailing_fields(true)) {
      archive(metadata.version);
    }
    if (archive.has_trailing_fields(true)) {
      archive(is_next_segment_prepared);
    }
  }
};

// Stores the manifest in two files, overwritten in place and synced one after the other. A power
// loss can tear only one of them, and damage to one loses nothing. Unlike write-and-rename, this
// needs no file system journal commit. Not thread-safe.
class ManifestStore {
 public:
  struct LoadResult {
    // Absent if neither file is valid.
    std::optional<Manifest> manifest;
    // The manifest was written to a file with another identity.
    bool is_copy = false;
    // Why there is no manifest, or which file is a copy.
    std::string description;
  };

  // Must be called once, before store(). With read_write, creates missing files.
  absl::StatusOr<LoadResult> load(FileSystem& file_system, AccessMode access_mode);
  // After a failure other than a full disk, every later call fails too.
  absl::Status store(const Manifest& manifest);
  // True if the last call has failed, so that the files may hold its manifest or an earlier one.
  [[nodiscard]] bool has_failed() const { return !failure_.ok(); }
  absl::Status check_paths() const;
  // Thread-safe.
  [[nodiscard]] std::uint64_t get_sync_count() const { return sync_count_; }

 private:
  struct ManifestFile {
    std::shared_ptr<File> file;
    std::uint64_t identity = 0;
  };

  // In writing order. The last one always holds a durable, valid manifest when store() starts.
  std::array<ManifestFile, 2> files_;
  std::uint64_t generation_ = 0;
  std::atomic<std::uint64_t> sync_count_ = 0;
  absl::Status failure_;
};

}  // namespace quorate::log_format

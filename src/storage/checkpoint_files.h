#pragma once

// A checkpoint's directory as one byte stream, on the donor and on the joiner.

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>

#include "storage/directory_remover.h"
#include "storage/storage.h"

namespace quorate {

// Takes over `directory`, and removes it when the result is destroyed or on failure.
absl::StatusOr<std::shared_ptr<const Checkpoint>> open_checkpoint(
    std::filesystem::path directory, StorageState state, std::shared_ptr<DirectoryRemover> remover);

// Receives a checkpoint into one directory, and resumes after a restart. Not thread-safe.
class StagingDirectory {
 public:
  explicit StagingDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  // See Storage::begin_staging() and Storage::stage_chunk().
  absl::StatusOr<std::uint64_t> begin(const CheckpointManifest& manifest);
  absl::Status append_chunk(std::uint64_t offset, std::string_view chunk);
  // Makes the complete files durable, ends the staging and returns the state that they should hold.
  absl::StatusOr<StorageState> finish();
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  absl::Status reset_files(const CheckpointManifest& manifest);

  std::filesystem::path path_;
  std::optional<CheckpointManifest> manifest_;
  std::uint64_t staged_size_ = 0;
};

// Syncs a file or a directory.
absl::Status sync_path(const std::filesystem::path& path);
// Succeeds if `path` does not exist.
absl::Status remove_tree(const std::filesystem::path& path);

}  // namespace quorate

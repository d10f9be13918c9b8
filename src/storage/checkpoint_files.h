#pragma once

// A checkpoint's directory as one byte stream, on the donor and on the joiner.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>

#include "storage/background_io.h"
#include "storage/database.h"

namespace quorate {

// A checkpoint whose files are hard links in one directory.
class DirectoryCheckpoint final : public Checkpoint {
 public:
  using FileVerifier = std::function<absl::Status(const std::filesystem::path&)>;

  // Takes over `directory`, and removes it when the result is destroyed or on failure. The stream
  // ends with the files of `live_file_names`, in that order. A file's last bytes are returned only
  // if it passes `verify_file`.
  static absl::StatusOr<std::shared_ptr<DirectoryCheckpoint>> open(
      std::filesystem::path directory, StorageState state,
      std::span<const std::string> live_file_names, std::shared_ptr<BackgroundIo> io,
      FileVerifier verify_file);
  ~DirectoryCheckpoint() override { background_io_->remover.remove_directory(directory_); }

  [[nodiscard]] const CheckpointManifest& get_manifest() const override { return manifest_; }
  [[nodiscard]] absl::StatusOr<std::string> read_chunk(std::uint64_t offset,
                                                       std::size_t max_size) const override;
  void release_prefix(std::uint64_t size) override;
  // The size of the retained table files that `database_directory` no longer holds.
  [[nodiscard]] std::uint64_t measure_replaced_size(
      const std::filesystem::path& database_directory) const;

 private:
  DirectoryCheckpoint(std::filesystem::path directory, std::shared_ptr<BackgroundIo> io)
      : directory_(std::move(directory)), background_io_(std::move(io)) {}

  std::filesystem::path directory_;
  std::shared_ptr<BackgroundIo> background_io_;
  FileVerifier verify_file_;
  CheckpointManifest manifest_;
  // The index of the first file of `live_file_names`.
  std::size_t first_table_file_index_ = 0;
  // Held during a read, so that its file is not truncated.
  mutable std::mutex mutex_;
  std::size_t released_file_count_ = 0;
  std::uint64_t released_size_ = 0;
};

// Receives a checkpoint into one directory, and resumes after a restart. Only
// remove_if_superseded() is thread-safe.
class StagingDirectory {
 public:
  // Complete table files are verified in the background, verification_batch_size bytes at a time,
  // while later ones arrive and the page cache still has them.
  StagingDirectory(std::filesystem::path path, DatabaseEngine& engine, FileRemover& remover,
                   std::uint64_t verification_batch_size = std::uint64_t{256} << 20U)
      : path_(std::move(path)),
        engine_(engine),
        remover_(remover),
        verification_batch_size_(verification_batch_size) {}

  // See Storage::begin_staging() and Storage::stage_chunk().
  absl::StatusOr<std::uint64_t> begin(const CheckpointManifest& manifest);
  absl::Status append_chunk(std::uint64_t offset, std::string_view chunk);
  // Verifies and syncs the complete files, ends the staging and returns the state that they should
  // hold.
  absl::StatusOr<StorageState> finish();
  // Removes a checkpoint, also that of an earlier process, that the applied entries have reached,
  // unless its transfer continues.
  void remove_if_superseded(SequenceNumber applied_sequence_number);
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::uint64_t get_missing_size() const {
    return manifest_ ? manifest_->get_total_size() - staged_size_ : 0;
  }

 private:
  absl::Status reset_files(const CheckpointManifest& manifest);
  [[nodiscard]] std::string read_staged_manifest() const;
  [[nodiscard]] std::optional<SequenceNumber> read_staged_sequence_number() const;
  void start_verification_if_due();
  void wait_for_verification();

  std::filesystem::path path_;
  DatabaseEngine& engine_;
  FileRemover& remover_;
  std::uint64_t verification_batch_size_;
  // Guards the directory and the next two members.
  std::mutex mutex_;
  // The position of the checkpoint in the directory. Zero if it is unreadable.
  std::optional<SequenceNumber> staged_sequence_number_ = read_staged_sequence_number();
  std::optional<MonotonicTime> last_use_time_;
  std::optional<CheckpointManifest> manifest_;
  std::uint64_t staged_size_ = 0;
  // The first files of the manifest, which `verification_` or an earlier batch covers.
  std::size_t verified_file_count_ = 0;
  std::uint64_t verified_size_ = 0;
  absl::Status verification_status_;
  std::future<absl::Status> verification_;
};

// Syncs a file or a directory.
absl::Status sync_path(const std::filesystem::path& path);
absl::Status drop_from_page_cache(const std::filesystem::path& path);
// Succeeds if `path` does not exist.
absl::Status remove_tree(const std::filesystem::path& path);

}  // namespace quorate

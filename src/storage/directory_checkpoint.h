#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <utility>

#include "storage/background_checksum.h"
#include "storage/background_io.h"
#include "storage/checkpoint_files.h"

namespace quorate {

// A checkpoint whose files are hard links in one directory.
class DirectoryCheckpoint final : public Checkpoint {
 public:
  using FileVerifier = std::function<absl::Status(const std::filesystem::path&)>;

  // Takes over `directory`, and removes it on failure. The stream ends with the files of
  // `live_file_names`, in that order. A file's last bytes are returned only if it passes
  // `verify_file`, which runs ahead of the reads and so also fills the page cache.
  static absl::StatusOr<std::shared_ptr<DirectoryCheckpoint>> open(
      std::filesystem::path directory, StorageState state,
      std::span<const std::string> live_file_names, std::shared_ptr<BackgroundIo> io,
      FileVerifier verify_file);
  [[nodiscard]] static bool has_lease(const std::filesystem::path& directory);
  // Returns the recipient and the checkpoint of an earlier process. Null without a lease.
  static std::pair<NodeId, std::shared_ptr<DirectoryCheckpoint>> reopen(
      std::filesystem::path directory, std::shared_ptr<BackgroundIo> io, FileVerifier verify_file);
  ~DirectoryCheckpoint() override;

  [[nodiscard]] const CheckpointManifest& get_manifest() const override { return manifest_; }
  [[nodiscard]] absl::StatusOr<std::string> read_chunk(std::uint64_t offset,
                                                       std::size_t max_size) const override;
  void release_prefix(std::uint64_t size) override;
  [[nodiscard]] std::uint64_t get_released_size() const override {
    return index_.get_start_offset(released_file_count_);
  }
  // For an incremental checkpoint, before it is shared. stored_rows is at its position. Releasing
  // the whole stream cancels the computation.
  void start_checksum(std::shared_ptr<const Snapshot> stored_rows, int thread_count);
  [[nodiscard]] absl::StatusOr<std::optional<DataChecksum>> get_checksum() const override;
  absl::Status store_lease(NodeId recipient) override;
  void keep_for_restart() override { is_kept_ = true; }
  // The size of the retained table files that `database_directory` no longer holds.
  [[nodiscard]] std::uint64_t measure_replaced_size(
      const std::filesystem::path& database_directory) const;

 private:
  DirectoryCheckpoint(std::filesystem::path directory, std::shared_ptr<BackgroundIo> io,
                      FileVerifier verify_file)
      : directory_(std::move(directory)),
        background_io_(std::move(io)),
        verify_file_(std::move(verify_file)) {}

  [[nodiscard]] std::filesystem::path get_file_path(std::size_t file_index) const {
    return directory_ / manifest_.files[file_index].name;
  }
  void start_verifications(std::size_t file_index, std::uint64_t offset) const;

  std::filesystem::path directory_;
  std::shared_ptr<BackgroundIo> background_io_;
  FileVerifier verify_file_;
  CheckpointManifest manifest_;
  StreamIndex index_;
  // The index of the first file of `live_file_names`.
  std::size_t first_table_file_index_ = 0;
  std::atomic<bool> is_kept_ = false;
  // An incremental checkpoint has one of these. The second is from an earlier process.
  std::optional<BackgroundChecksum> checksum_;
  std::optional<DataChecksum> stored_checksum_;
  // Held during a read, so that its file is not truncated.
  mutable std::mutex mutex_;
  // By file index.
  mutable std::map<std::size_t, std::shared_future<absl::Status>> verifications_;
  std::atomic<std::size_t> released_file_count_ = 0;
};

}  // namespace quorate

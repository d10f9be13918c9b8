#pragma once

#include <cstdint>
#include <filesystem>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "storage/background_checksum.h"
#include "storage/checkpoint_files.h"
#include "storage/database.h"
#include "storage/file_remover.h"

namespace quorate {

// Receives a checkpoint into one directory, and resumes after a restart. Only
// remove_if_superseded() is thread-safe.
class StagingDirectory {
 public:
  // Complete table files are verified in the background, at least verification_batch_size bytes at
  // a time, while later ones arrive and the page cache still has them.
  StagingDirectory(std::filesystem::path path, DatabaseEngine& engine, FileRemover& remover,
                   std::uint64_t verification_batch_size = std::uint64_t{32} << 20U)
      : path_(std::move(path)),
        engine_(engine),
        remover_(remover),
        verification_batch_size_(verification_batch_size) {}
  ~StagingDirectory() { discard_combination(); }

  // See the staging methods of Storage. Repeating begin() for a complete stream verifies it, which
  // leaves no such work for finish().
  absl::StatusOr<std::uint64_t> begin(const CheckpointManifest& manifest);
  absl::Status append_chunk(std::uint64_t offset, std::string_view chunk);
  absl::Status record_donor(NodeId donor) const;
  [[nodiscard]] std::optional<StagedCheckpoint> read_staged_checkpoint() const;
  absl::StatusOr<bool> combine_increment(std::shared_ptr<Database> database,
                                         const std::optional<DataChecksum>& expected_checksum);
  // Verifies the complete files, ends the staging and returns the state that they should
  // hold. The combination of an incremental checkpoint replaces them.
  absl::StatusOr<StorageState> finish();
  // Removes a checkpoint, also that of an earlier process, that the applied entries have reached,
  // unless its transfer continues.
  void remove_if_superseded(SequenceNumber applied_sequence_number);
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] std::uint64_t get_missing_size() const {
    return manifest_ ? index_.get_total_size() - staged_size_ : 0;
  }

 private:
  absl::Status reset_files(const CheckpointManifest& manifest);
  // Of the files up to the first incomplete one, including that.
  [[nodiscard]] std::uint64_t measure_written_size(const CheckpointManifest& manifest) const;
  // Discards the bytes that a power loss may have damaged, and returns the size of the others.
  absl::StatusOr<std::uint64_t> recover_files(const CheckpointManifest& manifest);
  [[nodiscard]] std::optional<SequenceNumber> read_staged_sequence_number() const;
  void start_verification_if_due();
  void wait_for_verification();
  void verify_remaining_files(const CheckpointManifest& manifest);
  // DatabaseDirectory removes it at the next start, by its prefix.
  [[nodiscard]] std::filesystem::path get_combination_path() const {
    return path_.parent_path() / "temporary-combination";
  }
  void discard_combination();
  absl::Status replace_files_with_combination();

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
  StreamIndex index_;
  std::uint64_t staged_size_ = 0;
  // The first files of the manifest, which `verification_` or an earlier batch covers.
  std::size_t verified_file_count_ = 0;
  absl::Status verification_status_;
  std::future<absl::Status> verification_;
  // Writes and reads the directory get_combination_path(), for manifest_.
  std::optional<BackgroundChecksum> combination_;
  bool has_expected_checksum_ = false;
};

}  // namespace quorate

#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <vector>

#include "storage/database.h"
#include "storage/directory_checkpoint.h"
#include "storage/staging_directory.h"

namespace quorate {

// The `database-N` in `directory` with the highest N. Throws std::filesystem::filesystem_error.
[[nodiscard]] std::filesystem::path find_current_database(const std::filesystem::path& directory);

// The storage's directory. The current database is the subdirectory `database-N` with the highest
// N, so one rename replaces it atomically, and the old one stays readable until it is closed.
class DatabaseDirectory {
 public:
  DatabaseDirectory(const DiskStorageOptions& options, std::shared_ptr<DatabaseEngine> engine,
                    std::shared_ptr<BackgroundIo> io);

  // Changes no file. All zero if there is no database.
  absl::StatusOr<StorageState> read_current_state(const RetainedEntries& entries);
  // One thread at a time calls these three. The first also removes what a crash left behind, once
  // it has validated the current database.
  absl::StatusOr<std::shared_ptr<Database>> open_current(const RetainedEntries& entries);
  absl::StatusOr<std::shared_ptr<Database>> replace_with_empty();
  // DataLoss: the staged checkpoint is damaged and has been removed; nothing else changed.
  absl::StatusOr<std::shared_ptr<Database>> replace_with_staged();

  // Precondition: `database` ingests nothing during the call.
  absl::StatusOr<std::shared_ptr<Checkpoint>> create_checkpoint(
      Database& database, SequenceNumber base_sequence_number);
  // Returns the leased checkpoints that open_current() found, once.
  std::vector<LeasedCheckpoint> take_leased_checkpoints(Database& database);
  // Releases every checkpoint that retains a table file which `database` has replaced, or whose
  // checksum is being computed, which retains all of them. Thread-safe.
  void release_outdated_checkpoints(const Database& database);
  [[nodiscard]] const StagingDirectory& get_staging() const { return staging_; }
  [[nodiscard]] StagingDirectory& get_staging() { return staging_; }
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  [[nodiscard]] std::filesystem::path get_database_path() const;
  // Returns the databases and the temporary directories without a lease. Sets database_number_ and
  // leased_paths_.
  absl::StatusOr<std::vector<std::filesystem::path>> list_databases();
  absl::Status check_recorded_damage();
  absl::Status verify_staged();
  [[nodiscard]] DirectoryCheckpoint::FileVerifier make_file_verifier(Database& database) const;
  void register_checkpoint(const std::shared_ptr<DirectoryCheckpoint>& checkpoint);
  absl::StatusOr<std::shared_ptr<Database>> replace_with(const std::filesystem::path& source);

  std::filesystem::path path_;
  std::function<void(const std::filesystem::path&)> preserve_damaged_database_;
  int checksum_thread_count_;
  std::shared_ptr<DatabaseEngine> engine_;
  std::shared_ptr<BackgroundIo> io_;
  StagingDirectory staging_;
  std::uint64_t database_number_ = 0;
  std::vector<std::filesystem::path> leased_paths_;
  std::atomic<std::uint64_t> checkpoint_count_ = 0;
  std::mutex checkpoints_mutex_;
  std::vector<std::weak_ptr<DirectoryCheckpoint>> checkpoints_;
};

}  // namespace quorate

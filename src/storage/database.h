#pragma once

// The on-disk engine under the recent tables and the row cache.

#include <filesystem>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "common/file_system.h"
#include "storage/discarded_ranges.h"
#include "storage/expiry_history.h"
#include "storage/storage.h"
#include "storage/storage_options.h"

namespace quorate {

// One directory of flushed rows. It changes only by ingest(), and compacts on threads of its own.
// Thread-safe.
class Database : public std::enable_shared_from_this<Database> {
 public:
  virtual ~Database() = default;

  // Adds the rows of `parts` and `state` atomically and durably. The rows ascend across all parts,
  // each of which another thread may read. An absent row is a removal, and `discarded_ranges` may
  // hide some rows. One call at a time. It may be repeated after Unavailable (compactions are
  // behind) and ResourceExhausted (the disk is full). Precondition: there is a part.
  virtual absl::Status ingest(std::span<RowIterator* const> parts,
                              const DiscardedRanges& discarded_ranges,
                              const StorageState& state) = 0;

  // These three must not overlap ingest(), and refer to the last one that succeeded.
  [[nodiscard]] virtual StorageState get_state() const = 0;
  // The snapshot keeps the database open. It returns the stored deadlines, and expired rows until a
  // compaction drops them. Its scans may return removals, as absent rows. While it exists,
  // compactions keep the rows that are live in `expiry`.
  [[nodiscard]] virtual std::shared_ptr<const Snapshot> take_snapshot(ExpiryState expiry) = 0;
  // Fills `directory`, which must not exist, with hard links. Returns the names of the table files,
  // starting with those that compaction should replace soonest. With a base_sequence_number other
  // than zero, see Storage::create_incremental_checkpoint().
  virtual absl::StatusOr<std::vector<std::string>> write_checkpoint(
      const std::filesystem::path& directory, SequenceNumber base_sequence_number) = 0;

  // Durably creates a database in `directory`, which must not exist, from this one's files and the
  // incremental checkpoint of which increment_path is the increment. Returns the checksum of its
  // rows. The caller removes `directory` after a failure.
  virtual absl::StatusOr<DataChecksum> write_combination(
      const std::filesystem::path& increment_path, const std::filesystem::path& directory,
      const std::stop_token& stop_token) = 0;

  // See Storage::verify_files().
  virtual absl::Status verify_files(FileSelector is_selected) = 0;
  // Records damage that was found in a file of a checkpoint, as a failed read does.
  virtual void report_damage(const absl::Status& status) = 0;

  [[nodiscard]] virtual const std::filesystem::path& get_directory() const = 0;
  [[nodiscard]] virtual FileSystem& get_file_system() const = 0;
  [[nodiscard]] virtual StorageStatistics get_statistics() const = 0;
  // Takes what blocks, indexes and filters need of `cache_size` bytes, and returns the rest.
  virtual std::size_t resize_caches(std::size_t cache_size) = 0;
  // Ends compactions for good, without waiting for them.
  virtual void stop_background_work() = 0;
  // Makes the destructor remove the directory.
  virtual void mark_obsolete() = 0;
};

// Thread-safe. DataLoss means that a file is damaged or missing.
class DatabaseEngine {
 public:
  virtual ~DatabaseEngine() = default;

  // Creates an empty database in a directory that does not exist.
  virtual absl::Status create_database(const std::filesystem::path& directory) = 0;
  // Changes no file. DataLoss: opening would fail, or delete rows that `entries` cannot restore.
  virtual absl::StatusOr<StorageState> validate_database(const std::filesystem::path& directory,
                                                         const RetainedEntries& entries) = 0;
  // Deletes the files that a crash has left behind.
  virtual absl::StatusOr<std::shared_ptr<Database>> open_database(
      const std::filesystem::path& directory) = 0;
  // Checks those bytes of one file of a checkpoint that opening it would not.
  virtual absl::Status verify_file(const std::filesystem::path& path) = 0;
};

}  // namespace quorate

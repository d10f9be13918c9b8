#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <vector>

#include <rocksdb/db.h>

#include "storage/rocks/database_options.h"
#include "storage/rocks/level_zero_compaction.h"
#include "storage/recent_table.h"
#include "storage/rocks/reclamation.h"
#include "storage/storage.h"

namespace quorate {

// rocksdb::DB::Open(), whose signature differs between releases.
rocksdb::Status open_rocksdb(const rocksdb::Options& options, const std::string& directory,
                             std::unique_ptr<rocksdb::DB>& database);

// One RocksDB directory. It changes only by ingesting sorted files, each with its StorageState, so
// it needs neither RocksDB's write-ahead log nor its memtable. Thread-safe.
class Database : public std::enable_shared_from_this<Database> {
 public:
  // Creates an empty database in a directory that does not exist.
  static absl::Status create(const std::filesystem::path& directory, DatabaseOptions options);
  static absl::StatusOr<std::shared_ptr<Database>> open(const std::filesystem::path& directory,
                                                        DatabaseOptions options);
  ~Database();

  // Durably adds `rows`, where an absent row is a removal. One call at a time.
  // The call may be repeated after Unavailable (compactions are behind) and ResourceExhausted (the
  // disk is full).
  absl::Status ingest(RowIterator& rows, const DiscardedRanges& discarded_ranges,
                      const StorageState& state);
  [[nodiscard]] absl::StatusOr<StorageState> read_state() const;
  // Precondition: `state` is what the last ingest() wrote. The snapshot keeps the database open.
  // It returns the stored deadlines, and expired rows until a compaction drops them. While it
  // exists, compactions keep the rows that are live in `expiry`.
  [[nodiscard]] std::shared_ptr<const Snapshot> take_snapshot(const StorageState& state,
                                                              ExpiryState expiry);

  // Fills `directory`, which must not exist, with hard links. Must not overlap ingest().
  absl::Status write_checkpoint(const std::filesystem::path& directory);
  // The names of the table files, starting with those that compaction should replace soonest.
  [[nodiscard]] std::vector<std::string> list_files_by_expected_lifetime() const;
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  // One thread at a time calls these two, which block while they compact.
  void compact_level_zero_if_due();
  void compact_expired_files();
  [[nodiscard]] StorageStatistics get_statistics() const;

  // Ends compactions for good.
  void stop_background_work();
  // Makes the destructor remove the directory.
  void mark_obsolete() { is_obsolete_ = true; }

 private:
  class DatabaseSnapshot;

  Database(std::filesystem::path directory, DatabaseOptions options);
  [[nodiscard]] bool is_disk_nearly_full() const;
  void adjust_background_rates();
  absl::Status record_damage(const rocksdb::Status& status) const;
  rocksdb::Status write_sorted_file(const std::string& path, RowIterator& rows,
                                    const DiscardedRanges& discarded_ranges,
                                    const StorageState& state);

  std::filesystem::path directory_;
  DatabaseOptions options_;
  std::shared_ptr<ExpiryHorizon> expiry_horizon_ = std::make_shared<ExpiryHorizon>();
  LevelZeroCompactor level_zero_compactor_;
  std::atomic<std::uint64_t> previous_trash_size_ = 0;
  std::atomic<std::uint64_t> peak_trash_size_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_obsolete_ = false;
  std::unique_ptr<rocksdb::DB> rocksdb_;
};

}  // namespace quorate

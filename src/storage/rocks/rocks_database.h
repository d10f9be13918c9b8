#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include <rocksdb/db.h>

#include "storage/damage_marker.h"
#include "storage/database.h"
#include "storage/rocks/column_families.h"
#include "storage/rocks/database_options.h"
#include "storage/rocks/level_zero_compaction.h"
#include "storage/rocks/reclamation.h"

namespace quorate {

enum class DatabaseMode : std::uint8_t {
  // Changes no file.
  read_only,
  read_write,
};

using FamilyHandles = std::map<std::string, std::shared_ptr<rocksdb::ColumnFamilyHandle>>;

// Opens every column family, and assigns them to `handles` by name.
rocksdb::Status open_rocksdb(const DatabaseOptions& options, const std::string& directory,
                             std::unique_ptr<rocksdb::DB>& database, FamilyHandles& handles,
                             DatabaseMode mode = DatabaseMode::read_write);

// One RocksDB directory. It changes only by ingesting sorted files, each with its StorageState, so
// it needs neither RocksDB's write-ahead log nor its memtable. Thread-safe.
class RocksDatabase final : public Database, public std::enable_shared_from_this<RocksDatabase> {
 public:
  static absl::Status create(const std::filesystem::path& directory, DatabaseOptions options);
  static absl::StatusOr<std::shared_ptr<RocksDatabase>> open(const std::filesystem::path& directory,
                                                             DatabaseOptions options,
                                                             DatabaseMode mode);
  // See DatabaseEngine::validate_database().
  static absl::StatusOr<StorageState> validate(const std::filesystem::path& directory,
                                               DatabaseOptions options,
                                               const RetainedEntries& entries);
  ~RocksDatabase() override;

  absl::Status ingest(RowIterator& rows, const DiscardedRanges& discarded_ranges,
                      const StorageState& state) override;
  [[nodiscard]] StorageState get_state() const override { return state_; }
  [[nodiscard]] std::shared_ptr<const Snapshot> take_snapshot(ExpiryState expiry) override;
  absl::StatusOr<std::vector<std::string>> write_checkpoint(
      const std::filesystem::path& directory) override;
  [[nodiscard]] const std::filesystem::path& get_directory() const override { return directory_; }
  [[nodiscard]] StorageStatistics get_statistics() const override;
  std::size_t resize_caches(std::size_t cache_size) override;
  void stop_background_work() override;
  void mark_obsolete() override { is_obsolete_ = true; }

 private:
  class DatabaseSnapshot;

  RocksDatabase(std::filesystem::path directory, DatabaseOptions options);
  [[nodiscard]] absl::StatusOr<StorageState> read_state() const;
  [[nodiscard]] std::vector<std::string> list_files_by_expected_lifetime() const;
  absl::Status load_families(FamilyHandles handles, DatabaseMode mode);
  [[nodiscard]] std::shared_ptr<const ColumnFamilies> get_families() const;
  // Adds the tables that have grown large to `families`, and appends their ranges to `moved`.
  rocksdb::Status create_due_families(ColumnFamilies& families,
                                      const DiscardedRanges& discarded_ranges,
                                      std::vector<DiscardedRange>& moved);
  void publish_families(ColumnFamilies families);
  [[nodiscard]] std::size_t count_backlog_files() const;
  [[nodiscard]] std::uint64_t sum_property(const std::string& name) const;
  void run_due_compactions();
  [[nodiscard]] bool is_disk_nearly_full() const;
  void adjust_background_rates();
  rocksdb::Status write_and_ingest(RowIterator& rows, const DiscardedRanges& discarded_ranges,
                                   const StorageState& state);

  std::filesystem::path directory_;
  DatabaseOptions options_;
  DamageMarker damage_marker_{directory_, options_.handle_damage};
  std::shared_ptr<ExpiryHorizon> expiry_horizon_ = std::make_shared<ExpiryHorizon>();
  LevelZeroCompactor level_zero_compactor_;
  std::atomic<std::uint64_t> previous_trash_size_ = 0;
  std::atomic<std::uint64_t> peak_trash_size_ = 0;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_obsolete_ = false;
  std::unique_ptr<rocksdb::DB> rocksdb_;
  mutable std::mutex families_mutex_;
  std::shared_ptr<const ColumnFamilies> families_;
  // Created for an ingestion that has not succeeded.
  FamilyHandles unused_families_;
  // The tables that the last ingestion wrote to the default column family.
  std::set<std::string> written_prefixes_;
  StorageState state_;
  std::chrono::steady_clock::time_point last_reclamation_time_ = std::chrono::steady_clock::now();
  std::jthread compaction_thread_;
};

}  // namespace quorate

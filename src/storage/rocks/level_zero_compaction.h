#pragma once

#include <random>

#include <rocksdb/db.h>

namespace quorate {

// Starts the compactions of level 0, ahead of RocksDB's own trigger. That fires at an ingestion,
// while a snapshot from before it is still open; the last level is then written twice, the second
// time to clear its sequence numbers. Not thread-safe. See journal/storage-cpu.md.
class LevelZeroCompactor {
 public:
  // RocksDB's own trigger, which takes over when its compactions are behind or a snapshot is old.
  static constexpr int backlog_file_count = 14;

  // Blocks while it compacts. Errors are left for the next ingestion to report.
  void compact_if_due(rocksdb::DB& database, bool is_disk_nearly_full);

 private:
  // Varies from compaction to compaction, so that the replicas do not all compact at once.
  std::size_t choose_file_count() { return std::uniform_int_distribution(6, 10)(random_); }

  std::minstd_rand random_{std::random_device()()};
  std::size_t due_file_count_ = choose_file_count();
};

[[nodiscard]] std::size_t count_level_zero_files(rocksdb::DB& database,
                                                 rocksdb::ColumnFamilyHandle* family);

}  // namespace quorate

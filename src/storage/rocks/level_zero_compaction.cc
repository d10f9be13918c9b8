#include "storage/rocks/level_zero_compaction.h"

#include <string>
#include <vector>

#include "storage/rocks/rocksdb_status.h"

namespace quorate {
namespace {

using Properties = rocksdb::DB::Properties;

// This many files are compacted early if they are at least as large as the level below, or if
// the disk is nearly full.
constexpr std::size_t min_file_count = 4;

}  // namespace

void LevelZeroCompactor::compact_if_due(rocksdb::DB& database, bool is_disk_nearly_full) {
  if (count_level_zero_files(database, database.DefaultColumnFamily()) < min_file_count) {
    return;
  }
  const std::uint64_t oldest_snapshot =
      get_integer_property(database, Properties::kOldestSnapshotSequence);
  const std::uint64_t base_level = get_integer_property(database, Properties::kBaseLevel);
  rocksdb::ColumnFamilyMetaData metadata;
  database.GetColumnFamilyMetaData(&metadata);
  std::vector<std::string> names;
  std::uint64_t total_size = 0;
  for (const rocksdb::SstFileMetaData& file : metadata.levels[0].files) {
    if (file.largest_seqno <= oldest_snapshot) {
      names.push_back(file.name);
      total_size += file.size;
    }
  }
  const bool is_due_early = is_disk_nearly_full || total_size >= metadata.levels[base_level].size;
  if (names.size() < (is_due_early ? min_file_count : due_file_count_)) {
    return;
  }
  rocksdb::CompactionOptions options;
  options.compression = rocksdb::kDisableCompressionOption;  // Use the level's own setting.
  options.output_file_size_limit = database.GetOptions().target_file_size_base;
  // More threads would finish sooner, but take the processors from clients in bursts.
  options.max_subcompactions = 1;
  // Fails at once while RocksDB compacts a file of level 0 or the base level.
  if (database.CompactFiles(options, names, static_cast<int>(base_level)).ok()) {
    due_file_count_ = choose_file_count();
  }
}

std::size_t count_level_zero_files(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family) {
  std::string count;
  return database.GetProperty(family, Properties::kNumFilesAtLevelPrefix + "0", &count)
             ? std::stoul(count)
             : 0;
}

}  // namespace quorate

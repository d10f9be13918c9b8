#include "storage/rocks/database_options.h"

#include <algorithm>
#include <bit>

#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/flush_block_policy.h>
#include <rocksdb/table.h>
#include <rocksdb/version.h>
#if ROCKSDB_MAJOR >= 8
#include <rocksdb/advanced_cache.h>
#endif

#include "storage/rocks/block_load_monitor.h"
#include "storage/rocks/level_zero_compaction.h"
#include "storage/rocks/prefix_filter.h"
#include "storage/rocks/table_file_system.h"
#include "storage/rocks/table_partitioner.h"

namespace quorate {
namespace {

constexpr std::size_t mebibyte = std::size_t{1} << 20U;

// The last level has nine tenths of the keys, and is asked mostly for keys that it holds. Smaller
// filters there let 1 in 18 absent keys pass instead of 1 in 100, and more often fit the cache.
class LevelFilterPolicy final : public rocksdb::FilterPolicy {
 public:
  [[nodiscard]] const char* Name() const override { return "QuorateLevelFilterPolicy"; }
  [[nodiscard]] const char* CompatibilityName() const override {
    return upper_levels_->CompatibilityName();
  }
  [[nodiscard]] rocksdb::FilterBitsBuilder* GetBuilderWithContext(
      const rocksdb::FilterBuildingContext& context) const override {
    return (context.is_bottommost ? last_level_ : upper_levels_)->GetBuilderWithContext(context);
  }
  [[nodiscard]] rocksdb::FilterBitsReader* GetFilterBitsReader(
      const rocksdb::Slice& contents) const override {
    return upper_levels_->GetFilterBitsReader(contents);
  }

 private:
  std::unique_ptr<const rocksdb::FilterPolicy> upper_levels_{rocksdb::NewBloomFilterPolicy(10)};
  std::unique_ptr<const rocksdb::FilterPolicy> last_level_{rocksdb::NewBloomFilterPolicy(6)};
};

// A block's index entry holds the prefix that its last key shares with the next one. Indexes are
// built in memory and partly stay there, so blocks grow until their entries are a small fraction.
class LongPrefixBlockPolicy final : public rocksdb::FlushBlockPolicy {
 public:
  explicit LongPrefixBlockPolicy(rocksdb::FlushBlockPolicy* size_policy)
      : size_policy_(size_policy) {}

  bool Update(const rocksdb::Slice& key, const rocksdb::Slice& value) override {
    constexpr std::size_t min_row_bytes_per_index_byte = 64;
    const bool ends_block =
        size_policy_->Update(key, value) &&
        row_byte_count_ >= min_row_bytes_per_index_byte * key.difference_offset(previous_key_);
    row_byte_count_ = (ends_block ? 0 : row_byte_count_) + key.size() + value.size();
    previous_key_.assign(key.ToStringView());
    return ends_block;
  }

 private:
  std::unique_ptr<rocksdb::FlushBlockPolicy> size_policy_;
  std::string previous_key_;
  std::size_t row_byte_count_ = 0;
};

class LongPrefixBlockPolicyFactory final : public rocksdb::FlushBlockBySizePolicyFactory {
 public:
  [[nodiscard]] rocksdb::FlushBlockPolicy* NewFlushBlockPolicy(
      const rocksdb::BlockBasedTableOptions& options,
      const rocksdb::BlockBuilder& block) const override {
    return new LongPrefixBlockPolicy(
        FlushBlockBySizePolicyFactory::NewFlushBlockPolicy(options, block));
  }
};

rocksdb::Cache& get_block_cache(const rocksdb::Options& options) {
  return *options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>()->block_cache;
}

std::size_t get_block_cache_size(std::size_t cache_size, std::uint64_t database_size) {
  return std::min<std::uint64_t>({cache_size / 8 * 7, 128 * mebibyte + database_size / 10,
                                  512 * mebibyte + database_size / 25});
}

rocksdb::BlockBasedTableOptions make_table_options(const MemoryPlan& plan) {
  rocksdb::BlockBasedTableOptions options;
  rocksdb::LRUCacheOptions cache_options;
  cache_options.capacity = get_block_cache_size(plan.cache_size, 0);
  // Every read needs an index and filters, so data blocks do not displace them.
  cache_options.high_pri_pool_ratio = 0.9;
  // Each shard has room for a flushed file's filter.
  cache_options.num_shard_bits = 4;
  options.block_cache = rocksdb::NewLRUCache(cache_options);
  options.format_version = 5;
  options.checksum = rocksdb::kXXH3;
  // A block that straddled two pages would double a cold read and its share of the page cache. The
  // padding is half a row per block on average.
  options.block_align = true;
  options.flush_block_policy_factory = std::make_shared<LongPrefixBlockPolicyFactory>();
  options.filter_policy = std::make_shared<LevelFilterPolicy>();
  options.optimize_filters_for_memory = true;
  // Indexes and filters are partitioned and cached, so that memory does not grow with the data.
  // Large partitions are few enough that finding one in the cache rarely misses the CPU's.
  options.cache_index_and_filter_blocks = true;
  options.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  options.partition_filters = true;
  // A small cache misses them often, and then reads less for each miss.
  options.metadata_block_size = plan.cache_size < 1024 * mebibyte ? mebibyte / 128 : mebibyte / 16;
  // Nearly halves the indexes.
  options.index_block_restart_interval = 4;
  options.metadata_cache_options.top_level_index_pinning = rocksdb::PinningTier::kAll;
  options.metadata_cache_options.unpartitioned_pinning = rocksdb::PinningTier::kAll;
  return options;
}

}  // namespace

std::size_t resize_block_cache(const rocksdb::Options& options, std::size_t cache_size,
                               std::uint64_t database_size) {
  const std::size_t size = get_block_cache_size(cache_size, database_size);
  if (get_block_cache(options).GetCapacity() != size) {
    get_block_cache(options).SetCapacity(size);
  }
  return cache_size - size;
}

rocksdb::Options make_flush_options(const DatabaseOptions& database_options) {
  rocksdb::Options options = database_options;
  auto table_options = *options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
  // A point read probes every file of level 0. Their size is bounded, so their filters can be whole
  // and pinned, which spares each probe an index search and a cache look-up.
  table_options.partition_filters = false;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  enable_prefix_filter(options, database_options.key_prefix_rule);
  return options;
}

rocksdb::Options make_table_family_options(const DatabaseOptions& database_options) {
  rocksdb::Options options = make_flush_options(database_options);
  auto table_options = *options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
  table_options.cache_index_and_filter_blocks = false;
  table_options.index_type = rocksdb::BlockBasedTableOptions::kBinarySearch;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  options.sst_partitioner_factory = nullptr;
  options.compaction_style = rocksdb::kCompactionStyleUniversal;
  options.level_compaction_dynamic_level_bytes = false;
  options.num_levels = universal_level_count;
  options.level0_file_num_compaction_trigger = 7;
  // From a quarter of the way to this count, RocksDB runs several compactions at once.
  options.level0_slowdown_writes_trigger = 10;
  rocksdb::CompactionOptionsUniversal& universal = options.compaction_options_universal;
  universal.size_ratio = 40;
  universal.min_merge_width = 3;
  universal.max_size_amplification_percent = 60;
  universal.incremental = true;
  universal.allow_trivial_move = true;
  return options;
}

DatabaseOptions make_database_options(const DiskStorageOptions& storage_options,
                                      std::shared_ptr<BackgroundIo> io) {
  const MemoryPlan plan(storage_options);
  DatabaseOptions options;
  options.key_prefix_rule = storage_options.key_prefix_rule;
  options.handle_damage = storage_options.handle_damage;
  options.reclamation_interval = storage_options.reclamation_interval;
  // The filters being built take about 20 bytes per key. A full recent table has half as many keys.
  options.max_flush_file_key_count = storage_options.memory_budget / 256;
  options.min_family_size = storage_options.separates_large_tables ? plan.recent_table_size / 2 : 0;
  options.background_io = std::move(io);
  options.environment = make_database_environment(options.background_io);
  options.env = options.environment.get();
  options.listeners = {make_compaction_listener()};
  options.statistics = make_block_load_statistics();
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(make_table_options(plan)));
  options.compression = rocksdb::kNoCompression;

  options.level_compaction_dynamic_level_bytes = true;
  // About three times what one compaction takes from level 0. Below that size, rewriting the whole
  // level costs less than passing through one more.
  options.max_bytes_for_level_base = 16 * plan.recent_table_size;
  options.level0_file_num_compaction_trigger = LevelZeroCompactor::backlog_file_count;
  options.target_file_size_base = 64 * mebibyte;
  options.sst_partitioner_factory = make_table_partitioner(options.key_prefix_rule);
  options.max_background_jobs = storage_options.background_thread_count;
  // More would finish sooner, but take the processors from clients in bursts.
  options.max_subcompactions = 2;
  // Each input file has such a buffer.
  options.compaction_readahead_size =
      std::clamp(std::bit_floor(storage_options.memory_budget / 512), mebibyte / 16, 2 * mebibyte);
  // Writes files out steadily, so that their final sync does not delay the log's.
  options.bytes_per_sync = options.writable_file_max_buffer_size = WritePacer::piece_size;
  // Waits for each range before it starts the next, so that a slow disk has no queue of them.
  options.strict_bytes_per_sync = true;
  // Rewriting files by age would reclaim nothing that reclamation.h does not.
  options.ttl = 0;
  options.periodic_compaction_seconds = 0;

  options.avoid_unnecessary_blocking_io = true;
  options.skip_stats_update_on_db_open = true;
  options.max_manifest_file_size = 16 * mebibyte;
  options.max_log_file_size = 8 * mebibyte;
  options.keep_log_file_num = 3;
  return options;
}

}  // namespace quorate

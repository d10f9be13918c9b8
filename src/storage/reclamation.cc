#include "storage/reclamation.h"

#include <algorithm>
#include <utility>
#include <vector>

#include <rocksdb/compaction_filter.h>
#include <rocksdb/table_properties.h>

#include "storage/stored_value.h"
#include "storage/thread_priority.h"

namespace quorate {
namespace {

constexpr const char* rewrite_time_property = "quorate.rewrite_time";
constexpr int compaction_niceness = 8;

WallTime read_expiry(const rocksdb::Slice& key, const rocksdb::Slice& stored_value) {
  return is_valid_key(key.ToStringView())
             ? decode_stored_value({}, stored_value.ToStringView()).version.expiry
             : no_expiry;
}

// RocksDB turns a filtered row into a tombstone, so an older version does not reappear.
class ExpiryFilter final : public rocksdb::CompactionFilter {
 public:
  explicit ExpiryFilter(WallTime horizon) : horizon_(horizon) {}

  bool Filter(int, const rocksdb::Slice& key, const rocksdb::Slice& stored_value, std::string*,
              bool*) const override {
    return read_expiry(key, stored_value) <= horizon_;
  }
  [[nodiscard]] const char* Name() const override { return "QuorateExpiryFilter"; }

 private:
  WallTime horizon_;
};

class ExpiryFilterFactory final : public rocksdb::CompactionFilterFactory {
 public:
  explicit ExpiryFilterFactory(std::shared_ptr<const ExpiryHorizon> horizon)
      : horizon_(std::move(horizon)) {}

  std::unique_ptr<rocksdb::CompactionFilter> CreateCompactionFilter(
      const rocksdb::CompactionFilter::Context&) override {
    // This is the only hook that runs on every compacting thread. RocksDB's own setting, nice 19,
    // would starve compactions on a saturated machine.
    lower_thread_priority(compaction_niceness);
    return std::make_unique<ExpiryFilter>(horizon_->get_timestamp());
  }
  [[nodiscard]] const char* Name() const override { return "QuorateExpiryFilterFactory"; }

 private:
  std::shared_ptr<const ExpiryHorizon> horizon_;
};

// Records when a third of a file's rows will have expired. A file that consists mostly of removals
// is pushed towards the last level, where they and the rows they hide disappear.
class GarbageCollector final : public rocksdb::TablePropertiesCollector {
 public:
  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& stored_value,
                             rocksdb::EntryType type, rocksdb::SequenceNumber,
                             std::uint64_t) override {
    if (type == rocksdb::kEntryPut) {
      if (row_count_++ % sampling_interval == 0) {
        sampled_deadlines_.push_back(read_expiry(key, stored_value));
      }
    } else {
      ++removal_count_;
      has_discarded_range_ |= type == rocksdb::kEntryRangeDeletion;
    }
    return rocksdb::Status::OK();
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    if (row_count_ >= min_garbage_count) {
      const auto tercile = sampled_deadlines_.begin() + std::ssize(sampled_deadlines_) / 3;
      std::ranges::nth_element(sampled_deadlines_, tercile);
      // Rows that expire soon afterwards would otherwise be copied, only to be dropped next time.
      WallTime rewrite_time = *tercile;
      for (auto deadline = tercile; deadline != sampled_deadlines_.end(); ++deadline) {
        if (*deadline != no_expiry && *deadline - max_rewrite_delay <= *tercile) {
          rewrite_time = std::max(rewrite_time, *deadline);
        }
      }
      properties->emplace(rewrite_time_property, encode(rewrite_time));
    }
    return rocksdb::Status::OK();
  }
  [[nodiscard]] bool NeedCompact() const override {
    // Updates of an indexed column remove as many entries as they add, all over the index.
    return has_discarded_range_ || removal_count_ > std::max(2 * row_count_, min_garbage_count);
  }
  [[nodiscard]] rocksdb::UserCollectedProperties GetReadableProperties() const override {
    return {};
  }
  [[nodiscard]] const char* Name() const override { return "QuorateGarbageCollector"; }

 private:
  static constexpr std::uint64_t sampling_interval = 127;
  static constexpr std::uint64_t min_garbage_count = 1000;
  static constexpr std::chrono::seconds max_rewrite_delay{30};

  std::uint64_t row_count_ = 0;
  std::uint64_t removal_count_ = 0;
  bool has_discarded_range_ = false;
  std::vector<WallTime> sampled_deadlines_;
};

class GarbageCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context) override {
    return new GarbageCollector();
  }
  [[nodiscard]] const char* Name() const override { return "QuorateGarbageCollectorFactory"; }
};

}  // namespace

void ExpiryHorizon::add_reader(WallTime timestamp) {
  const std::scoped_lock lock(mutex_);
  timestamps_.insert(timestamp);
}

void ExpiryHorizon::remove_reader(WallTime timestamp) {
  const std::scoped_lock lock(mutex_);
  timestamps_.erase(timestamps_.find(timestamp));
}

WallTime ExpiryHorizon::get_timestamp() const {
  const std::scoped_lock lock(mutex_);
  return timestamps_.empty() ? WallTime::min() : *timestamps_.begin();
}

void configure_reclamation(rocksdb::Options& options,
                           std::shared_ptr<const ExpiryHorizon> horizon) {
  options.compaction_filter_factory = std::make_shared<ExpiryFilterFactory>(std::move(horizon));
  options.table_properties_collector_factories = {std::make_shared<GarbageCollectorFactory>()};
}

void compact_expired_files(rocksdb::DB& database, WallTime horizon,
                           const std::atomic<bool>& should_stop) {
  rocksdb::TablePropertiesCollection properties_by_path;
  if (!database.GetPropertiesOfAllTables(&properties_by_path).ok()) {
    return;
  }
  rocksdb::CompactionOptions options;
  options.compression = rocksdb::kDisableCompressionOption;  // Use the level's own setting.
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  for (const rocksdb::LiveFileMetaData& file : files) {
    const auto table = properties_by_path.find(file.db_path + file.name);
    if (should_stop || file.level == 0 || table == properties_by_path.end()) {
      continue;
    }
    const rocksdb::UserCollectedProperties& properties = table->second->user_collected_properties;
    if (const auto rewrite_time = properties.find(rewrite_time_property);
        rewrite_time != properties.end() &&
        decode<WallTime>(std::string_view(rewrite_time->second)) <= horizon) {
      database.CompactFiles(options, {file.name}, file.level).PermitUncheckedError();
    }
  }
}

}  // namespace quorate

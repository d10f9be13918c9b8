#include "storage/rocks/reclamation.h"

#include <algorithm>
#include <utility>
#include <vector>

#include <rocksdb/compaction_filter.h>
#include <rocksdb/table_properties.h>

#include "storage/rocks/stored_value.h"
#include "storage/thread_priority.h"

namespace quorate {
namespace {

constexpr const char* samples_property = "quorate.version_samples.1";
constexpr int compaction_niceness = 8;

// A ttl may change after a file is written, so the file describes rows instead of naming a time.
struct VersionSample {
  std::string key_prefix;
  RowVersion version;

  void serialize(auto& archive) { archive(key_prefix, version.sequence_number, version.expiry); }
};

bool is_rewrite_due(const std::vector<VersionSample>& samples, const ExpiryState& horizon) {
  // Rows that expire soon afterwards would otherwise be copied, only to be dropped next time.
  constexpr std::chrono::seconds max_rewrite_delay{30};
  const auto count_expired = [&](Duration offset) {
    return std::ranges::count_if(samples, [&](const VersionSample& sample) {
      return !horizon.history->resolve_version(sample.key_prefix, sample.version)
                  .is_live_at(horizon.get_expiry_time() + offset);
    });
  };
  const auto expired_count = count_expired({});
  return 3 * expired_count > std::ssize(samples) &&
         (expired_count == count_expired(max_rewrite_delay) ||
          3 * count_expired(-max_rewrite_delay) > std::ssize(samples));
}

// RocksDB turns a filtered row into a tombstone, so an older version does not reappear.
class ExpiryFilter final : public rocksdb::CompactionFilter {
 public:
  explicit ExpiryFilter(ExpiryState horizon) : horizon_(std::move(horizon)) {}

  bool Filter(int, const rocksdb::Slice& key, const rocksdb::Slice& stored_value, std::string*,
              bool*) const override {
    return is_valid_key(key.ToStringView()) &&
           !horizon_.is_live(key.ToStringView(),
                             decode_stored_value({}, stored_value.ToStringView()).version);
  }
  [[nodiscard]] const char* Name() const override { return "QuorateExpiryFilter"; }

 private:
  ExpiryState horizon_;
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
    return std::make_unique<ExpiryFilter>(horizon_->get_oldest_state());
  }
  [[nodiscard]] const char* Name() const override { return "QuorateExpiryFilterFactory"; }

 private:
  std::shared_ptr<const ExpiryHorizon> horizon_;
};

// Records the versions of evenly spaced rows of a file. A file that consists mostly of removals
// is pushed towards the last level, where they and the rows they hide disappear.
class GarbageCollector final : public rocksdb::TablePropertiesCollector {
 public:
  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& stored_value,
                             rocksdb::EntryType type, rocksdb::SequenceNumber,
                             std::uint64_t) override {
    if (type == rocksdb::kEntryPut) {
      if (is_valid_key(key.ToStringView()) && row_count_++ % sampling_interval_ == 0) {
        add_sample(decode_stored_value(key.ToStringView(), stored_value.ToStringView()));
      }
    } else {
      ++removal_count_;
      has_discarded_range_ |= type == rocksdb::kEntryRangeDeletion;
    }
    return rocksdb::Status::OK();
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    properties->emplace(samples_property, encode(samples_));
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
  static constexpr std::size_t max_sample_count = 64;
  static constexpr std::uint64_t min_garbage_count = 1000;

  void add_sample(const StoredRow& row) {
    samples_.push_back({std::string(row.key.substr(0, max_ttl_prefix_size)), row.version});
    if (samples_.size() == max_sample_count) {
      for (std::size_t index = 1; index < max_sample_count / 2; ++index) {
        samples_[index] = samples_[2 * index];
      }
      samples_.resize(max_sample_count / 2);
      sampling_interval_ *= 2;
    }
  }

  std::uint64_t sampling_interval_ = 1;
  std::uint64_t row_count_ = 0;
  std::uint64_t removal_count_ = 0;
  bool has_discarded_range_ = false;
  std::vector<VersionSample> samples_;
};

class GarbageCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context) override {
    return new GarbageCollector();
  }
  [[nodiscard]] const char* Name() const override { return "QuorateGarbageCollectorFactory"; }
};

}  // namespace

void configure_reclamation(rocksdb::Options& options,
                           std::shared_ptr<const ExpiryHorizon> horizon) {
  options.compaction_filter_factory = std::make_shared<ExpiryFilterFactory>(std::move(horizon));
  options.table_properties_collector_factories = {std::make_shared<GarbageCollectorFactory>()};
}

void compact_expired_files(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family,
                           const ExpiryState& horizon, const std::atomic<bool>& should_stop) {
  rocksdb::TablePropertiesCollection properties_by_path;
  if (!database.GetPropertiesOfAllTables(family, &properties_by_path).ok()) {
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
    if (const auto samples = properties.find(samples_property);
        samples == properties.end() ||
        is_rewrite_due(decode<std::vector<VersionSample>>(std::string_view(samples->second)),
                       horizon)) {
      database.CompactFiles(options, family, {file.name}, file.level).PermitUncheckedError();
    }
  }
}

}  // namespace quorate

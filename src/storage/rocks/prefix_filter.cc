#include "storage/rocks/prefix_filter.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <deque>
#include <span>
#include <utility>
#include <vector>

#include <rocksdb/table_properties.h>

#include "storage/key_hash.h"

namespace quorate {
namespace {

// About 1 in 70 absent prefixes passes.
constexpr std::size_t prefixes_per_word = 5;
// Only a flush of one very large transaction has more, and gets no filter.
constexpr std::size_t max_prefix_count = std::size_t{8} << 20U;

class PrefixCollector final : public rocksdb::TablePropertiesCollector {
 public:
  explicit PrefixCollector(KeyPrefixRule rule) : rule_(std::move(rule)) {}

  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice&,
                             rocksdb::EntryType type, rocksdb::SequenceNumber,
                             std::uint64_t) override {
    is_complete_ &= type != rocksdb::kEntryRangeDeletion && hashes_.size() < max_prefix_count;
    if (const std::size_t size = rule_.get_prefix_size(key.ToStringView());
        is_complete_ && size > 0) {
      has_longer_keys_ |= size < key.size();
      if (const KeyHash hash({key.data(), size}); hashes_.empty() || hashes_.back() != hash) {
        hashes_.push_back(hash);
      }
    }
    return rocksdb::Status::OK();
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    if (is_complete_ && has_longer_keys_) {
      std::vector<std::uint64_t> words(hashes_.size() / prefixes_per_word + 1);
      for (const KeyHash hash : hashes_) {
        words[hash.get_index(words.size())] |= hash.get_filter_mask();
      }
      (*properties)[rule_.name].assign(reinterpret_cast<const char*>(words.data()),
                                       words.size() * sizeof(std::uint64_t));
    }
    return rocksdb::Status::OK();
  }
  [[nodiscard]] rocksdb::UserCollectedProperties GetReadableProperties() const override {
    return {};
  }
  [[nodiscard]] const char* Name() const override { return "QuoratePrefixCollector"; }

 private:
  KeyPrefixRule rule_;
  std::deque<KeyHash> hashes_;
  bool is_complete_ = true;
  // Otherwise the filter of whole keys says the same.
  bool has_longer_keys_ = false;
};

class PrefixCollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  explicit PrefixCollectorFactory(KeyPrefixRule rule) : rule_(std::move(rule)) {}

  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context) override {
    return new PrefixCollector(rule_);
  }
  [[nodiscard]] const char* Name() const override { return "QuoratePrefixCollectorFactory"; }

 private:
  KeyPrefixRule rule_;
};

// Where the thread's previous scan found its filters. RocksDB asks about one file at a time, so the
// next scan overlaps its cache misses by prefetching these. They may be dangling.
struct FilterLocation {
  const void* properties;
  const void* map_entry;
  const void* name;
  std::uintptr_t words;
  std::size_t word_count;
};
constexpr std::size_t max_remembered_filter_count = 16;
constinit thread_local std::array<FilterLocation, max_remembered_filter_count> filter_locations{};
constinit thread_local std::size_t filter_location_count = 0;

void prefetch_previous_filters(KeyHash hash) {
  for (const FilterLocation& location :
       std::span(filter_locations).first(std::exchange(filter_location_count, 0))) {
    __builtin_prefetch(location.properties);
    __builtin_prefetch(location.map_entry);
    __builtin_prefetch(location.name);
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    __builtin_prefetch(reinterpret_cast<const void*>(
        location.words + hash.get_index(location.word_count) * sizeof(std::uint64_t)));
  }
}

bool may_contain_prefix(const rocksdb::UserCollectedProperties& properties, std::string_view name,
                        KeyHash hash) {
  // The filter's name sorts before RocksDB's own, so this visits one entry.
  const auto entry =
      std::ranges::find_if(properties, [name](const auto& other) { return other.first >= name; });
  std::uint64_t word = 0;
  if (entry == properties.end() || entry->first != name || entry->second.size() < sizeof(word)) {
    return true;
  }
  const std::string& filter = entry->second;
  const std::size_t word_count = filter.size() / sizeof(word);
  if (filter_location_count < filter_locations.size()) {
    filter_locations[filter_location_count++] = {&properties, &*entry, entry->first.data(),
                                                 reinterpret_cast<std::uintptr_t>(filter.data()),
                                                 word_count};
  }
  std::memcpy(&word, &filter[hash.get_index(word_count) * sizeof(word)], sizeof(word));
  return hash.passes_filter(word);
}

}  // namespace

void enable_prefix_filter(rocksdb::Options& options, const KeyPrefixRule& rule) {
  if (rule.get_prefix_size != nullptr) {
    options.table_properties_collector_factories.push_back(
        std::make_shared<PrefixCollectorFactory>(rule));
  }
}

void use_prefix_filter(rocksdb::ReadOptions& options, const KeyPrefixRule& rule, KeyRange range) {
  const std::string_view prefix = range.begin.substr(
      0, rule.get_prefix_size != nullptr ? rule.get_prefix_size(range.begin) : 0);
  if (prefix.empty() || !range.end.starts_with(prefix)) {
    return;
  }
  const KeyHash hash(prefix);
  prefetch_previous_filters(hash);
  options.table_filter = [&rule, hash](const rocksdb::TableProperties& table) {
    return may_contain_prefix(table.user_collected_properties, rule.name, hash);
  };
}

}  // namespace quorate

#include "storage/prefix_filter.h"

#include <cstring>
#include <deque>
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
      if (const KeyHash hash({key.data(), size}); hashes_.empty() || hashes_.back() != hash) {
        hashes_.push_back(hash);
      }
    }
    return rocksdb::Status::OK();
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    if (is_complete_) {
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
  options.table_filter = [&rule, hash = KeyHash(prefix)](const rocksdb::TableProperties& table) {
    const auto filter = table.user_collected_properties.find(rule.name);
    std::uint64_t word = 0;
    if (filter == table.user_collected_properties.end() || filter->second.size() < sizeof(word)) {
      return true;
    }
    const std::size_t index = hash.get_index(filter->second.size() / sizeof(word));
    std::memcpy(&word, &filter->second[index * sizeof(word)], sizeof(word));
    return hash.passes_filter(word);
  };
}

}  // namespace quorate

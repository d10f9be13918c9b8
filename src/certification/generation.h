#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <memory_resource>
#include <string_view>
#include <vector>

#include <absl/container/btree_set.h>

#include "common/identifiers.h"
#include "common/mutation.h"

namespace quorate {

// A key and the last commits of one generation that changed it. The key's bytes follow the struct.
struct RecordedKey {
  SequenceNumber last_write;
  SequenceNumber last_removal;
  std::uint32_t key_size = 0;

  [[nodiscard]] std::string_view get_key() const {
    return {reinterpret_cast<const char*>(this + 1), key_size};
  }
};

// The ordered keys of consecutive commits. It is small enough to stay in the processor's cache
// while it is filled, and is freed as a whole.
class Generation {
 public:
  // A key with its first eight bytes as an integer, which decides most comparisons.
  struct SearchKey {
    explicit SearchKey(std::string_view full_key);
    [[nodiscard]] std::string_view get_key() const { return key; }

    std::uint64_t prefix;
    std::string_view key;
  };
  struct Slot {
    [[nodiscard]] std::string_view get_key() const { return recorded->get_key(); }

    std::uint64_t prefix;
    RecordedKey* recorded;
  };
  struct KeyOrder {
    // NOLINTBEGIN(readability-identifier-naming)
    using is_transparent = void;
    using absl_btree_prefer_linear_node_search = std::true_type;
    // NOLINTEND(readability-identifier-naming)

    bool operator()(const auto& left, const auto& right) const {
      return left.prefix != right.prefix ? left.prefix < right.prefix
                                         : is_key_less(left.get_key(), right.get_key());
    }
  };
  using KeySet = absl::btree_set<Slot, KeyOrder>;

  [[nodiscard]] static std::size_t get_memory_usage_of(std::string_view key);

  // `filter_size` is in bytes.
  explicit Generation(std::size_t filter_size)
      : filter_words_(std::bit_floor(std::max<std::size_t>(filter_size / 8, 1))),
        memory_usage_(8 * filter_words_.size()) {}

  // `key_hash` is as for may_contain().
  void record(const Mutation& mutation, std::uint64_t key_hash, SequenceNumber sequence_number);
  // A Bloom filter, so that a key of an old snapshot is not searched in every generation.
  [[nodiscard]] bool may_contain(std::uint64_t key_hash) const {
    const std::uint64_t mask = get_filter_mask(key_hash);
    return (filter_words_[get_filter_index(key_hash)] & mask) == mask;
  }

  [[nodiscard]] const KeySet& get_keys() const { return keys_; }
  [[nodiscard]] SequenceNumber get_last_sequence_number() const { return last_sequence_number_; }
  [[nodiscard]] std::size_t get_memory_usage() const { return memory_usage_; }

 private:
  static std::uint64_t get_filter_mask(std::uint64_t key_hash) {
    return std::uint64_t{1} << (key_hash >> 58U) | std::uint64_t{1} << (key_hash >> 52U) % 64 |
           std::uint64_t{1} << (key_hash >> 46U) % 64;
  }
  [[nodiscard]] std::size_t get_filter_index(std::uint64_t key_hash) const {
    return (key_hash >> 24U) & (filter_words_.size() - 1);
  }

  std::vector<std::uint64_t> filter_words_;
  std::pmr::monotonic_buffer_resource arena_{4096};
  KeySet keys_;
  KeySet::iterator last_recorded_ = keys_.end();
  SequenceNumber last_sequence_number_;
  std::size_t memory_usage_;
};

}  // namespace quorate

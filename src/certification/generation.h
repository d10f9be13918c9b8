#pragma once

#include <cstddef>
#include <cstdint>
#include <memory_resource>
#include <string_view>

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
  struct KeyOrder {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)

    static std::string_view get_key(const RecordedKey* recorded) { return recorded->get_key(); }
    static std::string_view get_key(std::string_view key) { return key; }
    bool operator()(const auto& left, const auto& right) const {
      return is_key_less(get_key(left), get_key(right));
    }
  };
  using KeySet = absl::btree_set<RecordedKey*, KeyOrder>;

  void record(const Mutation& mutation, SequenceNumber sequence_number);

  [[nodiscard]] const KeySet& get_keys() const { return keys_; }
  [[nodiscard]] SequenceNumber get_last_sequence_number() const { return last_sequence_number_; }
  [[nodiscard]] std::size_t get_memory_usage() const { return memory_usage_; }

 private:
  std::pmr::monotonic_buffer_resource arena_{4096};
  KeySet keys_;
  KeySet::iterator last_recorded_ = keys_.end();
  SequenceNumber last_sequence_number_;
  std::size_t memory_usage_ = 0;
};

}  // namespace quorate

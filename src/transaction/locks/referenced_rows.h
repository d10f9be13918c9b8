#pragma once

#include <cstddef>
#include <cstdint>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include "certification/key_interval_set.h"

namespace quorate {

// The parent rows that one transaction's foreign keys reference, or those whose referenced keys it
// changes, in bounded memory.
class ReferencedRows {
 public:
  // The first `prefix_size` bytes of `key` identify its table. `is_certified` is true if the
  // read-set has this key, and false if it has the entry of a secondary index instead.
  void add_row(std::string_view key, std::size_t prefix_size, bool is_certified);
  // Call it before add_row() for such an entry, which takes room in the read-set too.
  void add_index_entry(std::string_view key);

  // Precondition: !other.is_large().
  void add_rows(const ReferencedRows& other);

  // Whether the read-set and get_uncertified_keys() may omit some of the keys.
  [[nodiscard]] bool is_large() const;
  [[nodiscard]] const std::set<std::string>& get_uncertified_keys() const {
    return uncertified_keys_;
  }
  // In the order of their addition. Incomplete once is_large() is true.
  [[nodiscard]] std::span<const std::string> get_ordered_keys() const { return ordered_keys_; }
  // Keeps the first `key_count` of those. The others stay in every other result.
  void truncate_ordered_keys(std::size_t key_count);
  // Per table, from the first referenced key to the last.
  [[nodiscard]] std::vector<KeyInterval> list_spans() const;
  // Never false for an interval with a referenced key. A range, and any key once there are over
  // 900,000 rows, is compared only with list_spans().
  [[nodiscard]] bool may_intersect(const KeyInterval& interval) const;
  [[nodiscard]] std::size_t get_memory_size() const {
    return (key_hashes_.capacity() + index_entry_hashes_.capacity()) * (sizeof(std::uint64_t) + 1);
  }

 private:
  struct Span {
    std::string first_key;
    std::string last_key;
    std::size_t prefix_size = 0;
  };

  absl::InlinedVector<Span, 2> spans_;
  absl::flat_hash_set<std::uint64_t> key_hashes_;
  // Incomplete once is_large() is true.
  absl::flat_hash_set<std::uint64_t> index_entry_hashes_;
  std::set<std::string> uncertified_keys_;
  absl::InlinedVector<std::string, 2> ordered_keys_;
  // Of the keys that truncate_ordered_keys() has removed.
  absl::flat_hash_set<std::uint64_t> truncated_hashes_;
  // Of the distinct keys of rows and index entries, as reads.
  std::size_t encoded_size_ = 0;
};

}  // namespace quorate

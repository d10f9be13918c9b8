#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "certification/write_set.h"

namespace quorate {

// The keys in [begin, end).
struct KeyInterval {
  std::string begin;
  std::string end;

  [[nodiscard]] static KeyInterval from_read(const CertifiedRead& read);
  // Includes `last_key`.
  [[nodiscard]] static KeyInterval from_keys(std::string_view first_key, std::string_view last_key);
  [[nodiscard]] KeyRange get_range() const { return {begin, end}; }
  [[nodiscard]] bool is_single_key() const {
    return end.size() == begin.size() + 1 && end.starts_with(begin) && end.back() == '\0';
  }
  friend bool operator==(const KeyInterval&, const KeyInterval&) = default;
  void serialize(auto& archive) { archive(begin, end); }
};

// A union of intervals.
class KeyIntervalSet {
 public:
  KeyIntervalSet() = default;
  // Here and below, the set is widened until its reads take at most about `max_size` bytes, or one
  // interval. Neighbours with the longest common prefix merge first, so that an interval does not
  // span two tables before it has to.
  explicit KeyIntervalSet(std::vector<KeyInterval> intervals, std::size_t max_size = SIZE_MAX);

  // Takes constant amortized time. Precondition: no interval begins after `key`.
  void append_key(std::string_view key, std::size_t max_size);
  // Whether an interval that begins at `begin` becomes part of the last one.
  [[nodiscard]] bool should_merge(std::string_view begin) const;
  // Appends a read of `key_kind` for each single key, and a range for each other interval.
  void append_reads(std::string& read_set, ReadKind key_kind) const;

  [[nodiscard]] KeyIntervalSet get_union(const KeyIntervalSet& other, std::size_t max_size) const;

  [[nodiscard]] bool is_empty() const { return intervals_.empty(); }
  [[nodiscard]] bool contains(std::string_view key) const;
  [[nodiscard]] bool intersects(const CertifiedRead& read) const;
  [[nodiscard]] bool intersects(const KeyIntervalSet& other) const;
  // Ascending and disjoint.
  [[nodiscard]] const std::vector<KeyInterval>& get_intervals() const { return intervals_; }

  void serialize(auto& archive) { archive(intervals_); }

 private:
  // Returns the first interval that ends after `key`, or null.
  [[nodiscard]] const KeyInterval* find_next_interval(std::string_view key) const;
  void append_interval(KeyInterval interval);
  void widen_intervals(std::size_t max_size);

  std::vector<KeyInterval> intervals_;
  // An upper bound on the size of the reads. Zero after decoding.
  std::size_t size_ = 0;
  // Neighbours that share a prefix of this size are merged.
  std::size_t min_merged_prefix_size_ = SIZE_MAX;
};

}  // namespace quorate

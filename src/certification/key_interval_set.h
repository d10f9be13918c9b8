#pragma once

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
  [[nodiscard]] bool is_single_key() const { return end == begin + '\0'; }
  friend bool operator==(const KeyInterval&, const KeyInterval&) = default;
  void serialize(auto& archive) { archive(begin, end); }
};

// A union of intervals. Immutable.
class KeyIntervalSet {
 public:
  KeyIntervalSet() = default;
  explicit KeyIntervalSet(std::vector<KeyInterval> intervals);

  [[nodiscard]] bool is_empty() const { return intervals_.empty(); }
  [[nodiscard]] bool contains(std::string_view key) const;
  [[nodiscard]] bool intersects(const KeyIntervalSet& other) const;
  // Ascending and disjoint.
  [[nodiscard]] const std::vector<KeyInterval>& get_intervals() const { return intervals_; }

  void serialize(auto& archive) { archive(intervals_); }

 private:
  // Returns the first interval that ends after `key`, or null.
  [[nodiscard]] const KeyInterval* find_next_interval(std::string_view key) const;

  std::vector<KeyInterval> intervals_;
};

}  // namespace quorate

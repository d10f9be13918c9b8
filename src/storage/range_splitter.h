#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "common/mutation.h"

namespace quorate {

// Divides a key range into consecutive parts of requested sizes. It bisects the key space bit by
// bit, only as far as the next part needs, at a few size estimates per part. Wrong estimates give
// uneven parts, but never a gap or an overlap. Not thread-safe.
class RangeSplitter {
 public:
  // As Snapshot::estimate_size().
  using SizeEstimator = std::function<std::uint64_t(KeyRange)>;

  struct Part {
    std::string begin;
    std::string end;
    std::uint64_t estimated_size = 0;

    [[nodiscard]] KeyRange get_range() const { return {begin, end}; }
  };

  // Copies the bounds of `range`.
  RangeSplitter(KeyRange range, SizeEstimator estimate_size);

  [[nodiscard]] bool is_finished() const { return subtrees_.empty(); }
  [[nodiscard]] std::uint64_t get_remaining_size() const;
  // Precondition: !is_finished().
  [[nodiscard]] Part take_part(std::uint64_t size);
  // Takes all the rest, in at most part_count parts of about equal size.
  [[nodiscard]] std::vector<Part> take_parts(std::size_t part_count);

 private:
  // The remaining keys below `end` that start with the first bit_count bits of `prefix`.
  struct Subtree {
    std::string prefix;
    std::size_t bit_count = 0;
    std::string end;
    std::uint64_t size = 0;
  };

  void split_first_subtree();

  SizeEstimator estimate_size_;
  std::string position_;
  // Adjacent, in descending key order. The last one starts at position_.
  std::vector<Subtree> subtrees_;
};

}  // namespace quorate

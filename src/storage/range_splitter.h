#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "storage/snapshot.h"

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

  // Copies the bounds of `range`. The parts follow each other in `direction`.
  RangeSplitter(KeyRange range, SizeEstimator estimate_size,
                ScanDirection direction = ScanDirection::forward);

  [[nodiscard]] bool is_finished() const { return subtrees_.empty(); }
  [[nodiscard]] std::uint64_t get_remaining_size() const;
  // Precondition for the next three: !is_finished(). This result is valid until a part is taken.
  [[nodiscard]] KeyRange get_remaining_keys() const;
  [[nodiscard]] Part take_part(std::uint64_t size);
  // Takes the keys on the near side of `boundary`.
  [[nodiscard]] Part take_part_until(std::string_view boundary);
  // Takes all the rest, in at most part_count parts of about equal size.
  [[nodiscard]] std::vector<Part> take_parts(std::size_t part_count);

 private:
  // Keys that start with the first bit_count bits of `prefix`.
  struct Subtree {
    Part keys;
    std::string prefix;
    std::size_t bit_count = 0;
  };

  [[nodiscard]] Part make_empty_part() const;
  void move_next_subtree_to(Part& part);
  void split_next_subtree();

  SizeEstimator estimate_size_;
  bool is_forward_;
  // Adjacent. The last one is next.
  std::vector<Subtree> subtrees_;
};

}  // namespace quorate

#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "storage/snapshot.h"

namespace quorate {

// Hides the rows in [begin, end) that were written at or before sequence_number.
struct DiscardedRange {
  std::string begin;
  std::string end;
  SequenceNumber sequence_number;
};

// Every row that is read, flushed or cached is tested against these, so a test takes logarithmic
// time unless ranges overlap.
class DiscardedRanges {
 public:
  void add_ranges(const std::vector<DiscardedRange>& ranges);

  [[nodiscard]] bool hides_row(const StoredRow& row) const {
    return !is_empty() && search_ranges(row);
  }
  [[nodiscard]] bool overlaps_range(KeyRange range) const;
  [[nodiscard]] bool is_empty() const { return ranges_.empty(); }
  // Sorted by `begin`.
  [[nodiscard]] const std::vector<DiscardedRange>& get_ranges() const { return ranges_; }

 private:
  [[nodiscard]] bool search_ranges(const StoredRow& row) const;

  std::vector<DiscardedRange> ranges_;
  // For each range, the index of the one with the highest `end` among it and its predecessors.
  std::vector<std::size_t> highest_end_indexes_;
};

}  // namespace quorate

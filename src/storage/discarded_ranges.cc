#include "storage/discarded_ranges.h"

#include <algorithm>

namespace quorate {

void DiscardedRanges::add_ranges(const std::vector<DiscardedRange>& ranges) {
  ranges_.insert(ranges_.end(), ranges.begin(), ranges.end());
  std::ranges::sort(ranges_, {}, &DiscardedRange::begin);
  highest_end_indexes_.clear();
  std::size_t highest_index = 0;
  for (std::size_t index = 0; index < ranges_.size(); ++index) {
    highest_index = ranges_[index].end > ranges_[highest_index].end ? index : highest_index;
    highest_end_indexes_.push_back(highest_index);
  }
}

bool DiscardedRanges::overlaps_range(KeyRange range) const {
  const auto first_later_range = std::ranges::partition_point(
      ranges_, [&](const DiscardedRange& discarded) { return discarded.begin < range.end; });
  const auto count = static_cast<std::size_t>(first_later_range - ranges_.begin());
  return count > 0 && range.begin < ranges_[highest_end_indexes_[count - 1]].end;
}

bool DiscardedRanges::search_ranges(const StoredRow& row) const {
  const auto first_later_range = std::ranges::partition_point(
      ranges_, [&](const DiscardedRange& range) { return range.begin <= row.key; });
  for (auto count = static_cast<std::size_t>(first_later_range - ranges_.begin());
       count > 0 && row.key < ranges_[highest_end_indexes_[count - 1]].end; --count) {
    const DiscardedRange& range = ranges_[count - 1];
    if (row.key < range.end && row.version.sequence_number <= range.sequence_number) {
      return true;
    }
  }
  return false;
}

}  // namespace quorate

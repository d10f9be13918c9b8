#include "storage/tables/extent.h"

#include <algorithm>

namespace quorate::tables {

std::uint64_t Extent::measure_range(KeyRange range) const {
  return range.begin <= begin && end <= range.end ? size
                                                  : file->measure_range(intersect_range(range));
}

Extent Extent::make_slice(KeyRange range) const {
  const KeyRange bounds = intersect_range(range);
  return {std::string(bounds.begin), std::string(bounds.end), file, run, measure_range(range)};
}

void remove_region(std::vector<Extent>& extents, const Region& region) {
  std::vector<Extent> remainders;
  std::erase_if(extents, [&](const Extent& extent) {
    if (!region.has_run(extent.run) || !do_ranges_overlap(extent.get_range(), region.get_range())) {
      return false;
    }
    if (extent.begin < region.begin) {
      remainders.push_back(extent.make_slice({extent.begin, region.begin}));
    }
    if (region.end < extent.end) {
      remainders.push_back(extent.make_slice({region.end, extent.end}));
    }
    return true;
  });
  std::ranges::move(remainders, std::back_inserter(extents));
}

Run find_overlapping_extents(Run run, KeyRange range) {
  const auto first = std::ranges::upper_bound(run, range.begin, is_key_less, &Extent::end);
  if (first != run.end() && !is_key_less(first->end, range.end)) {
    return {first, is_key_less(first->begin, range.end) ? 1U : 0U};
  }
  return {first,
          std::ranges::lower_bound(first, run.end(), range.end, is_key_less, &Extent::begin)};
}

std::uint64_t sum_sizes(std::span<const Extent> extents) {
  std::uint64_t size = 0;
  for (const Extent& extent : extents) {
    size += extent.size;
  }
  return size;
}

}  // namespace quorate::tables

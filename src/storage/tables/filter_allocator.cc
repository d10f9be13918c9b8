#include "storage/tables/filter_allocator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace quorate::tables {

struct FilterAllocator::Candidate {
  // Each plane prevents half as many reads as the one before. The margin keeps noise in the probe
  // counts from loading and freeing the same plane again and again.
  [[nodiscard]] std::size_t choose_plane_count(double min_score) const {
    constexpr double margin = 0.25;
    const auto limit_count = [](double count) {
      return static_cast<int>(std::clamp<double>(count, 0, RibbonFilter::max_plane_count));
    };
    return std::clamp(plane_count, limit_count(score - min_score - margin),
                      limit_count(score - min_score + margin));
  }

  const TableFile* file;
  ResidentFilter* filter;
  // Copied from the filter, so that the search for min_score reads only this array.
  std::size_t plane_size;
  int plane_count;
  // The binary logarithm of the filter's share of all futile probes, per byte of a plane.
  double score = 0;
};

std::vector<FilterAllocator::Candidate> FilterAllocator::rate_filters(
    std::span<const std::shared_ptr<TableFile>> files) {
  std::vector<Candidate> candidates;
  candidates.reserve(2 * files.size());
  double new_probe_count = 0;
  for (const std::shared_ptr<TableFile>& file : files) {
    for (ResidentFilter* filter : {&file->key_filter, &file->prefix_filter}) {
      const std::uint32_t counter = filter->futile_probe_count.load(std::memory_order_relaxed);
      const std::uint32_t count = counter - std::exchange(filter->history.last_counter, counter);
      filter->history.own_count += count;
      new_probe_count += count;
      futile_probe_count_ += count;
      if (filter->planes.get_word_count() > 0) {
        candidates.push_back({file.get(), filter, filter->planes.get_plane_size(),
                              static_cast<int>(filter->planes.get_plane_count())});
      }
    }
  }
  const auto filter_count = static_cast<double>(candidates.size());
  const double window_size = 400 * filter_count;
  for (Candidate& candidate : candidates) {
    ResidentFilter::ProbeHistory& history = candidate.filter->history;
    history.total_count += new_probe_count;
    if (history.total_count > window_size) {
      history.own_count *= window_size / std::exchange(history.total_count, window_size);
    }
    // Until it has been probed, a filter counts as average.
    const double share = (history.own_count + 4) / (history.total_count + 4 * filter_count);
    candidate.score = std::log2(share / static_cast<double>(candidate.plane_size));
  }
  return candidates;
}

std::size_t FilterAllocator::allocate_planes(TableContext& context,
                                             std::span<const std::shared_ptr<TableFile>> files,
                                             std::size_t budget, double min_gain_per_byte) {
  constexpr std::size_t max_read_size = std::size_t{256} << 20U;
  std::vector<Candidate> candidates = rate_filters(files);
  found_rows_per_futile_probe_.update_totals(context.found_row_count, futile_probe_count_);
  const double break_even_score =
      std::log2(min_gain_per_byte * found_rows_per_futile_probe_.get_value());
  double min_score = 0;
  for (int exponent = 6; exponent >= -6; --exponent) {
    const double lower_score = min_score - std::exp2(exponent);
    std::size_t size = 0;
    for (const Candidate& candidate : candidates) {
      size += candidate.choose_plane_count(lower_score) * candidate.plane_size;
    }
    min_score = size <= budget && lower_score >= break_even_score ? lower_score : min_score;
  }

  std::size_t resident_size = 0;
  std::erase_if(candidates, [&](const Candidate& candidate) {
    const std::size_t plane_count = candidate.choose_plane_count(min_score);
    const bool is_unchanged = std::cmp_equal(plane_count, candidate.plane_count);
    resident_size += is_unchanged ? plane_count * candidate.plane_size : 0;
    return is_unchanged;
  });
  std::ranges::sort(candidates, std::greater(), [](const Candidate& candidate) {
    return candidate.score - candidate.plane_count;
  });
  std::size_t read_size = 0;
  for (const Candidate& candidate : candidates) {
    RibbonFilter& filter = candidate.filter->planes;
    const std::size_t plane_count = candidate.choose_plane_count(min_score);
    // Freed after the lock is released.
    std::vector<RibbonFilter::Plane> planes;
    if (plane_count > filter.get_plane_count() && read_size < max_read_size) {
      planes = candidate.file->read_planes(candidate.filter->location, filter.get_plane_count(),
                                           plane_count);
      read_size += planes.size() * filter.get_plane_size();
      const std::scoped_lock lock(context.filter_mutex);
      for (RibbonFilter::Plane& plane : planes) {
        filter.push_plane(std::move(plane));
      }
    } else if (plane_count < filter.get_plane_count()) {
      planes.resize(filter.get_plane_count() - plane_count);
      const std::scoped_lock lock(context.filter_mutex);
      std::ranges::generate(planes, [&] { return filter.pop_plane(); });
    }
    resident_size += filter.get_plane_count() * filter.get_plane_size();
  }
  return resident_size;
}

}  // namespace quorate::tables

#include "storage/tables/layout.h"

#include <algorithm>
#include <map>
#include <set>

#include <absl/container/flat_hash_set.h>

#include "common/assert.h"
#include "storage/staged_mutations.h"

namespace quorate::tables {
namespace {

// The least key after all that start with `prefix`, which is the start of a valid key.
std::string make_prefix_end(std::string prefix) {
  prefix.erase(prefix.find_last_not_of('\xFF') + 1);
  prefix.back() = static_cast<char>(static_cast<unsigned char>(prefix.back()) + 1);
  return prefix;
}

// Keys with different results are ordered as their results are.
std::uint64_t abbreviate_key(std::string_view key) {
  std::uint64_t bytes = 0;
  key.copy(reinterpret_cast<char*>(&bytes), sizeof(bytes));
  return __builtin_bswap64(bytes);
}

}  // namespace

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

Layout::Layout(std::vector<Extent> extents, std::vector<std::string> boundaries)
    : boundaries_(std::move(boundaries)) {
  for (const std::string& boundary : boundaries_) {
    if (!partitions_.empty()) {
      partitions_.back().range.end = boundary;
    }
    partitions_.push_back({.range = {.begin = boundary}});
  }
  std::vector<std::vector<Extent>> extents_by_partition(partitions_.size());
  std::size_t extent_count = 0;
  for (Extent& extent : extents) {
    const std::span<const Partition> partitions = find_partitions(extent.get_range());
    auto destination = extents_by_partition.begin() + (partitions.data() - partitions_.data());
    extent_count += partitions.size();
    if (partitions.size() == 1) {
      destination->push_back(std::move(extent));
      continue;
    }
    for (const Partition& partition : partitions) {
      (destination++)->push_back(extent.make_slice(partition.range));
    }
  }
  // The runs point into this array.
  extents_.reserve(extent_count);
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    std::ranges::sort(extents_by_partition[index], [](const Extent& left, const Extent& right) {
      return left.run != right.run ? left.run > right.run : is_key_less(left.begin, right.begin);
    });
    std::vector<Run>& runs = partitions_[index].runs;
    for (Extent& unsorted : extents_by_partition[index]) {
      const Extent& extent = extents_.emplace_back(std::move(unsorted));
      compact_extents_.push_back(
          {abbreviate_key(extent.begin), abbreviate_key(extent.end), extent.file.get()});
      if (runs.empty() || runs.back().back().run != extent.run) {
        runs.emplace_back(&extent, 1);
      } else {
        QUORATE_ASSERT(runs.back().back().end <= extent.begin, "extents of run={} overlap",
                       extent.run);
        runs.back() = {runs.back().data(), runs.back().size() + 1};
      }
    }
  }
}

const Partition& Layout::find_partition(std::string_view key) const {
  const auto next_boundary = std::ranges::upper_bound(boundaries_, key, is_key_less);
  return partitions_[next_boundary - boundaries_.begin() - 1];
}

Layout::FileList Layout::find_files(std::string_view key) const {
  const std::uint64_t abbreviation = abbreviate_key(key);
  const auto expand = [this](const CompactExtent& compact) -> const Extent& {
    return extents_[&compact - compact_extents_.data()];
  };
  FileList files;
  for (const Run run : find_partition(key).runs) {
    const std::span extents(&compact_extents_[run.data() - extents_.data()], run.size());
    const auto extent = std::ranges::partition_point(extents, [&](const CompactExtent& other) {
      return other.end != abbreviation ? other.end < abbreviation : expand(other).end <= key;
    });
    if (extent != extents.end() && (extent->begin != abbreviation ? extent->begin < abbreviation
                                                                  : expand(*extent).begin <= key)) {
      __builtin_prefetch(&extent->file->key_filter);
      files.push_back(extent->file);
    }
  }
  return files;
}

std::span<const Partition> Layout::find_partitions(KeyRange range) const {
  if (!is_key_less(range.begin, range.end)) {
    return {};
  }
  const auto end_boundary = std::ranges::lower_bound(boundaries_, range.end, is_key_less);
  return {&find_partition(range.begin), partitions_.data() + (end_boundary - boundaries_.begin())};
}

std::vector<Run> Layout::find_runs(const Region& region) const {
  std::vector<Run> runs;
  for (const Partition& partition : find_partitions(region.get_range())) {
    for (const Run run : partition.runs) {
      if (const Run extents = find_overlapping_extents(run, region.get_range());
          !extents.empty() && region.has_run(run.front().run)) {
        runs.push_back(extents);
      }
    }
  }
  return runs;
}

bool Layout::has_older_rows(const Region& region) const {
  return !find_runs({region.begin, region.end, 0, region.oldest_run - 1}).empty();
}

std::vector<Extent> Layout::list_slices(const Region& region) const {
  std::vector<Extent> slices;
  for (const Run run : find_runs(region)) {
    for (const Extent& extent : run) {
      slices.push_back(extent.make_slice(region.get_range()));
    }
  }
  std::ranges::sort(slices, {}, &Extent::begin);
  return slices;
}

std::uint64_t Layout::measure_region(const Region& region) const {
  std::uint64_t size = 0;
  for (const Run run : find_runs(region)) {
    for (const Extent& extent : run) {
      size += extent.measure_range(region.get_range());
    }
  }
  return size;
}

std::vector<const TableFile*> Layout::list_files() const {
  std::vector<Run> runs = find_runs({});
  std::ranges::sort(runs, std::greater(), [](Run run) { return run.front().run; });
  absl::flat_hash_set<const TableFile*> listed_files;
  std::vector<const TableFile*> files;
  for (const Run run : runs) {
    for (const Extent& extent : run) {
      if (listed_files.insert(extent.file.get()).second) {
        files.push_back(extent.file.get());
      }
    }
  }
  return files;
}

// A file reveals only its largest table. The next largest shows once that one has been separated.
std::vector<std::string> choose_boundaries(std::span<const Extent> extents,
                                           std::uint64_t min_table_size) {
  // Each partition with changes costs a flush one file.
  constexpr std::uint64_t max_table_count = 128;
  std::map<std::string_view, std::uint64_t> sizes_by_prefix;
  for (const Extent& extent : extents) {
    const TableDescriptor& file = extent.file->get_descriptor();
    if (const std::string& prefix = file.largest_table_prefix;
        !prefix.empty() &&
        do_ranges_overlap(extent.get_range(), {prefix, make_prefix_end(prefix)})) {
      sizes_by_prefix[prefix] += std::min(extent.size, file.largest_table_size);
    }
  }
  min_table_size = std::max(min_table_size, sum_sizes(extents) / max_table_count);
  // The fragments of large transactions are discarded soon, so they share no file with other rows.
  std::set<std::string> boundaries{"", std::string(1, fragment_key_prefix)};
  for (const auto& [prefix, size] : sizes_by_prefix) {
    if (size >= min_table_size) {
      boundaries.insert({std::string(prefix), make_prefix_end(std::string(prefix))});
    }
  }
  boundaries.erase(std::string(key_space_end));
  return {boundaries.begin(), boundaries.end()};
}

}  // namespace quorate::tables

#include "storage/tables/layout.h"

#include <algorithm>
#include <map>
#include <set>

#include <absl/container/flat_hash_set.h>

#include "storage/staged_mutations.h"

namespace quorate::tables {
namespace {

void append_run(Partition& partition, std::shared_ptr<const StoredRun> run) {
  if (!run->get_extents().empty()) {
    partition.runs.push_back(run->get_extents());
    partition.stored_runs.push_back(std::move(run));
  }
}

// Returns `run` itself if nothing changes. It may be null, for a new run.
std::shared_ptr<const StoredRun> edit_run(std::shared_ptr<const StoredRun> run,
                                          std::span<const Region> removed_regions,
                                          std::vector<Extent> added_extents,
                                          ExtentChanges& changes) {
  const Run extents = run != nullptr ? run->get_extents() : Run();
  std::set<const Extent*> cut_extents;
  std::vector<Extent> remainders;
  for (const Region& region : removed_regions) {
    if (extents.empty() || !region.has_run(extents.front().run)) {
      continue;
    }
    for (const Extent& extent : find_overlapping_extents(extents, region.get_range())) {
      if (cut_extents.insert(&extent).second) {
        changes.removed_extents.push_back(extent);
        remainders.push_back(extent);
      }
    }
    remove_region(remainders, region);
  }
  if (cut_extents.empty() && added_extents.empty()) {
    return run;
  }
  std::ranges::move(remainders, std::back_inserter(added_extents));
  std::ranges::copy(added_extents, std::back_inserter(changes.added_extents));
  return run != nullptr ? std::make_shared<StoredRun>(*run, cut_extents, std::move(added_extents))
                        : std::make_shared<StoredRun>(std::move(added_extents));
}

}  // namespace

Layout::Layout(std::vector<std::string> boundaries) : boundaries_(std::move(boundaries)) {
  for (const std::string& boundary : boundaries_) {
    if (!partitions_.empty()) {
      partitions_.back().range.end = boundary;
    }
    partitions_.push_back({.range = {.begin = boundary}});
  }
}

Layout::Layout(std::vector<Extent> extents, std::vector<std::string> boundaries)
    : Layout(std::move(boundaries)) {
  std::vector<ExtentsByRun> groups = group_extents(std::move(extents));
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    for (auto& [number, run_extents] : groups[index]) {
      append_run(partitions_[index], std::make_shared<StoredRun>(std::move(run_extents)));
    }
  }
}

Layout::Layout(const Layout& base, LayoutEdit edit, ExtentChanges& changes)
    : Layout(base.boundaries_) {
  std::vector<ExtentsByRun> groups = group_extents(std::move(edit.added_extents));
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    std::span old_runs = base.partitions_[index].stored_runs;
    for (const std::shared_ptr<const StoredRun>& run : old_runs) {
      groups[index].try_emplace(run->get_number());
    }
    for (auto& [number, added_extents] : groups[index]) {
      std::shared_ptr<const StoredRun> run;
      if (!old_runs.empty() && old_runs.front()->get_number() == number) {
        run = old_runs.front();
        old_runs = old_runs.subspan(1);
      }
      append_run(partitions_[index],
                 edit_run(std::move(run), edit.removed_regions, std::move(added_extents), changes));
    }
  }
}

std::vector<Layout::ExtentsByRun> Layout::group_extents(std::vector<Extent> extents) const {
  std::vector<ExtentsByRun> groups(partitions_.size());
  for (Extent& extent : extents) {
    const std::span<const Partition> partitions = find_partitions(extent.get_range());
    auto group = groups.begin() + (partitions.data() - partitions_.data());
    if (const RunNumber run = extent.run; partitions.size() == 1) {
      (*group)[run].push_back(std::move(extent));
      continue;
    }
    for (const Partition& partition : partitions) {
      (*group++)[extent.run].push_back(extent.make_slice(partition.range));
    }
  }
  return groups;
}

std::vector<Extent> Layout::list_extents() const {
  std::vector<Extent> extents;
  for (const Run run : find_runs({})) {
    extents.insert(extents.end(), run.begin(), run.end());
  }
  return extents;
}

const Partition& Layout::find_partition(std::string_view key) const {
  const auto next_boundary = std::ranges::upper_bound(boundaries_, key, is_key_less);
  return partitions_[next_boundary - boundaries_.begin() - 1];
}

Layout::FileList Layout::find_files(std::string_view key) const {
  const std::uint64_t abbreviation = abbreviate_key(key);
  FileList files;
  for (const std::shared_ptr<const StoredRun>& run : find_partition(key).stored_runs) {
    if (const TableFile* file = run->find_file(key, abbreviation)) {
      __builtin_prefetch(&file->key_filter);
      files.push_back(file);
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
std::vector<std::string> choose_boundaries(const Layout& layout, std::uint64_t min_table_size) {
  // Each partition with changes costs a flush one file.
  constexpr std::uint64_t max_table_count = 128;
  std::map<std::string_view, std::uint64_t> sizes_by_prefix;
  std::uint64_t total_size = 0;
  for (const Partition& partition : layout.get_partitions()) {
    for (const std::shared_ptr<const StoredRun>& run : partition.stored_runs) {
      total_size += run->get_totals().size;
      for (const auto& [prefix, size] : run->get_totals().sizes_by_table_prefix) {
        sizes_by_prefix[prefix] += size;
      }
    }
  }
  min_table_size = std::max(min_table_size, total_size / max_table_count);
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

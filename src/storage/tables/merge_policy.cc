#include "storage/tables/merge_policy.h"

#include <algorithm>
#include <cmath>

#include <absl/container/btree_map.h>

namespace quorate::tables {
namespace {

// The upper runs join the base at this share of its size. That bounds the space of outdated rows,
// and each byte costs its inverse in rewritten bytes.
constexpr double max_upper_share = 0.4;
// The same while the database as a whole is within max_upper_share. More would save few
// writes, and the filters and indexes of the upper runs would displace the row cache.
constexpr double max_borrowed_upper_share = 0.7;
// Per partition. A table whose rows expire as fast as they arrive reaches both limits together.
constexpr double max_expired_share = 0.3;
// An extent with less is not rewritten for that reason alone.
constexpr double min_expired_share = max_expired_share / 2;
// Of a partition. A slow merge with the base keeps up to 18 runs, while others arrive above them.
constexpr double max_relaxed_run_count = 26;
constexpr double usual_run_count = 32;
constexpr double max_run_count = 64;

class JobChooser {
 public:
  JobChooser(const Partition& partition, std::span<const Region> busy_regions,
             std::uint64_t max_file_size)
      : partition_(partition), negligible_size_(static_cast<double>(max_file_size) / 64) {
    for (const std::shared_ptr<const StoredRun>& run : partition.stored_runs) {
      const bool is_busy = std::ranges::any_of(busy_regions, [&](const Region& region) {
        return region.has_run(run->get_number()) &&
               do_ranges_overlap(region.get_range(), partition.range);
      });
      const RunTotals& totals = run->get_totals();
      runs_.push_back({run.get(), run->get_number(), is_busy, static_cast<double>(totals.size),
                       run->expired_size, totals.row_count, totals.removal_count,
                       static_cast<double>(run->extra_seek_cost)});
    }
  }

  [[nodiscard]] double get_base_size() const { return runs_.back().size; }
  // The bytes that a merge of all runs frees at most.
  [[nodiscard]] double estimate_garbage_size() const {
    const Garbage garbage = sum_garbage(runs_);
    return std::max(garbage.outdated_size, garbage.expired_size);
  }

  [[nodiscard]] std::optional<MergeJob> choose_base_merge(double upper_share) const {
    const std::span<const RunSummary> runs(
        std::ranges::find(runs_.rbegin(), runs_.rend(), true, &RunSummary::is_busy).base(),
        runs_.end());
    const Garbage garbage = sum_garbage(runs);
    if (garbage.outdated_size < std::max(upper_share * get_base_size(), negligible_size_) &&
        garbage.expired_size < std::max(max_expired_share * garbage.total_size, negligible_size_)) {
      return std::nullopt;
    }
    return make_job(runs.back(), runs.front());
  }

  // The run above the base, if joining them rewrites no more of the base than that run's size. A
  // table that is loaded in key order then has one run, and none of it counts as outdated.
  [[nodiscard]] std::optional<MergeJob> choose_append_merge(std::uint64_t min_size) const {
    if (runs_.size() < 2) {
      return std::nullopt;
    }
    const RunSummary& base = runs_.back();
    const RunSummary& upper = runs_[runs_.size() - 2];
    if (base.is_busy || upper.is_busy || upper.size < static_cast<double>(min_size)) {
      return std::nullopt;
    }
    const Run extents = upper.stored->get_extents();
    Region region{extents.front().begin, extents.back().end, base.number, upper.number};
    double overlapped_size = 0;
    for (const Extent& extent :
         find_overlapping_extents(base.stored->get_extents(), region.get_range())) {
      if (!find_overlapping_extents(extents, extent.get_range()).empty()) {
        overlapped_size += static_cast<double>(extent.size);
      }
      if (overlapped_size > upper.size) {
        return std::nullopt;
      }
    }
    return MergeJob{std::move(region)};
  }

  // The most runs whose total size is several times that of the largest. A byte is then rewritten
  // only a logarithmic number of times.
  [[nodiscard]] std::optional<MergeJob> choose_tier_merge(double upper_share) const {
    const auto idle_count = std::ranges::count(runs_, false, &RunSummary::is_busy);
    const double min_growth = idle_count <= 18 ? 8 : idle_count <= 22 ? 3 : 2;
    // The merge with the base would soon rewrite a larger result.
    const double max_size = idle_count <= 18 ? upper_share * get_base_size() / 2 : HUGE_VAL;
    return choose_most_runs([&](std::span<const RunSummary> runs) {
      double total_size = 0;
      double largest_size = 0;
      for (const RunSummary& run : runs) {
        total_size += std::max(run.size, negligible_size_);
        largest_size = std::max({largest_size, run.size, negligible_size_});
      }
      return total_size >= min_growth * largest_size &&
             (total_size <= max_size || &runs.back() == &runs_.back());
    });
  }

  // The most runs whose separation has already cost reads as much as merging them would.
  [[nodiscard]] std::optional<MergeJob> choose_seek_merge() const {
    return choose_most_runs([&](std::span<const RunSummary> runs) {
      double balance = -runs.back().seek_cost;
      for (const RunSummary& run : runs) {
        balance += run.seek_cost - std::max(run.size, negligible_size_);
      }
      return balance >= 0;
    });
  }

  // A file that has mostly expired, or whose extents cover little of it or are many.
  [[nodiscard]] std::optional<MergeJob> choose_file_rewrite() const {
    constexpr double min_live_share = 0.5;
    constexpr std::size_t max_extent_count = 16;
    struct FileUse {
      const Extent* first = nullptr;
      const Extent* last = nullptr;
      double size = 0;
      std::size_t extent_count = 0;
    };
    for (const RunSummary& run : runs_) {
      if (run.is_busy || run.stored->has_only_dense_files) {
        continue;
      }
      absl::btree_map<FileNumber, FileUse> uses;
      for (const Extent& extent : run.stored->get_extents()) {
        FileUse& use =
            uses.try_emplace(extent.file->get_descriptor().number, FileUse{&extent}).first->second;
        use.last = &extent;
        use.size += static_cast<double>(extent.size) * (1 - extent.file->expired_share);
        ++use.extent_count;
      }
      for (const auto& [number, use] : uses) {
        const auto size = static_cast<double>(use.first->file->get_descriptor().get_data_size());
        if (use.extent_count > max_extent_count ||
            (use.size < min_live_share * size && size - use.size >= negligible_size_)) {
          return MergeJob{{use.first->begin, use.last->end, run.number, run.number}, true};
        }
      }
      run.stored->has_only_dense_files = true;
    }
    return std::nullopt;
  }

 private:
  struct RunSummary {
    const StoredRun* stored;
    RunNumber number = 0;
    bool is_busy = false;
    double size = 0;
    double expired_size = 0;
    double row_count = 0;
    double removal_count = 0;
    // See StoredRun::extra_seek_cost.
    double seek_cost = 0;
  };
  struct Garbage {
    double total_size = 0;
    // The upper runs, and the rows that their removals hide.
    double outdated_size = 0;
    double expired_size = 0;
  };

  // `runs` is empty or ends with the base.
  [[nodiscard]] Garbage sum_garbage(std::span<const RunSummary> runs) const {
    const double row_size = get_base_size() / std::max(runs_.back().row_count, 1.0);
    Garbage garbage{.outdated_size = -get_base_size()};
    for (const RunSummary& run : runs) {
      garbage.total_size += run.size;
      garbage.outdated_size += run.size + run.removal_count * row_size;
      garbage.expired_size += run.expired_size;
    }
    return garbage;
  }

  // The longest sequence of two or more idle runs that `is_worthwhile` accepts.
  [[nodiscard]] std::optional<MergeJob> choose_most_runs(const auto& is_worthwhile) const {
    std::span<const RunSummary> best;
    for (auto newest = runs_.begin(); newest != runs_.end(); ++newest) {
      for (auto oldest = newest; oldest != runs_.end() && !oldest->is_busy; ++oldest) {
        if (const std::span<const RunSummary> runs(newest, oldest + 1);
            runs.size() > std::max<std::size_t>(best.size(), 1) && is_worthwhile(runs)) {
          best = runs;
        }
      }
    }
    return best.empty() ? std::nullopt : std::optional(make_job(best.back(), best.front()));
  }

  [[nodiscard]] MergeJob make_job(const RunSummary& oldest, const RunSummary& newest) const {
    return {{std::string(partition_.range.begin), std::string(partition_.range.end), oldest.number,
             newest.number}};
  }

  const Partition& partition_;
  // Smaller runs count as equal, and less garbage is left alone.
  double negligible_size_;
  // Newest first.
  std::vector<RunSummary> runs_;
};

// Lowers region.end, to the start of an extent if that leaves min_size. Returns false if it cannot.
bool halve_region(const Layout& layout, Region& region, std::uint64_t min_size) {
  const std::vector<Extent> slices = layout.list_slices(region);
  Region half = region;
  half.end = slices[slices.size() / 2].begin;
  if (layout.measure_region(half) < min_size) {
    const Extent& largest = *std::ranges::max_element(slices, {}, &Extent::size);
    const std::shared_ptr<const BlockIndex> index = largest.file->load_index();
    const std::size_t first_block = index->find_block(largest.begin);
    const std::size_t last_block = index->find_block(largest.end);
    if (last_block < first_block + 2) {
      return false;
    }
    half.end = index->get_lower_bound((first_block + last_block) / 2);
  }
  region = std::move(half);
  return true;
}

StepAction choose_step_action(const Layout& layout, const Region& region, bool is_forced,
                              std::uint64_t min_moved_size) {
  const std::vector<Extent> slices = layout.list_slices(region);
  const bool drops_removals = !layout.has_older_rows(region);
  StepAction action = StepAction::skip;
  for (std::size_t index = 0; index < slices.size(); ++index) {
    const Extent& slice = slices[index];
    if (is_forced || (index > 0 && slice.begin < slices[index - 1].end) ||
        (slices.size() > 1 && slice.size < min_moved_size) ||
        slice.file->expired_share >= min_expired_share ||
        (drops_removals && slice.file->get_descriptor().removal_count > 0)) {
      return StepAction::rewrite;
    }
    action = slice.run == region.oldest_run ? action : StepAction::move;
  }
  return action;
}

// `largest_run` has the extents of that run in the job's region.
StepPlan plan_first_part(const Layout& layout, const MergeJob& job, Run largest_run,
                         std::uint64_t max_file_size) {
  Region region = job.region;
  // No part needs more extents of a run, and this keeps the measurements below short.
  constexpr std::size_t max_extent_count = 64;
  for (const Run run : layout.find_runs(region)) {
    if (run.size() > max_extent_count) {
      region.end = std::min(region.end, run[max_extent_count].begin);
    }
  }
  // Ending with an extent of the largest run frees its file.
  for (Region part = region; const Extent& extent : largest_run.first(largest_run.size() - 1)) {
    part.end = std::min(extent.end, region.end);
    if (part.end == region.end || layout.measure_region(part) >= max_file_size / 2) {
      region = std::move(part);
      break;
    }
  }
  while (layout.measure_region(region) > 2 * max_file_size &&
         halve_region(layout, region, max_file_size / 4)) {
  }
  const bool has_wide_rows =
      std::ranges::any_of(layout.list_slices(region), [&](const Extent& slice) {
        return slice.file->get_descriptor().get_data_size() > max_file_size / 2 * 3;
      });
  return {region, choose_step_action(layout, region, job.is_forced, max_file_size / 16),
          layout.measure_region(region), has_wide_rows};
}

// The bytes that merging all runs frees at most, relative to those of the base runs.
double estimate_garbage_share(const Layout& layout) {
  double garbage_size = 0;
  double base_size = 1;
  for (const Partition& partition : layout.get_partitions()) {
    if (!partition.runs.empty()) {
      const JobChooser chooser(partition, {}, 0);
      garbage_size += chooser.estimate_garbage_size();
      base_size += chooser.get_base_size();
    }
  }
  return garbage_size / base_size;
}

double count_most_runs(const Layout& layout) {
  const auto count_runs = [](const Partition& partition) { return partition.runs.size(); };
  return static_cast<double>(
      count_runs(*std::ranges::max_element(layout.get_partitions(), {}, count_runs)));
}

// Zero up to `low`, and one from `high` on.
double normalize_value(double value, double low, double high) {
  return std::clamp((value - low) / (high - low), 0.0, 1.0);
}

}  // namespace

double choose_upper_share(const Layout& layout) {
  return estimate_garbage_share(layout) < max_upper_share ? max_borrowed_upper_share
                                                          : max_upper_share;
}

std::optional<MergeJob> choose_merge_job(const Partition& partition,
                                         std::span<const Region> busy_regions,
                                         std::uint64_t max_file_size, double upper_share) {
  if (partition.runs.empty()) {
    return std::nullopt;
  }
  const JobChooser chooser(partition, busy_regions, max_file_size);
  std::optional<MergeJob> job = chooser.choose_base_merge(upper_share);
  job = job ? job : chooser.choose_append_merge(max_file_size / 2);
  job = job ? job : chooser.choose_tier_merge(upper_share);
  job = job ? job : chooser.choose_seek_merge();
  return job ? job : chooser.choose_file_rewrite();
}

StepPlan plan_merge_step(const Layout& layout, const MergeJob& job, std::uint64_t max_file_size) {
  // Bounds the time for which planning delays a flush.
  constexpr int max_part_count = 1024;
  const std::vector<Run> runs = layout.find_runs(job.region);
  if (runs.empty()) {
    return {job.region};
  }
  Run largest_run;
  for (std::uint64_t largest_size = 0; const Run run : runs) {
    if (const std::uint64_t size = sum_sizes(run); size > largest_size || largest_run.empty()) {
      largest_size = size;
      largest_run = run;
    }
  }
  StepPlan plan = plan_first_part(layout, job, largest_run, max_file_size);
  // Consecutive parts that copy nothing share one commit.
  MergeJob remainder = job;
  for (int count = 1; plan.action != StepAction::rewrite && count < max_part_count &&
                      plan.region.end != job.region.end;
       ++count) {
    remainder.region.begin = plan.region.end;
    largest_run = find_overlapping_extents(largest_run, remainder.region.get_range());
    if (largest_run.empty()) {
      break;
    }
    const StepPlan part = plan_first_part(layout, remainder, largest_run, max_file_size);
    if (part.action == StepAction::rewrite) {
      break;
    }
    plan.region.end = part.region.end;
    plan.action = std::max(plan.action, part.action);
    plan.input_size += part.input_size;
  }
  return plan;
}

double compute_merge_urgency(const Layout& layout) {
  return std::max(normalize_value(count_most_runs(layout), max_relaxed_run_count, usual_run_count),
                  normalize_value(estimate_garbage_share(layout), max_upper_share * 1.05,
                                  max_upper_share * 1.25));
}

double compute_merge_debt(const Layout& layout) {
  return normalize_value(count_most_runs(layout), usual_run_count, max_run_count);
}

}  // namespace quorate::tables

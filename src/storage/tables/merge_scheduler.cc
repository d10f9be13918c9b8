#include "storage/tables/merge_scheduler.h"

#include <algorithm>
#include <utility>

namespace quorate::tables {

void MergeScheduler::add_job(const Layout& layout, MergeJob job) {
  const std::uint64_t size = layout.measure_region(job.region);
  jobs_.emplace(size, PendingJob{std::move(job), size});
}

void MergeScheduler::add_garbage_job(const Layout& layout, Region region) {
  const std::vector<Run> runs = layout.find_runs(region);
  const auto overlaps = [&](const Region& other) { return other.overlaps_region(region); };
  if (runs.empty() || std::ranges::any_of(list_locked_regions(), overlaps) ||
      std::ranges::any_of(jobs_, [&](const auto& entry) {
        return entry.second.job.is_forced && overlaps(entry.second.job.region);
      })) {
    return;
  }
  const auto [oldest, newest] =
      std::ranges::minmax(runs, {}, [](Run run) { return run.front().run; });
  region.oldest_run = oldest.front().run;
  region.newest_run = newest.front().run;
  add_job(layout, {std::move(region), /*is_forced=*/true});
}

std::vector<Region> MergeScheduler::list_locked_regions() const {
  std::vector<Region> regions = excluded_regions_;
  for (const MergeStep& step : steps_) {
    regions.push_back(step.plan.region);
  }
  return regions;
}

void MergeScheduler::choose_jobs(const Layout& layout) {
  std::vector<Region> busy_regions = list_locked_regions();
  for (const auto& [size, pending] : jobs_) {
    busy_regions.push_back(pending.job.region);
  }
  const double upper_share = choose_upper_share(layout);
  for (const Partition& partition : layout.get_partitions()) {
    while (std::optional<MergeJob> job =
               choose_merge_job(partition, busy_regions, max_file_size_, upper_share)) {
      busy_regions.push_back(job->region);
      add_job(layout, *std::move(job));
    }
  }
}

MergeStep* MergeScheduler::begin_step(const std::shared_ptr<const Layout>& layout,
                                      std::uint64_t max_output_size) {
  choose_jobs(*layout);
  for (const MergeStep& step : steps_) {
    max_output_size -= std::min(max_output_size, step.plan.input_size);
  }
  const std::vector<Region> locked_regions = list_locked_regions();
  const bool is_merging_wide_rows =
      std::ranges::any_of(steps_, [](const MergeStep& step) { return step.plan.has_wide_rows; });
  const auto can_begin = [&](const StepPlan& plan) {
    return (plan.action != StepAction::rewrite ||
            (plan.input_size <= max_output_size &&
             !(plan.has_wide_rows && is_merging_wide_rows))) &&
           std::ranges::none_of(locked_regions, [&](const Region& locked) {
             return locked.overlaps_region(plan.region);
           });
  };
  MergeStep* step = nullptr;
  for (auto entry = jobs_.begin(); step == nullptr && entry != jobs_.end();) {
    auto& [job, remaining_size] = entry->second;
    StepPlan plan;
    if (absl::Status status = catch_error(
            [&] { plan = plan_merge_step(*layout, entry->second.job, max_file_size_); });
        !status.ok()) {
      if (absl::IsDataLoss(status)) {
        excluded_regions_.push_back(job.region);
      }
      jobs_.erase(entry);
      throw TableError(std::move(status));
    }
    if (!can_begin(plan)) {
      ++entry;
      continue;
    }
    remaining_size -= std::min(remaining_size, plan.input_size);
    job.region.begin = plan.region.end;
    if (job.region.begin == job.region.end) {
      entry = jobs_.erase(entry);
    }
    if (plan.action != StepAction::skip) {
      step = &steps_.emplace_back(MergeStep{std::move(plan), layout});
    }
  }
  return step;
}

void MergeScheduler::end_step(const MergeStep& step) {
  steps_.remove_if([&](const MergeStep& other) { return &other == &step; });
}

void MergeScheduler::exclude_step(const MergeStep& step) {
  excluded_regions_.push_back(step.plan.region);
  end_step(step);
}

void MergeScheduler::record_discard(const Region& region) {
  for (MergeStep& step : steps_) {
    if (step.plan.region.overlaps_region(region)) {
      step.discarded_regions.push_back(region);
    }
  }
}

std::uint64_t MergeScheduler::get_pending_size() const {
  std::uint64_t size = 0;
  for (const auto& [initial_size, pending] : jobs_) {
    size += pending.remaining_size;
  }
  for (const MergeStep& step : steps_) {
    size += step.plan.input_size;
  }
  return size;
}

}  // namespace quorate::tables

#include "server/placement_policy.h"

#include <iterator>
#include <utility>

namespace quorate {

ThreadPlacement PlacementPolicy::choose_placement(const PlacementSample& sample,
                                                  MonotonicTime current_time) {
  ThreadPlacement placement{.allowed = sample.allowed,
                            .foreground = device_selector_.select_processors(
                                sample.allowed, sample.device_interrupts, current_time)};
  const ProcessorSet without_disk =
      disk_selector_.select_processors(sample.allowed, sample.disk_completions, current_time);
  ProcessorSet disk_processors = sample.allowed;
  std::erase_if(disk_processors, [&](int processor) {
    return placement.foreground.contains(processor) || without_disk.contains(processor);
  });
  const double commit_rate = static_cast<double>(sample.load.small_commit_count -
                                                 previous_sample_.load.small_commit_count) /
                             to_seconds(current_time - std::exchange(previous_time_, current_time));
  // The thresholds of both states are lower while they hold, which prevents oscillation.
  is_rate_high_ = commit_rate > max_pinned_commits_per_second * (is_rate_high_ ? 0.9 : 1);
  is_separated_ =
      is_separation_useful(sample, commit_rate, current_time) && !disk_processors.empty();
  if (!is_separated_) {
    return placement;
  }
  // All nodes of a host choose the same ones.
  if (const std::size_t count = sample.allowed.size() / processors_per_storage_processor;
      count >= 2) {
    while (placement.storage.size() < count) {
      placement.storage.insert(placement.foreground.extract(std::prev(placement.foreground.end())));
    }
  } else {
    placement.storage = placement.foreground;
  }
  placement.log = is_rate_high_ ? placement.foreground : disk_processors;
  return placement;
}

bool PlacementPolicy::is_separation_useful(const PlacementSample& sample, double commit_rate,
                                           MonotonicTime current_time) {
  const PlacementSample previous = std::exchange(previous_sample_, sample);
  const auto log_run_count =
      static_cast<std::int64_t>(sample.log_run_count - previous.log_run_count);
  const bool is_constrained =
      sample.load.storage_debt > max_storage_debt ||
      sample.log_wait_duration - previous.log_wait_duration > max_log_wait * log_run_count;
  if (is_constrained && is_separated_) {
    backoff_.start_period(current_time);
  }
  return !is_constrained && !backoff_.is_active(current_time) &&
         commit_rate >= min_small_commits_per_second / (is_separated_ ? 2 : 1);
}

}  // namespace quorate

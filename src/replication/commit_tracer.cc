#include "replication/commit_tracer.h"

#include <numeric>

namespace quorate {
namespace {

// Bounds the memory while a stage is stalled. Later arrivals are merged into the last one.
constexpr std::size_t max_arrival_count = 4096;

}  // namespace

void CommitTracer::StageQueue::advance(SequenceNumber entered, SequenceNumber left,
                                       MonotonicTime current_time, auto handle_range) {
  // The log may have been truncated.
  while (!arrivals.empty() && arrivals.back().last_sequence_number > entered) {
    arrivals.pop_back();
  }
  if (arrivals.size() == max_arrival_count) {
    arrivals.back().last_sequence_number = entered;
  } else if (entered > (arrivals.empty() ? completed : arrivals.back().last_sequence_number)) {
    arrivals.push_back({entered, current_time});
  }
  while (completed < left) {
    const Arrival oldest = arrivals.front();
    const SequenceNumber end = std::min(oldest.last_sequence_number, left);
    // The first call finds what earlier processes did.
    handle_range(oldest.time, completed ? end - completed : 0);
    completed = end;
    if (end == oldest.last_sequence_number) {
      arrivals.pop_front();
    }
  }
  completed = left;
}

std::optional<CommitTracer::Gap> CommitTracer::record_progress(const Progress& progress,
                                                               MonotonicTime current_time) {
  // Each stage takes what the previous one has completed.
  std::array positions{progress.received, progress.durable, progress.stable, progress.applied};
  for (std::size_t index = 1; index < positions.size(); ++index) {
    positions[index] = std::min(positions[index], positions[index - 1]);
  }
  auto blocking_stage =
      progress.has_pending_submissions ? std::optional(CommitStage::ordering) : std::nullopt;
  const bool has_applied = positions.back() > unapplied_.completed;
  unapplied_.advance(positions.front(), positions.back(), current_time,
                     [&](MonotonicTime time, std::uint64_t) {
                       observe_latency_(std::min(current_time, progress.apply_time) - time);
                     });
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    const auto stage =
        static_cast<CommitStage>(static_cast<std::size_t>(CommitStage::log_write) + index);
    MonotonicTime end_time = current_time;
    if (stage == CommitStage::apply) {
      end_time = std::min(end_time, progress.apply_time);
    } else {
      for (auto arrival = std::ranges::upper_bound(unapplied_.arrivals, queues_[index].completed,
                                                   {}, &Arrival::last_sequence_number);
           arrival != unapplied_.arrivals.end() &&
           arrival->last_sequence_number <= positions[index + 1];
           ++arrival) {
        arrival->end_times[index] = current_time;
      }
    }
    queues_[index].advance(positions[index], positions[index + 1], current_time,
                           [&](MonotonicTime time, std::uint64_t count) {
                             add_samples(stage, std::max(end_time, time) - time, count);
                           });
    if (positions[index] > positions[index + 1]) {
      blocking_stage = stage;
    }
  }
  const std::optional<Gap> gap =
      update_gap(has_applied || !blocking_stage, progress.epoch, current_time);
  blocking_stage_ = blocking_stage;
  return gap;
}

std::optional<CommitTracer::Gap> CommitTracer::update_gap(bool has_ended, Epoch epoch,
                                                          MonotonicTime current_time) {
  const Duration interval = current_time - std::exchange(previous_time_, current_time);
  if (blocking_stage_) {
    gap_durations_[static_cast<std::size_t>(*blocking_stage_)] += interval;
    longest_pause_ = std::max(longest_pause_, interval);
  }
  if (!has_ended) {
    return std::nullopt;
  }
  const auto durations = std::exchange(gap_durations_, {});
  const Gap gap{
      .duration = std::reduce(durations.begin(), durations.end()),
      .stage = static_cast<CommitStage>(std::ranges::max_element(durations) - durations.begin()),
      .longest_pause = std::exchange(longest_pause_, {}),
      .has_epoch_changed = std::exchange(gap_start_epoch_, epoch) != epoch};
  return gap.duration > min_gap_duration ? std::optional(gap) : std::nullopt;
}

std::optional<StageDurations> CommitTracer::record_commit(SequenceNumber sequence_number,
                                                          SubmissionTimes times,
                                                          MonotonicTime apply_time) {
  const auto arrival = std::ranges::lower_bound(unapplied_.arrivals, sequence_number, {},
                                                &Arrival::last_sequence_number);
  if (arrival == unapplied_.arrivals.end()) {
    return std::nullopt;
  }
  observe_latency_(apply_time - times.submit_time);
  add_samples(CommitStage::ordering, arrival->time - times.send_time, 1);
  const auto [durable_time, stable_time] = arrival->end_times;
  if (stable_time == MonotonicTime() || stable_time > apply_time) {
    return std::nullopt;
  }
  return StageDurations{times.send_time - times.submit_time, arrival->time - times.send_time,
                        durable_time - arrival->time, stable_time - durable_time,
                        apply_time - stable_time};
}

}  // namespace quorate

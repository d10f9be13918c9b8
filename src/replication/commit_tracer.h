#pragma once

#include <deque>
#include <optional>
#include <string>

#include <absl/functional/any_invocable.h>

#include "common/identifiers.h"
#include "replication/commit_stages.h"

namespace quorate {

// Measures how long entries spend in each stage, from the positions that the stages have reached,
// and attributes each pause of the commits to one of them. Reads no clock. Not thread-safe.
class CommitTracer {
 public:
  static constexpr Duration min_gap_duration = std::chrono::milliseconds(50);

  struct Progress {
    Epoch epoch;
    SequenceNumber received;
    SequenceNumber durable;
    SequenceNumber stable;
    SequenceNumber applied;
    bool has_pending_submissions = false;
    // When `applied` was reached, if that was before this call.
    MonotonicTime apply_time = MonotonicTime::max();
  };
  // A time in which entries or submissions waited, and none was applied.
  struct Gap {
    Duration duration;
    // Where the oldest of them waited longest.
    CommitStage stage;
    // The longest interval between two calls of record_progress().
    Duration longest_pause;
    bool has_epoch_changed;
  };

  // `histograms` must outlive the tracer.
  explicit CommitTracer(StageHistograms& histograms) : histograms_(histograms) {}

  // The observer receives each batch's time from its arrival until it is applied, and the whole
  // latency of some of this node's commits.
  void set_latency_observer(absl::AnyInvocable<void(Duration)> observer) {
    observe_latency_ = std::move(observer);
  }
  // Returns a gap that has just ended, if it lasted over min_gap_duration.
  std::optional<Gap> record_progress(const Progress& progress, MonotonicTime current_time);
  void record_submission_wait(Duration duration) {
    add_samples(CommitStage::submission, duration, 1);
  }
  // Call it before the progress that has applied `sequence_number`. Returns that commit's stages.
  std::optional<StageDurations> record_commit(SequenceNumber sequence_number, SubmissionTimes times,
                                              MonotonicTime apply_time);

 private:
  struct Arrival {
    SequenceNumber last_sequence_number;
    MonotonicTime time;
    // When the entries left log_write and quorum. Only in unapplied_.
    std::array<MonotonicTime, 2> end_times{};
  };
  // The entries that are in one stage.
  struct StageQueue {
    SequenceNumber completed;
    std::deque<Arrival> arrivals;

    // Calls handle_range(arrival_time, entry_count) for the entries that have left the stage.
    void advance(SequenceNumber entered, SequenceNumber left, MonotonicTime current_time,
                 auto handle_range);
  };

  void add_samples(CommitStage stage, Duration duration, std::uint64_t count) {
    histograms_[static_cast<std::size_t>(stage)].add_samples(duration, count);
  }
  std::optional<Gap> update_gap(bool has_ended, Epoch epoch, MonotonicTime current_time);

  StageHistograms& histograms_;
  absl::AnyInvocable<void(Duration)> observe_latency_ = [](Duration) {};
  // For log_write, quorum and apply.
  std::array<StageQueue, 3> queues_;
  // For the three together.
  StageQueue unapplied_;
  MonotonicTime previous_time_;
  // Where the oldest work has been since previous_time_.
  std::optional<CommitStage> blocking_stage_;
  StageDurations gap_durations_{};
  Duration longest_pause_{0};
  Epoch gap_start_epoch_;
};

}  // namespace quorate

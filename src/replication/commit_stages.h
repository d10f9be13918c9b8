#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <numeric>
#include <string_view>

#include "common/time.h"

namespace quorate {

// What a commit waits for on its own node, in order.
enum class CommitStage : std::uint8_t {
  submission,  // Until it is sent to the sequencer.
  ordering,    // Until its entry arrives.
  log_write,   // Until the local log is synced, or a quorum of other nodes has acknowledged.
  quorum,      // Until a quorum has acknowledged.
  apply,       // Until the storage holds it.
};
inline constexpr std::array<std::string_view, 5> commit_stage_names = {
    "submission", "ordering", "log_write", "quorum", "apply"};

struct SubmissionTimes {
  // Of the oldest submission that the protocol thread took with this one.
  MonotonicTime submit_time;
  MonotonicTime send_time;
};

struct StageHistogram {
  // Inclusive. One more bucket holds the longer durations.
  static constexpr std::array bucket_microseconds = {
      100, 250, 500, 1000, 2500, 5000, 10'000, 15'000, 25'000, 50'000, 100'000, 250'000, 1'000'000};

  std::array<std::uint64_t, bucket_microseconds.size() + 1> counts{};
  Duration sum{0};

  void add_samples(Duration duration, std::uint64_t count) {
    counts[std::ranges::lower_bound(bucket_microseconds, duration.count()) -
           bucket_microseconds.begin()] += count;
    sum += duration * static_cast<std::int64_t>(count);
  }
};

// Indexed by CommitStage.
using StageHistograms = std::array<StageHistogram, commit_stage_names.size()>;
using StageDurations = std::array<Duration, commit_stage_names.size()>;

// Sums over the slowest 1% of the sampled commits.
class SlowCommitStatistics {
 public:
  void add_sample(const StageDurations& durations) {
    const double seconds = to_seconds(std::reduce(durations.begin(), durations.end()));
    if (threshold_seconds_ == 0) {
      threshold_seconds_ = seconds;
    } else if (seconds <= threshold_seconds_) {
      threshold_seconds_ /= 1 + threshold_step / 99;
    } else {
      threshold_seconds_ *= 1 + threshold_step;
      ++commit_count_;
      std::ranges::transform(sums_, durations, sums_.begin(), std::plus());
    }
  }
  [[nodiscard]] std::uint64_t get_commit_count() const { return commit_count_; }
  [[nodiscard]] const StageDurations& get_sums() const { return sums_; }

 private:
  // The threshold comes to rest where one sample raises it by as much as 99 lower it.
  static constexpr double threshold_step = 0.004;

  double threshold_seconds_ = 0;
  std::uint64_t commit_count_ = 0;
  StageDurations sums_{};
};

}  // namespace quorate

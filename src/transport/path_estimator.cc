#include "transport/path_estimator.h"

#include <algorithm>
#include <cmath>

namespace quorate {
namespace {

// The loss rate covers about this many of the latest shards.
constexpr double loss_memory_shard_count = 30'000;
// A sample's loss beyond this is a burst from a full buffer, which more parity would only worsen.
constexpr double max_random_loss_count = 2;
constexpr double max_random_loss_fraction = 0.03;
constexpr int round_trip_smoothing_divisor = 8;

}  // namespace

std::optional<PathSample> PathEstimator::handle_feedback(const Feedback& feedback,
                                                         MonotonicTime report_send_time,
                                                         MonotonicTime report_arrival_time) {
  if (feedback.latest_send_time < restart_time_ ||
      feedback.latest_send_time > report_arrival_time) {
    return std::nullopt;
  }
  const Duration hold_time =
      std::max(report_send_time - feedback.latest_arrival_time, Duration::zero());
  const Duration round_trip_time =
      std::max(report_arrival_time - feedback.latest_send_time - hold_time, Duration(1));
  const Duration previous_time = round_trip_time_.value_or(round_trip_time);
  round_trip_time_ =
      previous_time + (round_trip_time - previous_time) / round_trip_smoothing_divisor;

  PathSample sample{.send_time = feedback.latest_send_time,
                    .one_way_delay = feedback.latest_arrival_time - feedback.latest_send_time,
                    .round_trip_time = round_trip_time};
  const ShardCounts counts{feedback.expected_shard_count, feedback.received_shard_count};
  if (previous_counts_ && counts.expected >= previous_counts_->expected &&
      counts.received >= previous_counts_->received) {
    // The counts come from the peer, so they are bounded before they are added up.
    const auto get_increase = [](std::uint64_t count, std::uint64_t previous_count) {
      return static_cast<std::int64_t>(std::min<std::uint64_t>(count - previous_count, UINT32_MAX));
    };
    sample.sent_shard_count = get_increase(counts.expected, previous_counts_->expected);
    sample.lost_shard_count =
        sample.sent_shard_count - get_increase(counts.received, previous_counts_->received);
  }
  if (feedback.latest_send_time >= outage_end_time_) {
    previous_counts_ = counts;
  }
  return sample;
}

void PathEstimator::record_random_loss(const PathSample& sample) {
  const auto sent_count = static_cast<double>(sample.sent_shard_count);
  const double decay = std::exp(-sent_count / loss_memory_shard_count);
  sent_shard_sum_ = sent_shard_sum_ * decay + sent_count;
  lost_shard_sum_ = lost_shard_sum_ * decay +
                    std::clamp(static_cast<double>(sample.lost_shard_count), 0.0,
                               max_random_loss_count + max_random_loss_fraction * sent_count);
}

void PathEstimator::restart(MonotonicTime now) {
  restart_time_ = now;
  exclude_outage(now);
}

void PathEstimator::exclude_outage(MonotonicTime now) {
  outage_end_time_ = now;
  previous_counts_.reset();
}

double PathEstimator::get_loss_probability() const {
  return lost_shard_sum_ / sent_shard_sum_;
}

}  // namespace quorate

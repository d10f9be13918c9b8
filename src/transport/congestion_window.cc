#include "transport/congestion_window.h"

#include <algorithm>

namespace quorate {
namespace {

using namespace std::chrono_literals;

// Round trips within a site are dominated by scheduling, so shorter ones count as this long.
constexpr Duration min_round_trip_time = 4ms;
constexpr Duration min_round_duration = 15ms;
// Two periods bound the error from clock drift to 2 ms at 100 parts per million.
constexpr Duration base_delay_period = 10s;
constexpr double pacing_gain = 1.25;
// Timers have a resolution of one millisecond.
constexpr Duration max_burst_duration = 2ms;
constexpr std::size_t min_burst_byte_count = std::size_t{128} << 10U;
constexpr double congestion_loss_fraction = 0.1;
constexpr std::uint64_t min_congestion_loss_count = 16;
constexpr double loss_reduction_factor = 0.7;
constexpr int rounds_before_doubling = 8;
constexpr int max_ineffective_reduction_count = 3;

}  // namespace

CongestionWindow::CongestionWindow(CongestionOptions options)
    : options_(options),
      byte_count_(options.initial_byte_count),
      round_trip_time_(min_round_trip_time),
      uncongested_round_count_(rounds_before_doubling) {}

bool CongestionWindow::admit_block(std::size_t in_flight_byte_count, MonotonicTime now) {
  const bool is_full = in_flight_byte_count >= byte_count_;
  round_.is_limited = round_.is_limited || 4 * in_flight_byte_count >= 3 * byte_count_ ||
                      (now < get_release_time() && 2 * in_flight_byte_count >= byte_count_);
  return !is_full && now >= get_release_time();
}

void CongestionWindow::record_block(std::size_t block_byte_count, std::size_t in_flight_byte_count,
                                    MonotonicTime now) {
  pacing_time_ = std::max(pacing_time_, now) + get_pacing_time(block_byte_count);
  round_.peak_in_flight_byte_count =
      std::max(round_.peak_in_flight_byte_count, in_flight_byte_count);
}

MonotonicTime CongestionWindow::get_release_time() const {
  return pacing_time_ - std::max(max_burst_duration, get_pacing_time(min_burst_byte_count));
}

Duration CongestionWindow::get_pacing_time(std::size_t byte_count) const {
  return std::chrono::duration_cast<Duration>(round_trip_time_ * static_cast<double>(byte_count) /
                                              (pacing_gain * static_cast<double>(byte_count_)));
}

void CongestionWindow::handle_sample(const PathSample& sample, Duration round_trip_time,
                                     MonotonicTime now) {
  round_trip_time_ = std::max(round_trip_time, min_round_trip_time);
  update_base_delay(sample.one_way_delay, now);
  if (sample.send_time < round_.start_time) {
    return;
  }
  round_.min_delay = std::min(round_.min_delay, sample.one_way_delay);
  round_.sent_shard_count += sample.sent_shard_count;
  round_.lost_shard_count += sample.lost_shard_count;
  if (sample.send_time >= round_.start_time + std::max(round_trip_time_, min_round_duration)) {
    finish_round();
    round_ = {.start_time = now};
  }
}

void CongestionWindow::restart(MonotonicTime now) {
  base_delay_ = previous_base_delay_ = Duration::max();
  ineffective_reduction_count_ = 0;
  round_ = {.start_time = now};
}

void CongestionWindow::update_base_delay(Duration delay, MonotonicTime now) {
  if (now >= base_period_end_) {
    base_period_end_ = now + base_delay_period;
    previous_base_delay_ = std::exchange(base_delay_, delay);
  }
  base_delay_ = std::min(base_delay_, delay);
}

void CongestionWindow::finish_round() {
  const Duration queue_delay =
      std::max(round_.min_delay - std::min(base_delay_, previous_base_delay_), Duration::zero());
  const bool has_heavy_loss =
      round_.lost_shard_count >= min_congestion_loss_count &&
      static_cast<double>(round_.lost_shard_count) >
          congestion_loss_fraction * static_cast<double>(round_.sent_shard_count);
  const bool has_long_queue = queue_delay > options_.max_queue_delay;
  if (!has_long_queue) {
    ineffective_reduction_count_ = 0;
  } else if (ineffective_reduction_count_ == 0 ||
             round_.min_delay < unreduced_delay_ - options_.max_queue_delay / 4) {
    ineffective_reduction_count_ = 1;
    unreduced_delay_ = round_.min_delay;
  } else if (++ineffective_reduction_count_ > max_ineffective_reduction_count) {
    // The delay is not this flow's doing: the path got longer, or other traffic fills the queue.
    base_delay_ = previous_base_delay_ = round_.min_delay;
    ineffective_reduction_count_ = 0;
    return;
  }

  if (has_heavy_loss || has_long_queue) {
    // A flow that sent almost nothing did not cause the congestion and learned nothing about it.
    if (round_.peak_in_flight_byte_count < min_byte_count) {
      return;
    }
    // Keep the share of the round trip that remains once the queue is half its limit.
    const double excess_share =
        std::chrono::duration<double>(queue_delay - options_.max_queue_delay / 2) /
        round_trip_time_;
    const double factor =
        std::clamp(1 - excess_share, 0.5, has_heavy_loss ? loss_reduction_factor : 0.9);
    const auto used_byte_count =
        static_cast<double>(std::min(byte_count_, round_.peak_in_flight_byte_count));
    byte_count_ = std::max(static_cast<std::size_t>(factor * used_byte_count), min_byte_count);
    uncongested_round_count_ = 0;
  } else if (round_.is_limited) {
    const bool has_spare_capacity = queue_delay < options_.max_queue_delay / 4;
    uncongested_round_count_ =
        has_spare_capacity ? std::min(uncongested_round_count_ + 1, rounds_before_doubling) : 0;
    const std::size_t increase = uncongested_round_count_ == rounds_before_doubling
                                     ? byte_count_
                                     : byte_count_ / 16 + max_block_byte_count;
    byte_count_ = std::min(byte_count_ + increase, max_byte_count);
  }
}

}  // namespace quorate

#include "transport/congestion_window.h"

#include <algorithm>
#include <cmath>

namespace quorate {
namespace {

using namespace std::chrono_literals;

// Round trips within a site are dominated by scheduling, so shorter ones count as this long.
constexpr Duration min_round_trip_time = 4ms;
constexpr Duration min_round_duration = 15ms;
// Two periods bound the error from clock drift to 2 ms at 100 parts per million.
constexpr Duration base_delay_period = 10s;
// Timers have a resolution of one millisecond.
constexpr Duration min_burst_duration = 1100us;
constexpr Duration overflow_memory = 2s;
constexpr Duration slow_link_memory = 10s;
constexpr Duration max_block_duration = 400us;
constexpr std::size_t min_full_block_shard_count = 12;
// A queue this long delays reports enough to make the link look dead, and the pause that follows
// drains it within the round, so the minimum delay would never show it.
constexpr Duration severe_queue_delay = 50ms;
constexpr int max_severe_sample_count = 3;
constexpr double congestion_loss_fraction = 0.1;
constexpr std::int64_t min_congestion_loss_count = 16;
// Random loss rarely defeats the parity twice in a round; an overflowing buffer does.
constexpr int min_congestion_lost_block_count = 2;
constexpr double min_loss_reduction_factor = 0.7;
constexpr int rounds_before_fast_growth = 3;
constexpr int max_ineffective_reduction_count = 3;
constexpr std::size_t min_interactive_byte_count = std::size_t{128} << 10U;
constexpr std::size_t min_bulk_byte_count = 2 * max_shard_byte_count;
// Until its first reduction, a window below this doubles.
constexpr std::size_t max_doubled_byte_count = std::size_t{512} << 10U;
// A bulk flow keeps a slow link busy only with this many packets queued, for at most this long.
constexpr double bulk_queue_packet_count = 3;
constexpr Duration max_bulk_queue_allowance = 8ms;
constexpr double drained_window_share = 0.5;
// A slower bulk flow would spend a seventh of its link on the parity of small blocks.
constexpr double max_single_packet_bytes_per_microsecond = 16;

}  // namespace

CongestionWindow::CongestionWindow(CongestionOptions options)
    : options_(options),
      byte_count_(options.initial_byte_count),
      round_trip_time_(min_round_trip_time),
      uncongested_round_count_(rounds_before_fast_growth) {}

void CongestionWindow::record_block(std::size_t block_byte_count, std::size_t in_flight_byte_count,
                                    MonotonicTime now) {
  pacing_time_ =
      std::max(pacing_time_, now) + Duration(std::llround(static_cast<double>(block_byte_count) /
                                                          get_pacing_bytes_per_microsecond()));
  round_.peak_in_flight_byte_count =
      std::max(round_.peak_in_flight_byte_count, in_flight_byte_count);
}

void CongestionWindow::record_lost_block(MonotonicTime send_time) {
  round_.lost_block_count += send_time >= round_.start_time ? 1 : 0;
}

MonotonicTime CongestionWindow::get_release_time() const {
  return pacing_time_ -
         (overflow_byte_count_ > 0 ? min_burst_duration : options_.max_burst_duration);
}

std::size_t CongestionWindow::get_max_block_byte_count() const {
  if (sends_single_packets()) {
    return max_shard_byte_count;
  }
  const auto byte_count =
      static_cast<std::size_t>(get_pacing_bytes_per_microsecond() * max_block_duration.count());
  return std::clamp(byte_count / max_shard_byte_count, min_full_block_shard_count,
                    max_data_shard_count) *
         max_shard_byte_count;
}

bool CongestionWindow::sends_single_packets() const {
  return (options_.is_bulk || is_link_slow()) &&
         get_pacing_bytes_per_microsecond() < max_single_packet_bytes_per_microsecond &&
         byte_count_ < max_outstanding_block_count / 2 * max_shard_byte_count;
}

std::size_t CongestionWindow::get_min_byte_count() const {
  return options_.is_bulk || is_link_slow() ? min_bulk_byte_count : min_interactive_byte_count;
}

Duration CongestionWindow::get_max_queue_delay() const {
  if (!sends_single_packets()) {
    return options_.max_queue_delay;
  }
  const Duration allowance(std::llround(bulk_queue_packet_count * max_shard_byte_count /
                                        get_pacing_bytes_per_microsecond()));
  return options_.max_queue_delay + std::min(allowance, max_bulk_queue_allowance);
}

double CongestionWindow::get_pacing_bytes_per_microsecond() const {
  return options_.pacing_gain * static_cast<double>(byte_count_) /
         static_cast<double>(round_trip_time_.count());
}

void CongestionWindow::handle_sample(const PathSample& sample, Duration round_trip_time,
                                     std::size_t in_flight_byte_count, MonotonicTime now) {
  round_.peak_in_flight_byte_count =
      std::max(round_.peak_in_flight_byte_count, in_flight_byte_count);
  round_trip_time_ = std::max(round_trip_time, min_round_trip_time);
  update_base_delay(sample.one_way_delay, now);
  if (sample.send_time < round_.start_time) {
    return;
  }
  // The first sample's counts include shards that were sent before the round.
  if (round_.min_delay != Duration::max()) {
    round_.sent_shard_count += sample.sent_shard_count;
    round_.lost_shard_count += sample.lost_shard_count;
  }
  round_.min_delay = std::min(round_.min_delay, sample.one_way_delay);
  const bool is_severe = get_queue_delay(sample.one_way_delay) > severe_queue_delay;
  round_.severe_sample_count = is_severe ? round_.severe_sample_count + 1 : 0;
  if (round_.severe_sample_count == max_severe_sample_count) {
    round_.min_delay = sample.one_way_delay;
  }
  if (round_.severe_sample_count == max_severe_sample_count ||
      (!is_severe &&
       sample.send_time >= round_.start_time + std::max(round_trip_time_, min_round_duration))) {
    finish_round();
    round_ = {.start_time = now};
  }
}

void CongestionWindow::restart(MonotonicTime now) {
  base_delay_ = previous_base_delay_ = Duration::max();
  ineffective_reduction_count_ = 0;
  slow_link_expiry_time_ = {};
  round_ = {.start_time = now};
}

void CongestionWindow::update_base_delay(Duration delay, MonotonicTime now) {
  if (now >= base_period_end_) {
    base_period_end_ = now + base_delay_period;
    previous_base_delay_ = std::exchange(base_delay_, delay);
    if (options_.is_bulk && 2 * round_.peak_in_flight_byte_count >= byte_count_) {
      byte_count_ = std::max(
          static_cast<std::size_t>(drained_window_share * static_cast<double>(byte_count_)),
          min_bulk_byte_count);
    }
  }
  base_delay_ = std::min(base_delay_, delay);
}

Duration CongestionWindow::get_queue_delay(Duration delay) const {
  return std::max(delay - std::min(base_delay_, previous_base_delay_), Duration::zero());
}

void CongestionWindow::finish_round() {
  if (round_.start_time >= overflow_expiry_time_) {
    overflow_byte_count_ = 0;
  }
  const Duration queue_delay = get_queue_delay(round_.min_delay);
  const bool has_heavy_loss =
      round_.lost_block_count >= min_congestion_lost_block_count ||
      (round_.lost_shard_count >= min_congestion_loss_count &&
       static_cast<double>(round_.lost_shard_count) >
           congestion_loss_fraction * static_cast<double>(round_.sent_shard_count));
  const bool has_long_queue = is_long_queue(round_.min_delay);
  // The delay of a buffer that overflows stays constant while the window shrinks.
  if (reset_base_delay_if_persistent(has_long_queue && !has_heavy_loss)) {
    return;
  }
  if (!options_.is_bulk && has_long_queue &&
      (is_link_slow() || (has_heavy_loss && byte_count_ == min_interactive_byte_count))) {
    slow_link_expiry_time_ = round_.start_time + slow_link_memory;
  }
  if (has_heavy_loss || has_long_queue) {
    reduce_window(queue_delay, has_heavy_loss);
  } else {
    increase_window(queue_delay);
  }
}

bool CongestionWindow::reset_base_delay_if_persistent(bool has_long_queue) {
  if (!has_long_queue) {
    ineffective_reduction_count_ = 0;
  } else if (ineffective_reduction_count_ == 0 ||
             round_.min_delay < unreduced_delay_ - get_max_queue_delay() / 4) {
    ineffective_reduction_count_ = 1;
    unreduced_delay_ = round_.min_delay;
  } else if (++ineffective_reduction_count_ > max_ineffective_reduction_count) {
    // The path got longer, or other traffic keeps the queue full.
    base_delay_ = previous_base_delay_ = round_.min_delay;
    ineffective_reduction_count_ = 0;
    return true;
  }
  return false;
}

void CongestionWindow::reduce_window(Duration queue_delay, bool has_heavy_loss) {
  // A flow that sent almost nothing did not cause the congestion and learned nothing about it.
  if (round_.peak_in_flight_byte_count < get_min_byte_count()) {
    return;
  }
  // Keep the share of the round trip that remains once the queue is half its limit.
  const double excess_share =
      std::chrono::duration<double>(queue_delay - get_max_queue_delay() / 2) / round_trip_time_;
  const double delivered_share =
      1 - static_cast<double>(round_.lost_shard_count) /
              static_cast<double>(std::max<std::int64_t>(round_.sent_shard_count, 1));
  const double loss_factor =
      std::clamp(delivered_share, min_loss_reduction_factor, options_.max_loss_reduction_factor);
  const double factor = std::clamp(1 - excess_share, 0.5, has_heavy_loss ? loss_factor : 0.9);
  const std::size_t used_byte_count = std::min(byte_count_, round_.peak_in_flight_byte_count);
  // At most half per round: a flow with headroom rides out a single false alarm.
  byte_count_ = std::max({static_cast<std::size_t>(factor * static_cast<double>(used_byte_count)),
                          byte_count_ / 2, get_min_byte_count()});
  overflow_byte_count_ = has_heavy_loss ? used_byte_count : 0;
  overflow_expiry_time_ = round_.start_time + overflow_memory;
  uncongested_round_count_ = 0;
  was_reduced_ = true;
}

void CongestionWindow::increase_window(Duration queue_delay) {
  // Beyond its initial size, or on a slow link, a window grows only while at least half of it is in
  // use.
  if (2 * round_.peak_in_flight_byte_count < byte_count_ &&
      (byte_count_ >= options_.initial_byte_count || is_link_slow())) {
    return;
  }
  const bool has_spare_capacity =
      queue_delay < get_max_queue_delay() / 4 && byte_count_ > overflow_byte_count_;
  uncongested_round_count_ =
      has_spare_capacity ? std::min(uncongested_round_count_ + 1, rounds_before_fast_growth) : 0;
  const double growth_factor =
      !was_reduced_ && byte_count_ < max_doubled_byte_count ? 2 : options_.fast_growth_factor;
  const std::size_t increased_byte_count =
      uncongested_round_count_ == rounds_before_fast_growth
          ? static_cast<std::size_t>(growth_factor * static_cast<double>(byte_count_))
          : byte_count_ + byte_count_ / 16 + get_max_block_byte_count();
  byte_count_ = std::min(increased_byte_count, max_byte_count);
}

}  // namespace quorate

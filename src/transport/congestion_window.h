#pragma once

#include <cstddef>

#include "transport/path_estimator.h"

namespace quorate {

struct CongestionOptions {
  std::size_t initial_byte_count = 0;
  // A standing queue longer than this means congestion. A flow with a lower limit yields to one
  // with a higher limit.
  Duration max_queue_delay{};
  // The window is multiplied by this in each round while the path shows spare capacity.
  double fast_growth_factor = 2;
  // Windows per round trip that pacing allows. More shortens bursts; less spares shallow buffers.
  double pacing_gain = 1.5;
  // Pacing lets this much time's worth leave at once, which also makes up for a late thread.
  Duration max_burst_duration = std::chrono::milliseconds(12);
  // After heavy loss, the window keeps the share of its shards that arrived, but at most this.
  double max_loss_reduction_factor = 0.7;
  // A bulk flow values throughput above latency. It follows a link down to two packets per round
  // trip, and lasts long enough to mistake its own queue for the path unless it drains it.
  bool is_bulk = false;
};

// Limits the bytes in flight on one channel, and paces them. It backs off on queueing delay and on
// heavy loss, but not on the sparse random loss that parity repairs, and it never stops to measure
// the path. See journal/lossy-links.md for why no existing algorithm is used.
class CongestionWindow {
 public:
  static constexpr std::size_t max_byte_count = std::size_t{16} << 20U;

  explicit CongestionWindow(CongestionOptions options);

  // `in_flight_byte_count` includes the block.
  void record_block(std::size_t block_byte_count, std::size_t in_flight_byte_count,
                    MonotonicTime now);
  // Parity did not repair the block that was sent at `send_time`.
  void record_lost_block(MonotonicTime send_time);
  void handle_sample(const PathSample& sample, Duration round_trip_time,
                     std::size_t in_flight_byte_count, MonotonicTime now);
  // Forgets the delays of the previous route.
  void restart(MonotonicTime now);

  // The earliest time at which pacing admits a block.
  [[nodiscard]] MonotonicTime get_release_time() const;
  // A block leaves in one burst, so a slow flow uses small ones.
  [[nodiscard]] std::size_t get_max_block_byte_count() const;
  // True while a bulk flow, or any flow on a slow link, is too slow for large blocks. Each packet
  // is then a block without parity, and is sent again if it is lost.
  [[nodiscard]] bool sends_single_packets() const;
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] bool is_long_queue(Duration one_way_delay) const {
    return get_queue_delay(one_way_delay) > get_max_queue_delay();
  }

 private:
  // The observations on packets sent with one window size.
  struct Round {
    MonotonicTime start_time;
    Duration min_delay = Duration::max();
    int severe_sample_count = 0;  // Consecutive samples above severe_queue_delay.
    std::int64_t sent_shard_count = 0;
    std::int64_t lost_shard_count = 0;
    int lost_block_count = 0;
    std::size_t peak_in_flight_byte_count = 0;
  };

  void update_base_delay(Duration delay, MonotonicTime now);
  void finish_round();
  // Returns true if it has concluded that the queue is not this flow's, and has reset the base
  // delay.
  bool reset_base_delay_if_persistent(bool has_long_queue);
  void reduce_window(Duration queue_delay, bool has_heavy_loss);
  void increase_window(Duration queue_delay);
  [[nodiscard]] double get_pacing_bytes_per_microsecond() const;
  [[nodiscard]] bool is_link_slow() const { return round_.start_time < slow_link_expiry_time_; }
  [[nodiscard]] std::size_t get_min_byte_count() const;
  [[nodiscard]] Duration get_max_queue_delay() const;
  [[nodiscard]] Duration get_queue_delay(Duration delay) const;

  CongestionOptions options_;
  std::size_t byte_count_;
  Duration round_trip_time_;
  MonotonicTime pacing_time_;  // When the bytes sent so far would finish at the pacing rate.
  Round round_;
  // The minimum delays of the current and the previous period.
  Duration base_delay_ = Duration::max();
  Duration previous_base_delay_ = Duration::max();
  MonotonicTime base_period_end_;
  int uncongested_round_count_;
  bool was_reduced_ = false;
  // The window at which a buffer recently overflowed, or zero. Until it is forgotten, bursts are
  // short and growth up to it is slow.
  std::size_t overflow_byte_count_ = 0;
  MonotonicTime overflow_expiry_time_;
  // A link is slow once the minimum window of an interactive flow has overflowed its buffer, and
  // for as long as it stays congested. The flow then has the minimum of a bulk flow.
  MonotonicTime slow_link_expiry_time_;
  // Consecutive reductions that did not lower the delay below unreduced_delay_.
  int ineffective_reduction_count_ = 0;
  Duration unreduced_delay_{};
};

}  // namespace quorate

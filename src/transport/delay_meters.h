#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <utility>

#include "common/delays.h"

namespace quorate {

// For waits that vary between zero and a maximum: a DelayFilter of twice each interval's mean,
// which estimates that maximum with less noise than the largest sample.
class WaitFilter {
 public:
  void record_sample(Duration delay) {
    delay_sum_ += std::max(delay, Duration::zero());
    ++sample_count_;
  }
  void finish_interval() {
    filter_.record_sample(2 * delay_sum_ / std::max<std::int64_t>(sample_count_, 1));
    filter_.finish_interval();
    delay_sum_ = {};
    sample_count_ = 0;
  }
  [[nodiscard]] Duration get_delay() const { return filter_.get_delay().value_or(Duration(0)); }

 private:
  DelayFilter filter_;
  Duration delay_sum_{0};
  std::int64_t sample_count_ = 0;
};

// Measures how much longer than a round trip the stream's messages to one peer stay unacknowledged.
class QueueDelayMeter {
 public:
  // Less is explained by congestion control, and counts as
  // zero.
  static constexpr Duration min_delay = std::chrono::milliseconds(20);
  // An overloaded route's queue grows without a bound, so all such routes count as equally slow.
  static constexpr Duration max_delay = std::chrono::milliseconds(250);
  // Catch-up and bulk writes send such messages as fast as any route carries them. A queue that
  // consists mostly of them says nothing about the route.
  static constexpr std::int64_t min_bulk_message_size = std::int64_t{128} << 10U;

  void record_message(std::size_t byte_count, MonotonicTime now) {
    const auto size = static_cast<std::int64_t>(byte_count);
    const bool is_bulk = size >= min_bulk_message_size;
    bulk_excess_byte_count_ += is_bulk ? size : -size;
    bulk_message_time_ = is_bulk ? now : bulk_message_time_;
  }
  // `oldest_time` is when the oldest unacknowledged message was queued before the report arrived,
  // or
  // `now`. Without a queue, its acknowledgement takes up to `expected_duration`.
  void record_report(MonotonicTime oldest_time, bool is_acknowledged, Duration expected_duration,
                     MonotonicTime now) {
    const Duration delay = now - oldest_time - expected_duration;
    if (delay < min_delay && bulk_message_time_ < oldest_time) {
      bulk_excess_byte_count_ = 0;
    }
    if (bulk_excess_byte_count_ <= 0 && (is_acknowledged || delay >= min_delay)) {
      filter_.record_sample(delay);
    }
  }
  // A late thread at either end delays acknowledgements too. `tail_sum` is the sum of both ends'
  // HostTail::recent.
  void finish_interval(Duration host_delay, Duration tail_sum) {
    filter_.finish_interval();
    const Duration delay = filter_.get_delay() - std::max(4 * host_delay, 2 * tail_sum);
    delay_ = delay < min_delay ? Duration::zero() : std::min(delay, max_delay);
  }
  [[nodiscard]] Duration get_delay() const { return delay_; }
  [[nodiscard]] bool has_bulk_traffic() const { return bulk_excess_byte_count_ > 0; }

 private:
  WaitFilter filter_;
  Duration delay_{0};
  // The bytes of bulk messages minus those of the others, since the queue formed.
  std::int64_t bulk_excess_byte_count_ = 0;
  MonotonicTime bulk_message_time_;
};

// Measures how long packets wait for the network thread, except behind its own heavy work, so the
// result depends on the host and not on the node's load.
class HostDelayMeter {
 public:
  // A cycle that handles this many bytes may itself take a noticeable time.
  static constexpr std::size_t min_heavy_cycle_byte_count = std::size_t{128} << 10U;

  void record_work(std::size_t byte_count) { cycle_byte_count_ += byte_count; }
  void finish_cycle(MonotonicTime now) {
    if (std::exchange(cycle_byte_count_, 0) >= min_heavy_cycle_byte_count) {
      heavy_cycle_time_ = now;
    }
  }
  void record_packet(MonotonicTime arrival_time, MonotonicTime now) {
    const Duration wait = now - std::max(arrival_time, heavy_cycle_time_);
    filter_.record_sample(wait);
    longest_wait_ = std::max(longest_wait_, wait);
  }
  void finish_interval(MonotonicTime now);
  [[nodiscard]] Duration get_delay() const { return filter_.get_delay(); }
  [[nodiscard]] const HostTail& get_tail() const { return tail_; }

 private:
  struct TailSample {
    MonotonicTime time;
    Duration tail{0};
  };

  WaitFilter filter_;
  // Of the current interval.
  Duration longest_wait_{0};
  // One for each recent interval whose tail is positive.
  std::deque<TailSample> tail_samples_;
  HostTail tail_;
  std::size_t cycle_byte_count_ = 0;
  MonotonicTime heavy_cycle_time_;
};

}  // namespace quorate

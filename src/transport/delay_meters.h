#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "common/delays.h"

namespace quorate {

// Measures how much longer than a round trip the stream's messages to one peer stay unacknowledged.
class QueueDelayMeter {
 public:
  // Less is explained by the interval between reports, and counts as zero.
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
  // `oldest_time` is when the oldest unacknowledged message was queued, or `now`.
  void record_acknowledgement(MonotonicTime oldest_time, Duration round_trip_time,
                              MonotonicTime now) {
    const Duration delay = now - oldest_time - round_trip_time;
    if (delay < min_delay && bulk_message_time_ < oldest_time) {
      bulk_excess_byte_count_ = 0;
    }
    const bool is_counted = delay >= min_delay && bulk_excess_byte_count_ <= 0;
    filter_.record_sample(is_counted ? std::min(delay, max_delay) : Duration::zero());
  }
  void finish_interval() { filter_.finish_interval(); }
  [[nodiscard]] Duration get_delay() const { return filter_.get_delay().value_or(Duration(0)); }

 private:
  DelayFilter filter_;
  // The bytes of bulk messages minus those of the others, since the queue formed.
  std::int64_t bulk_excess_byte_count_ = 0;
  MonotonicTime bulk_message_time_;
};

// Measures how long packets wait for the network thread while that thread has no earlier work, so
// the result depends on the host and not on the node's own load.
class HostDelayMeter {
 public:
  void record_transmission(MonotonicTime now) { transmission_time_ = now; }
  void record_packet(MonotonicTime arrival_time, MonotonicTime now) {
    delay_sum_ += std::max(now - std::max(arrival_time, transmission_time_), Duration::zero());
    ++packet_count_;
  }
  void finish_interval() {
    if (packet_count_ > 0) {
      filter_.record_sample(std::exchange(delay_sum_, {}) / std::exchange(packet_count_, 0));
      filter_.finish_interval();
    }
  }
  [[nodiscard]] Duration get_delay() const { return filter_.get_delay().value_or(Duration(0)); }

 private:
  DelayFilter filter_;
  MonotonicTime transmission_time_;
  Duration delay_sum_{0};
  std::int64_t packet_count_ = 0;
};

}  // namespace quorate

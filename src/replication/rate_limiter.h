#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "common/time.h"

namespace quorate {

// Spreads bytes over time. Reads no clock.
class RateLimiter {
 public:
  void charge_bytes(std::uint64_t byte_count, double bytes_per_second, MonotonicTime current_time) {
    next_time_ = std::max(next_time_, current_time - max_unused_duration) +
                 std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
                     static_cast<double>(byte_count) / bytes_per_second));
  }
  [[nodiscard]] bool is_exhausted(MonotonicTime current_time) const {
    return current_time < next_time_;
  }

 private:
  // Work starts on ticks, so two ticks of unused time carry over.
  static constexpr Duration max_unused_duration = std::chrono::milliseconds(10);

  MonotonicTime next_time_;
};

}  // namespace quorate

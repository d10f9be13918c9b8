#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <limits>
#include <utility>

#include "common/time.h"

namespace quorate {

// How much the caches may borrow beyond their share. A large cache loses its contents when it
// shrinks, so the limit follows the peaks of the other uses of memory. Not thread-safe.
class LoanLimit {
 public:
  static constexpr Duration period = std::chrono::seconds(30);

  // `reserve_size` bytes stay unused, for variations below the peak.
  explicit LoanLimit(std::int64_t reserve_size) : reserve_size_(reserve_size) {}

  // `unused_size` is what nothing else uses now, including the current loan. The result is at most
  // that, and not negative. It rises only to what has been unused for a whole period.
  std::int64_t update_limit(std::int64_t unused_size, MonotonicTime current_time) {
    if (current_time - period_start_time_ >= period) {
      period_start_time_ = current_time;
      previous_minimum_ = std::exchange(minimum_, unused_size);
    }
    minimum_ = std::min(minimum_, unused_size);
    const std::int64_t target =
        std::max<std::int64_t>(std::min(minimum_, previous_minimum_) - reserve_size_, 0);
    limit_ = unused_size < limit_ ? target : std::max(limit_, target);
    return limit_;
  }

 private:
  const std::int64_t reserve_size_;
  std::int64_t limit_ = 0;
  MonotonicTime period_start_time_;
  std::int64_t minimum_ = std::numeric_limits<std::int64_t>::max();
  std::int64_t previous_minimum_ = minimum_;
};

}  // namespace quorate

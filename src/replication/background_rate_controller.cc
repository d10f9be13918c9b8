#include "replication/background_rate_controller.h"

#include <algorithm>
#include <utility>

namespace quorate {
namespace {

// A larger write is slow because of its own size, and belongs to bulk work that needs the flushes.
constexpr std::uint64_t max_small_write_size = std::uint64_t{256} << 10U;
constexpr double tolerated_slowdown = 1.5;
constexpr double tolerated_delay_seconds = 0.0003;
constexpr double base_decrease = 0.98;
constexpr double base_increase = 1.002;
constexpr double factor_decrease = 0.7;
constexpr double factor_increase = 0.03;

}  // namespace

double BackgroundRateController::update_factor(const LogCounters& counters) {
  const LogCounters previous = std::exchange(previous_, counters);
  const std::uint64_t sync_count = counters.sync_count - previous.sync_count;
  bool is_slow = false;
  if (counters.byte_count - previous.byte_count < sync_count * max_small_write_size &&
      counters.byte_count > previous.byte_count) {
    const double seconds = to_seconds(counters.sync_duration - previous.sync_duration) /
                           static_cast<double>(sync_count);
    base_sync_seconds_ =
        base_sync_seconds_ == 0
            ? seconds
            : base_sync_seconds_ * (seconds < base_sync_seconds_ ? base_decrease : base_increase);
    is_slow = seconds > tolerated_slowdown * base_sync_seconds_ + tolerated_delay_seconds;
  }
  factor_ =
      std::clamp(is_slow ? factor_ * factor_decrease : factor_ + factor_increase, min_factor, 1.0);
  return factor_;
}

}  // namespace quorate

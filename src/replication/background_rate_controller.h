#pragma once

#include <cstdint>

#include "common/time.h"

namespace quorate {

// Slows flushes and merges while the log's syncs take much longer than they can. Their own rates
// grow with their backlogs, without bound, so this delays them but never starves them. Performs no
// I/O and reads no clock.
class BackgroundRateController {
 public:
  static constexpr double min_factor = 0.25;

  // Totals since the process started.
  struct LogCounters {
    std::uint64_t sync_count = 0;
    Duration sync_duration{0};
    std::uint64_t byte_count = 0;
  };

  // Call it about 40 times a second. Returns the factor for the background rates.
  [[nodiscard]] double update_factor(const LogCounters& counters);

 private:
  LogCounters previous_;
  // Follows a lower mean quickly and a higher one slowly.
  double base_sync_seconds_ = 0;
  double factor_ = 1;
};

}  // namespace quorate

#pragma once

#include <ctime>

#include "common/time.h"

namespace quorate {

// Unlike SystemClock, it counts the time during which the host was suspended, as the age of a
// node's data must. The monotonic times of the two are not comparable.
class BootClock final : public Clock {
 public:
  [[nodiscard]] MonotonicTime get_monotonic_time() const override {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return MonotonicTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000));
  }
  [[nodiscard]] WallTime get_wall_time() const override { return SystemClock().get_wall_time(); }
};

}  // namespace quorate

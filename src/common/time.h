#pragma once

#include <chrono>

namespace quorate {

using Duration = std::chrono::microseconds;
// Drives timeouts. Never decides safety.
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// Microseconds since 1970-01-01 UTC.
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

// Thread-safe.
class Clock {
 public:
  virtual ~Clock() = default;
  [[nodiscard]] virtual MonotonicTime get_monotonic_time() const = 0;
  [[nodiscard]] virtual WallTime get_wall_time() const = 0;
};

class SystemClock final : public Clock {
 public:
  [[nodiscard]] MonotonicTime get_monotonic_time() const override {
    return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
  }
  [[nodiscard]] WallTime get_wall_time() const override {
    return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
  }
};

}  // namespace quorate

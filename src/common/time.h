#pragma once

#include <chrono>
#include <cstdint>

namespace quorate {

using Duration = std::chrono::microseconds;
// Drives timeouts. Never decides safety.
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// Microseconds since 1970-01-01 UTC.
using WallTime = std::chrono::time_point<std::chrono::system_clock, Duration>;

[[nodiscard]] constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// The timeout of work on `byte_count` bytes: one more `timeout` for every `bytes_per_timeout`.
[[nodiscard]] constexpr Duration scale_timeout(Duration timeout, std::uint64_t byte_count,
                                               std::uint64_t bytes_per_timeout) {
  return timeout * static_cast<Duration::rep>(1 + byte_count / bytes_per_timeout);
}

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

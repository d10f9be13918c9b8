#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>
#include <mutex>

namespace quorate {

// Limits the combined rate of some threads' file writes, because a burst delays the log's syncs on
// the same disk. Thread-safe.
class WritePacer {
 public:
  // A rate that no disk reaches.
  static constexpr double unlimited_rate = 1e12;
  // Larger writes delay a sync that is queued behind them.
  static constexpr std::size_t piece_size = std::size_t{256} << 10U;

  WritePacer() = default;
  // `rate_factor` scales every rate, and must outlive the pacer.
  explicit WritePacer(const std::atomic<double>& rate_factor) : rate_factor_(&rate_factor) {}

  void set_rate(double bytes_per_second) {
    bytes_per_second_.store(bytes_per_second, std::memory_order_relaxed);
  }
  // Sleeps until earlier writes have had their time, and reserves the time of this one.
  void wait_before_write(std::size_t byte_count);

 private:
  const std::atomic<double>* rate_factor_ = nullptr;
  std::atomic<double> bytes_per_second_ = unlimited_rate;
  std::mutex mutex_;
  std::chrono::steady_clock::time_point next_write_time_;
};

}  // namespace quorate

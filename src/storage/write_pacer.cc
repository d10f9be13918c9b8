#include "storage/write_pacer.h"

#include <algorithm>
#include <thread>

namespace quorate {

void WritePacer::wait_before_write(std::size_t byte_count) {
  using Clock = std::chrono::steady_clock;
  const double rate = bytes_per_second_.load(std::memory_order_relaxed) *
                      (rate_factor_ != nullptr ? rate_factor_->load() : 1);
  const std::chrono::duration<double> duration(static_cast<double>(byte_count) / rate);
  std::unique_lock lock(mutex_);
  const Clock::time_point write_time = std::max(next_write_time_, Clock::now());
  next_write_time_ = write_time + std::chrono::duration_cast<Clock::duration>(duration);
  lock.unlock();
  std::this_thread::sleep_until(write_time);
}

}  // namespace quorate

#pragma once

#include <cstdint>

#include "common/time.h"

namespace quorate {

// Reports a long copy on standard error, every few seconds.
class CopyProgress {
 public:
  CopyProgress(std::uint64_t initial_size, std::uint64_t total_size)
      : initial_size_(initial_size), total_size_(total_size) {}

  void report_if_due(std::uint64_t copied_size);

 private:
  std::uint64_t initial_size_;
  std::uint64_t total_size_;
  MonotonicTime start_time_ = SystemClock().get_monotonic_time();
  MonotonicTime report_time_ = start_time_;
};

}  // namespace quorate

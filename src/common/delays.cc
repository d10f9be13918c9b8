#include "common/delays.h"

#include <span>
#include <utility>

namespace quorate {

void DelayFilter::finish_interval() {
  if (minimum_ == Duration::max()) {
    return;
  }
  minimums_[interval_count_++ % minimums_.size()] = std::exchange(minimum_, Duration::max());
  auto minimums = minimums_;
  const std::span values(minimums.data(), std::min(interval_count_, minimums.size()));
  const auto median = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, median);
  median_ = *median;
}

void RetryBackoff::start_period(MonotonicTime now) {
  if (now >= end_time_ + duration_) {
    duration_ = initial_duration_;
  } else if (now >= end_time_) {
    duration_ = std::min(2 * duration_, max_factor * initial_duration_);
  }
  end_time_ = now + duration_;
}

}  // namespace quorate

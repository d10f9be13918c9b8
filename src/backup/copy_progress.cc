#include "backup/copy_progress.h"

#include <fmt/format.h>

namespace quorate {

void CopyProgress::report_if_due(std::uint64_t copied_size) {
  constexpr Duration report_interval = std::chrono::seconds(2);
  constexpr std::uint64_t megabyte = 1'000'000;
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  if (current_time - report_time_ < report_interval || copied_size == initial_size_) {
    return;
  }
  report_time_ = current_time;
  const double bytes_per_second =
      static_cast<double>(copied_size - initial_size_) / to_seconds(current_time - start_time_);
  fmt::print(stderr, "Copied {} of {} MB ({}%) at {:.0f} MB/s; {:.0f} s remain\n",
             copied_size / megabyte, total_size_ / megabyte, 100 * copied_size / total_size_,
             bytes_per_second / megabyte,
             static_cast<double>(total_size_ - copied_size) / bytes_per_second);
}

}  // namespace quorate

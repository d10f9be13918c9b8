#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

namespace quorate::tables {

// The ratio of two kinds of events among the last 100,000 or so, or one before there are any. Time
// does not enter, so an idle hour forgets nothing. Not thread-safe.
class RecentRatio {
 public:
  // Both count from the start.
  void update_totals(std::uint64_t numerator, std::uint64_t denominator) {
    constexpr double window_size = 100'000;
    numerator_ += static_cast<double>(numerator - std::exchange(numerator_total_, numerator));
    denominator_ +=
        static_cast<double>(denominator - std::exchange(denominator_total_, denominator));
    const double scale = window_size / std::max(numerator_ + denominator_, window_size);
    numerator_ *= scale;
    denominator_ *= scale;
  }
  [[nodiscard]] double get_value() const { return (numerator_ + 1) / (denominator_ + 1); }

 private:
  std::uint64_t numerator_total_ = 0;
  std::uint64_t denominator_total_ = 0;
  double numerator_ = 0;
  double denominator_ = 0;
};

}  // namespace quorate::tables

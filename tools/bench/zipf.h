#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <random>

namespace quorate::bench {

// Draws rank k in 1..rank_count with probability proportional to k^-exponent, exactly and in
// constant time, by rejection-inversion (Hörmann and Derflinger, 1996). Requires exponent != 1.
// absl::zipf_distribution does not accept exponents below 1.
class ZipfDistribution {
 public:
  ZipfDistribution(std::int64_t rank_count, double exponent)
      : rank_count_(rank_count),
        exponent_(exponent),
        area_(integrate_density(1.5) - 1,
              integrate_density(static_cast<double>(rank_count) + 0.5)) {}

  std::int64_t draw_rank(std::mt19937_64& random) {
    while (true) {
      const double area = area_(random);
      const double position = std::pow(area * (1 - exponent_), 1 / (1 - exponent_));
      const auto rank = std::clamp<std::int64_t>(std::llround(position), 1, rank_count_);
      const auto center = static_cast<double>(rank);
      if (area >= integrate_density(center + 0.5) - std::pow(center, -exponent_)) {
        return rank;
      }
    }
  }

 private:
  [[nodiscard]] double integrate_density(double position) const {
    return std::pow(position, 1 - exponent_) / (1 - exponent_);
  }

  std::int64_t rank_count_;
  double exponent_;
  std::uniform_real_distribution<double> area_;
};

}  // namespace quorate::bench

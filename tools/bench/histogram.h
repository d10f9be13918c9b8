#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/time.h"

namespace quorate::bench {

// Latencies in logarithmic buckets, rounded up by less than 1%, and infinite latencies.
class LatencyHistogram {
 public:
  void record_latency(Duration latency);
  void record_infinite_latency() { ++infinite_count_; }
  void merge_from(const LatencyHistogram& other);

  [[nodiscard]] std::uint64_t get_finite_count() const { return finite_count_; }
  [[nodiscard]] std::uint64_t get_infinite_count() const { return infinite_count_; }
  [[nodiscard]] std::uint64_t count_at_most(Duration limit) const;
  // Returns nullopt if the quantile is infinite, and zero for an empty histogram.
  [[nodiscard]] std::optional<Duration> compute_quantile(double fraction) const;

  void serialize(auto& archive) { archive(bucket_counts_, finite_count_, infinite_count_); }

 private:
  std::vector<std::uint64_t> bucket_counts_;
  std::uint64_t finite_count_ = 0;
  std::uint64_t infinite_count_ = 0;
};

}  // namespace quorate::bench

#include "bench/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace quorate::bench {
namespace {

// Each power of two is divided into 128 buckets.
constexpr unsigned precision_bits = 7;

std::size_t get_bucket_index(std::uint64_t microseconds) {
  const unsigned shift = std::bit_width(microseconds >> (precision_bits + 1));
  return (std::size_t{shift} << precision_bits) + (microseconds >> shift);
}

Duration get_bucket_maximum(std::size_t index) {
  const std::size_t shift = std::max<std::size_t>(index >> precision_bits, 1) - 1;
  return Duration(((index - (shift << precision_bits) + 1) << shift) - 1);
}

}  // namespace

void LatencyHistogram::record_latency(Duration latency) {
  const std::size_t index = get_bucket_index(std::max<std::int64_t>(latency.count(), 0));
  if (index >= bucket_counts_.size()) {
    bucket_counts_.resize(index + 1);
  }
  ++bucket_counts_[index];
  ++finite_count_;
}

void LatencyHistogram::merge_from(const LatencyHistogram& other) {
  bucket_counts_.resize(std::max(bucket_counts_.size(), other.bucket_counts_.size()));
  for (std::size_t index = 0; index < other.bucket_counts_.size(); ++index) {
    bucket_counts_[index] += other.bucket_counts_[index];
  }
  finite_count_ += other.finite_count_;
  infinite_count_ += other.infinite_count_;
}

std::uint64_t LatencyHistogram::count_at_most(Duration limit) const {
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < bucket_counts_.size() && get_bucket_maximum(index) <= limit;
       ++index) {
    count += bucket_counts_[index];
  }
  return count;
}

std::optional<Duration> LatencyHistogram::compute_quantile(double fraction) const {
  const auto rank = static_cast<std::uint64_t>(
      std::ceil(fraction * static_cast<double>(finite_count_ + infinite_count_)));
  if (rank > finite_count_) {
    return std::nullopt;
  }
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < bucket_counts_.size(); ++index) {
    count += bucket_counts_[index];
    if (count >= rank) {
      return get_bucket_maximum(index);
    }
  }
  return Duration::zero();
}

}  // namespace quorate::bench

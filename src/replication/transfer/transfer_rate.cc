#include "replication/transfer/transfer_rate.h"

#include <algorithm>
#include <utility>

namespace quorate {
namespace {

using namespace std::chrono_literals;

// An interval with fewer samples is extended.
constexpr std::size_t min_sample_count = 20;
constexpr Duration min_interval = 250ms;
constexpr Duration max_interval = 1s;
constexpr std::size_t recent_interval_count = 3;
constexpr std::size_t usual_interval_count = 48;
// The recent tails may reach the greatest of: this multiple of the usual tails' median, that median
// plus min_tolerance, and this multiple of their 90th percentile.
constexpr double median_tolerance = 1.1;
constexpr Duration min_tolerance = 1500us;
constexpr double fluctuation_tolerance = 1.06;
constexpr double reduction_factor = 0.8;
constexpr double growth_factor = 1.07;
// Below this share of the limit, a spike with another cause has ended.
constexpr double recovery_share = 0.8;
constexpr double recovery_factor = 2;
// The minimum rate is the greatest of these three. The last lets a catch-up end.
constexpr double min_share_of_limit = 1.0 / 8;
constexpr double min_bytes_per_second = 16 << 20U;
constexpr double min_log_rate_multiple = 3;

Duration find_percentile(const auto& durations, std::size_t percent) {
  std::vector<Duration> values(durations.begin(), durations.end());
  const auto position =
      values.begin() + static_cast<std::ptrdiff_t>((values.size() - 1) * percent / 100);
  std::ranges::nth_element(values, position);
  return *position;
}

void append_bounded(std::deque<Duration>& durations, Duration duration, std::size_t max_count) {
  durations.push_back(duration);
  if (durations.size() > max_count) {
    durations.pop_front();
  }
}

}  // namespace

void TransferRate::update_rate(const Totals& totals, MonotonicTime current_time) {
  const bool has_samples = latencies_.size() >= min_sample_count;
  if (current_time - interval_start_time_ < (has_samples ? min_interval : max_interval)) {
    return;
  }
  const double seconds =
      to_seconds(current_time - std::exchange(interval_start_time_, current_time));
  const Totals start = std::exchange(interval_start_totals_, totals);
  const double donated_rate =
      static_cast<double>(totals.donated_byte_count - start.donated_byte_count) / seconds;
  const double log_rate =
      static_cast<double>(totals.appended_byte_count - start.appended_byte_count) / seconds;
  const double min_rate =
      std::min(max_rate_, std::max({min_share_of_limit * max_rate_, min_bytes_per_second,
                                    min_log_rate_multiple * log_rate}));
  // Latency that stays high at the minimum rate has another cause, and becomes the usual one.
  const double factor = has_samples
                            ? record_tail_latency(reduction_factor * donated_rate < min_rate)
                            : recovery_factor;
  latencies_.clear();
  if (factor >= 1) {
    rate_ *= factor;
  } else if (donated_rate > 0) {
    rate_ = factor * std::clamp(donated_rate, rate_ / 2, rate_);
  }
  rate_ = std::clamp(rate_, min_rate, max_rate_);
}

double TransferRate::record_tail_latency(bool is_usual) {
  const Duration tail = find_percentile(latencies_, 99);
  append_bounded(recent_tails_, tail, recent_interval_count);
  if (is_usual) {
    append_bounded(usual_tails_, tail, usual_interval_count);
  }
  // The commits began after the transfer, so the usual latency has yet to be measured.
  if (usual_tails_.size() < recent_interval_count) {
    return reduction_factor;
  }
  const Duration usual_tail = find_percentile(usual_tails_, 50);
  const double limit =
      std::max({median_tolerance * to_seconds(usual_tail), to_seconds(usual_tail + min_tolerance),
                fluctuation_tolerance * to_seconds(find_percentile(usual_tails_, 90))});
  const auto [lower_tail, higher_tail] = std::minmax({tail, find_percentile(recent_tails_, 50)});
  if (to_seconds(higher_tail) > limit) {
    return to_seconds(lower_tail) > limit ? reduction_factor : 1;
  }
  return to_seconds(higher_tail) < recovery_share * limit ? recovery_factor : growth_factor;
}

}  // namespace quorate

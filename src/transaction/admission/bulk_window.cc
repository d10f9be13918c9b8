#include "transaction/admission/bulk_window.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace quorate {
namespace {

// The latency also changes for reasons that update_routes() does not learn of.
constexpr Duration base_latency_period = std::chrono::seconds(60);
// The greatest change of the window within one round trip, as a fraction of it.
constexpr double gain = 0.25;

}  // namespace

void BulkWindow::update_routes(std::uint64_t view_id, Duration round_trip_sum,
                               MonotonicTime current_time) {
  round_trip_sum_ = round_trip_sum;
  // Above the minimum size, this node's own queue may explain the round trips.
  const bool has_longer_routes =
      get_size() == min_size && round_trip_sum > base_round_trip_sum_ + target_queue_delay / 2;
  if (std::exchange(view_id_, view_id) != view_id || has_longer_routes) {
    size_ = min_size;
    recent_latencies_ = {};
    min_latencies_.fill(Duration::max());
    measurement_start_time_ = current_time;
    base_round_trip_sum_ = round_trip_sum;
  }
}

void BulkWindow::record_outcome(std::size_t byte_count, std::size_t undecided_byte_count,
                                Duration latency, MonotonicTime current_time) {
  if (current_time - latency < measurement_start_time_) {
    return;
  }
  if (current_time - period_start_time_ >= base_latency_period) {
    period_start_time_ = current_time;
    min_latencies_ = {latency, min_latencies_[0]};
  }
  min_latencies_[0] = std::min(min_latencies_[0], latency);
  if (latency <= get_base_latency()) {
    base_round_trip_sum_ = round_trip_sum_;
  }
  *std::shift_left(recent_latencies_.begin(), recent_latencies_.end(), 1) = latency;
  // The tail of small commits follows the worst delays, and the rate of a load the usual ones.
  const auto [min_latency, max_latency] = std::ranges::minmax(recent_latencies_);
  const Duration queue_delay =
      (has_small_commits_ ? max_latency : min_latency) - get_base_latency();
  const Duration target = has_small_commits_ ? target_queue_delay : idle_target_queue_delay;
  // A window that is mostly unused has not shown that it can be larger.
  const double max_change = 2 * undecided_byte_count >= get_size() ? 1 : 0;
  const double change =
      std::clamp(1 - to_seconds(queue_delay) / to_seconds(target), -1.0, max_change);
  size_ = std::clamp<double>(size_ + gain * change * static_cast<double>(byte_count), min_size,
                             max_size);
}

Duration BulkWindow::get_base_latency() const {
  return std::max(std::ranges::min(min_latencies_), Duration(1));
}

double BulkWindow::get_bytes_per_second() const {
  const Duration latency = get_base_latency();
  return latency == Duration::max() ? std::numeric_limits<double>::max()
                                    : size_ / to_seconds(latency);
}

}  // namespace quorate

#include "runtime/read_batching_policy.h"

#include <utility>

namespace quorate {

MonotonicTime ReadBatchingPolicy::record_wait(const void* client, MonotonicTime current_time) {
  if (current_time >= window_end_time_) {
    const bool should_batch =
        !std::exchange(has_serial_client_, false) && wait_counts_.size() >= min_client_count;
    // Outlasts the next window, which only a read can end.
    batching_end_time_ = should_batch ? window_end_time_ + 2 * window_duration : MonotonicTime();
    window_end_time_ = current_time + window_duration;
    // Unlike clear(), this keeps the capacity.
    wait_counts_.erase(wait_counts_.begin(), wait_counts_.end());
  }
  if (++wait_counts_[client] > max_wait_count_per_client) {
    has_serial_client_ = true;
    batching_end_time_ = {};
  }
  return batching_end_time_;
}

}  // namespace quorate

#include "group/expiry_wait.h"

#include <algorithm>
#include <utility>

#include "group/expiry_limit.h"

namespace quorate {

bool ExpiryWait::delay_write(std::span<const Batch> batches, WallTime wall_time,
                             MonotonicTime current_time,
                             absl::FunctionRef<WallTime()> estimate_cluster_time) {
  if (end_time_ && current_time < *end_time_) {
    return true;
  }
  // Later batches do not prolong a wait, or clocks that disagree would prevent every write.
  const bool has_waited = std::exchange(end_time_, std::nullopt).has_value();
  const auto last_batch = std::find_if(batches.rbegin(), batches.rend(), [](const Batch& batch) {
    return batch.get_header().kind == BatchKind::data;
  });
  if (last_batch == batches.rend()) {
    return false;
  }
  const WallTime clock = last_batch->get_header().timestamp - last_batch->get_header().expiry_lag;
  if (std::exchange(checked_clock_, clock) >= clock || has_waited ||
      clock <= wall_time + max_tolerated_lead) {
    return false;
  }
  // This node's own wall clock may be slow.
  const WallTime cluster_time = estimate_cluster_time();
  const Duration lead = clock - std::max(cluster_time, wall_time);
  // No jump gains more than the headroom. A larger lead means that the wall clocks have gone back.
  if (cluster_time == WallTime() || lead <= max_tolerated_lead ||
      lead > ExpiryLimit::max_headroom) {
    return false;
  }
  end_time_ = current_time + lead;
  return true;
}

}  // namespace quorate

#pragma once

// See journal/bugs/one-timestamp-for-expiry-and-order.md.

#include <optional>
#include <span>

#include <absl/functional/function_ref.h>

#include "common/batch.h"
#include "common/time.h"

namespace quorate {

// Delays a log write until this node's clocks have reached the expiry clock of its batches. A
// sequencer cannot tell a short jump of its clock source from a pause, but its batches are not
// stable without another node's write. With correct clocks, no write waits. Not thread-safe.
class ExpiryWait {
 public:
  // A smaller lead can be an error of the estimate, and must not delay commits.
  static constexpr Duration max_tolerated_lead = std::chrono::milliseconds(5);

  // Whether the write of `batches` must wait. `estimate_cluster_time` returns the lower median of
  // the wall clocks, or zero. A write waits for ExpiryLimit::max_headroom at most.
  [[nodiscard]] bool delay_write(std::span<const Batch> batches, WallTime wall_time,
                                 MonotonicTime current_time,
                                 absl::FunctionRef<WallTime()> estimate_cluster_time);

 private:
  // The expiry clock of the last batch that was checked or has waited.
  WallTime checked_clock_;
  std::optional<MonotonicTime> end_time_;
};

}  // namespace quorate

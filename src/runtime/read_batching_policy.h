#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/time.h"

namespace quorate {

// Decides whether one loop's disk reads come from so many independent clients that they should
// share system calls and wake-ups. See journal/read-batching.md. Not thread-safe.
class ReadBatchingPolicy {
 public:
  static constexpr Duration window_duration = std::chrono::milliseconds(20);
  // With fewer clients per window, too few reads would share a turn.
  static constexpr std::size_t min_client_count = 32;
  // A client with more waits per window is limited by their latency, which batching raises.
  static constexpr unsigned max_wait_count_per_client = 8;

  // Records that `client` waits for the disk. Returns until when reads should be batched, which
  // may be a past time. Precondition: current_time never decreases.
  [[nodiscard]] MonotonicTime record_wait(const void* client, MonotonicTime current_time);

 private:
  absl::flat_hash_map<const void*, unsigned> wait_counts_;
  bool has_serial_client_ = false;
  MonotonicTime window_end_time_;
  MonotonicTime batching_end_time_;
};

}  // namespace quorate

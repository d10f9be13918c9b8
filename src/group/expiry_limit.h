#pragma once

// The expiry clock follows the lower median of the wall clocks, but no faster than a quorum's
// monotonic clocks allow. See journal/expiry-clock.md.

#include <optional>

#include "common/time.h"

namespace quorate {

// What a node has applied.
struct AppliedExpiryClock {
  WallTime time;
  // How far `time` is behind the log's timestamp.
  Duration lag{0};
  // Whether the applied view has this process as a member.
  bool is_member = false;
};

// The latest time that this node's monotonic clock allows the expiry clock to reach: a token bucket
// that fills at 1.1 times the rate of that clock. Performs no I/O. Not thread-safe.
class ExpiryLimit {
 public:
  // How far the limit can be ahead of the wall clocks. A sequencer learns of it through heartbeats,
  // so with less the expiry clock would fall behind correct clocks.
  static constexpr Duration max_headroom = std::chrono::milliseconds(500);

  void record_applied_clock(const AppliedExpiryClock& applied, MonotonicTime current_time);
  // Discards the headroom beyond max_headroom. `cluster_time` is zero if it is unknown.
  void discard_headroom(WallTime cluster_time, MonotonicTime current_time);
  // Zero until this process has applied a reading of the expiry clock that followed its start. The
  // time before that is on no monotonic clock of this process.
  [[nodiscard]] WallTime compute_limit(MonotonicTime current_time) const;

 private:
  struct Reading {
    WallTime time;
    MonotonicTime monotonic_time;
  };

  void raise_limit(WallTime time, MonotonicTime current_time);

  WallTime applied_time_;
  // The expiry clock when this process became a member.
  std::optional<Reading> admission_;
  std::optional<Reading> limit_;
};

}  // namespace quorate

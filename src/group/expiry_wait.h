#pragma once

// See journal/bugs/one-timestamp-for-expiry-and-order.md.

#include <array>
#include <map>
#include <optional>
#include <span>

#include <absl/functional/function_ref.h>

#include "common/batch.h"
#include "common/time.h"
#include "group/peer.h"

namespace quorate {

// The latest times that the peers' wall clocks can show; zero without such a peer. Whichever nodes
// the sequencer hears, its median exceeds neither these nor the own clock.
struct PeerTimes {
  WallTime of_all;
  WallTime of_followers;
};

[[nodiscard]] PeerTimes estimate_peer_times(const std::map<NodeId, Peer>& peers, NodeId sequencer,
                                            MonotonicTime current_time);

// Delays a log write until another node's clock has reached the expiry clock of its batches. A
// sequencer cannot tell a short jump of its clock source from a pause, but its batches are not
// stable without another node's write. With correct clocks, no write waits. Not thread-safe.
class ExpiryWait {
 public:
  // A smaller lead can be an error of the estimate, and must not delay commits.
  static constexpr Duration max_tolerated_lead = std::chrono::milliseconds(5);

  // Whether the write of `batches` must wait, for ExpiryLimit::max_headroom at most.
  [[nodiscard]] bool delay_write(std::span<const Batch> batches, WallTime wall_time,
                                 MonotonicTime current_time,
                                 absl::FunctionRef<PeerTimes()> estimate_times);

 private:
  // The expiry clock of the last batch that was checked or has waited.
  WallTime checked_clock_;
  std::optional<MonotonicTime> end_time_;
  // By how much any peer's clock was ahead at the last samples. A lead in all of them is no jump.
  std::array<Duration, 3> peer_leads_{};
  std::size_t sample_count_ = 0;
  MonotonicTime next_sample_time_;
};

}  // namespace quorate

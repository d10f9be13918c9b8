#pragma once

#include <cstddef>

#include "common/time.h"
#include "replication/options.h"

namespace quorate {

class GroupMember;

// After a batch or a message of at most this many entries, the next waits only until that one is
// done, if that is sooner than its interval. So few clients gain nothing from sharing a batch.
inline constexpr std::size_t max_unpaced_entry_count = 3;

// How long work is accumulated. A batch, a message and a wake-up each cost far more than an
// entry, so between distant sites a small share of the round trip saves most of them. See
// journal/commit-pipeline.md.
struct BatchPacing {
  // The least time between two batches of the sequencer.
  Duration batch_interval{0};
  // The same for an origin's messages.
  Duration submission_interval{0};
  // How much longer a submission may wait for a wake-up that has another cause.
  Duration max_deferral{0};
};

// The round trip within which this node reaches a majority of its reachable peers and itself.
[[nodiscard]] Duration estimate_majority_round_trip(const GroupMember& group);
// True if this node's round trips to its peers add up to much more than those of any peer do.
[[nodiscard]] bool is_farthest_node(const GroupMember& group);
// `pending_count` is the number of this node's submissions that await their outcomes.
[[nodiscard]] BatchPacing compute_batch_pacing(const ReplicaOptions& options, Duration round_trip,
                                               std::size_t pending_count, bool is_farthest);

}  // namespace quorate

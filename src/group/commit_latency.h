#pragma once

#include <map>
#include <optional>

#include "group/group_context.h"

namespace quorate {

// The latency that the slowest 1% of commits would have now, if a given node were the sequencer.
struct CommitLatency {
  // The origins of a quorum commit within this time, so a slow minority does not affect it.
  Duration of_quorum{0};
  // Over all reachable origins. One that is far slower than a quorum counts with a bounded value.
  // Empty while any route has a queue, because those without a stream merely appear to have none.
  std::optional<Duration> mean;
  // By how much the node's syncs exceed the usual ones. Only the opening of its epoch and its own
  // clients wait for them.
  Duration excess_sync_duration{0};
  // Packets wait far longer for its processors than for those of the median node.
  bool is_host_slow = false;
};

// On the sequencer: an estimate for each running node, from the delays that the nodes
// report. Empty unless the members with a working disk are a quorum. See
// journal/commit-latency-estimate.md and journal/sequencer-placement.md.
[[nodiscard]] std::map<NodeId, CommitLatency> estimate_commit_latencies(
    const GroupContext& context);

// Ranks this node in an election, where the others' reports describe the failed sequencer's
// traffic: the sum of its own delays to the weighted nodes of `view`.
[[nodiscard]] Duration compute_distance(const NodeTable& nodes, const View& view);

}  // namespace quorate

#pragma once

#include <optional>

#include "group/group_member.h"

namespace quorate {

// Lets the nodes of a site that catch up together fetch the log from another site only once. The
// one with the lowest identifier fetches it, and the others fetch from that node. See
// journal/catch-up-under-load.md.
class SiteDonor {
 public:
  explicit SiteDonor(const GroupMember& group) : group_(group) {}

  // An unsynced node of this site that has this node's next entry, or that will soon fetch it.
  // Call at every step of a catch-up.
  [[nodiscard]] std::optional<NodeId> find_node(MonotonicTime current_time);
  // Until this node is synced or cut off, find_node() then returns nothing.
  void record_failure() { has_failed_ = true; }

 private:
  struct AwaitedNode {
    NodeId node;
    SequenceNumber durable_sequence_number;
    MonotonicTime progress_time;
    // At the start of the measurement period.
    std::uint64_t missing_entry_count = 0;
    MonotonicTime period_start_time;
  };

  // Returns false once `node` has stalled, or has fallen further behind the cluster.
  [[nodiscard]] bool record_progress(NodeId node, SequenceNumber durable_sequence_number,
                                     MonotonicTime current_time);

  const GroupMember& group_;
  std::optional<AwaitedNode> awaited_;
  bool has_failed_ = false;
};

}  // namespace quorate

#include "replication/tree/tree_plan.h"

#include <algorithm>
#include <tuple>

namespace quorate {
namespace {

struct PlannedNode {
  const PeerAddress* address = nullptr;
  std::size_t capacity = 0;
  std::size_t depth = 0;
  std::size_t child_count = 0;
};

}  // namespace

const PeerAddress* plan_parent(const TreeNodes& nodes, NodeId replica,
                               std::span<const NodeId> excluded_nodes) {
  const auto is_excluded = [&](NodeId node) {
    return std::ranges::find(excluded_nodes, node) != excluded_nodes.end();
  };
  std::vector<PlannedNode> planned;
  for (const PeerAddress& voter : nodes.voters) {
    if (!is_excluded(voter.id)) {
      planned.push_back({&voter, voter.id == nodes.sequencer ? 0 : planned_voter_child_count});
    }
  }
  for (const PeerAddress& child : nodes.replicas) {
    if (child.id != replica && is_excluded(child.id)) {
      continue;
    }
    const auto parent = std::ranges::min_element(planned, {}, [&](const PlannedNode& node) {
      const bool is_full = node.child_count >= node.capacity;
      return std::tuple(node.address->site != child.site, is_full, node.capacity == 0,
                        is_full ? 0 : node.depth, node.child_count);
    });
    if (child.id == replica) {
      return parent == planned.end() ? nullptr : parent->address;
    }
    // Without a voter, the first replica may still reach one that this node does not.
    std::size_t depth = 1;
    if (parent != planned.end()) {
      ++parent->child_count;
      depth += parent->depth;
    }
    planned.push_back({&child, planned_replica_child_count, depth});
  }
  return nullptr;
}

}  // namespace quorate

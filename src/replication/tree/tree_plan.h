#pragma once

// Every replica computes the whole tree from the same inputs, so forming it takes no coordination.

#include <cstddef>
#include <span>
#include <vector>

#include "group/view.h"
#include "transport/network.h"

namespace quorate {

[[nodiscard]] inline PeerAddress make_address(const NodeDescriptor& node) {
  return {make_node_id(node.name), node.name, node.site, node.peer_address};
}

inline constexpr std::size_t planned_voter_child_count = 2;
inline constexpr std::size_t planned_replica_child_count = 6;

struct TreeNodes {
  std::vector<PeerAddress> voters;
  // It feeds a child only if its site has no other source.
  NodeId sequencer;
  // A parent is a voter or an earlier replica, so the tree has no cycle.
  std::vector<PeerAddress> replicas;
};

// The parent of `replica` in the tree without excluded_nodes: one in its site if there is any, and
// otherwise the one nearest to a voter that has room. Null if there is none. Points into `nodes`.
[[nodiscard]] const PeerAddress* plan_parent(const TreeNodes& nodes, NodeId replica,
                                             std::span<const NodeId> excluded_nodes);

}  // namespace quorate

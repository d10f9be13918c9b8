#pragma once

#include <optional>

#include "group/group_context.h"

namespace quorate {

// Rejects the heartbeats of other clusters. Their logs may use the same positions as this one.
class ClusterIdFilter {
 public:
  explicit ClusterIdFilter(GroupContext& context) : context_(context) {}

  // For a log whose view, and with it possibly the cluster_id, was lost with the storage. Rejects
  // every heartbeat until one proves that its sender is in the log's cluster.
  void require_confirmation() { is_confirmation_required_ = true; }
  // Precondition: `sender` is a peer.
  [[nodiscard]] bool accept_heartbeat(NodeId sender, const Heartbeat& heartbeat);

  // Zero if unknown.
  [[nodiscard]] ClusterId get_cluster_id() const;
  // True if no peer has confirmed the log within quorum_loss_timeout of the first heartbeat from
  // a sequencer that has a quorum without this node.
  [[nodiscard]] bool has_confirmation_failed() const;

 private:
  [[nodiscard]] bool is_proof_of_same_cluster(NodeId sender, const Heartbeat& heartbeat) const;

  GroupContext& context_;
  bool is_confirmation_required_ = false;
  ClusterId confirmed_cluster_id_;
  std::optional<MonotonicTime> confirmation_deadline_;
};

}  // namespace quorate

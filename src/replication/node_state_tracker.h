#pragma once

#include <atomic>
#include <optional>

#include "replication/joiner.h"
#include "replication/origin.h"
#include "replication/status_publisher.h"

namespace quorate {

// Decides whether the node serves clients, and reports that to the group, the origin and the hook.
class NodeStateTracker {
 public:
  struct Dependencies {
    ReplicaContext& context;
    const Applier& applier;
    const Joiner& joiner;
    Origin& origin;
    TransferProgress& transfer_progress;
    StatusPublisher& status_publisher;
  };

  // `handle_state_change` may be empty.
  NodeStateTracker(Dependencies dependencies,
                   absl::AnyInvocable<void(NodeState)> handle_state_change);

  void update_state();
  // The node stops being synced, so it accepts no more submissions.
  void start_draining() { is_draining_ = true; }
  // Asks the group to end this node's membership, and its role if it is the sequencer.
  void start_leaving() { is_leaving_ = true; }
  [[nodiscard]] bool is_leaving() const { return is_leaving_; }
  // The log or the storage has failed. No update follows.
  void stop_serving();

  // Thread-safe. See Replica.
  [[nodiscard]] NodeState get_state() const { return state_; }
  [[nodiscard]] bool can_serve_stale_reads() const { return can_serve_stale_reads_; }

 private:
  [[nodiscard]] NodeState compute_state();
  void set_state(NodeState state);

  const Dependencies parts_;
  absl::AnyInvocable<void(NodeState)> handle_state_change_;

  std::atomic<NodeState> state_{NodeState::uninitialized};
  std::atomic<bool> can_serve_stale_reads_{false};
  MonotonicTime state_change_time_;
  // What the cluster had committed when this node found the primary component.
  std::optional<SequenceNumber> sync_target_;
  bool was_member_ = false;
  bool is_draining_ = false;
  bool is_leaving_ = false;
};

}  // namespace quorate

#pragma once

#include <atomic>

#include "group/group_member.h"
#include "replication/lag_meter.h"
#include "replication/options.h"
#include "replication/ordering/origin.h"
#include "replication/protocol_thread.h"
#include "replication/status_publisher.h"
#include "replication/transfer/joiner.h"

namespace quorate {

// Decides whether the node serves clients, and reports that to the group, the origin and the hook.
class NodeStateTracker {
 public:
  struct Dependencies {
    const ReplicaOptions& options;
    const ProtocolThread& thread;
    GroupMember& group;
    const Clock& clock;
    const LagMeter& lag_meter;
    const NodeLoad& load;
    const Applier& applier;
    const Joiner& joiner;
    Origin& origin;
    TransferProgress& transfer_progress;
    StatusPublisher& status_publisher;
  };

  // See ReplicaHooks for the two callbacks, which may be empty.
  NodeStateTracker(Dependencies dependencies,
                   absl::AnyInvocable<void(NodeState)> handle_state_change,
                   absl::AnyInvocable<void()> abandon_waits);

  void update_state();
  // The node stops being synced, so it accepts no more submissions.
  void start_draining() { is_draining_ = true; }
  // Asks the group to end this node's membership, and its role if it is the sequencer.
  void set_degraded(bool is_degraded) { is_degraded_ = is_degraded; }
  void start_leaving() { is_leaving_ = true; }
  [[nodiscard]] bool is_leaving() const { return is_leaving_; }
  // A peer no longer has this node in its configuration. It repeats that for as long as it holds.
  void handle_removal_notice();
  // The log or the storage has failed. No update follows.
  void stop_serving();

  // Thread-safe. See Replica.
  [[nodiscard]] NodeState get_state() const;
  // The state that handle_state_change has last received, without get_state()'s check of the clock.
  [[nodiscard]] NodeState get_reported_state() const { return state_; }
  [[nodiscard]] bool can_serve_stale_reads() const {
    return has_served_prefix_ && get_state() == NodeState::non_primary;
  }

 private:
  [[nodiscard]] bool is_lagging() const;
  [[nodiscard]] NodeState compute_state();
  void set_state(NodeState state);

  const Dependencies parts_;
  absl::AnyInvocable<void(NodeState)> handle_state_change_;
  absl::AnyInvocable<void()> abandon_waits_;

  std::atomic<NodeState> state_{NodeState::uninitialized};
  // When the storage's data will be max_lag old, unless the node makes progress.
  std::atomic<MonotonicTime> synced_deadline_;
  // The node is synced, or was until it became non_primary, and has not learned of its removal.
  std::atomic<bool> has_served_prefix_{false};
  MonotonicTime state_change_time_;
  bool has_abandoned_waits_ = false;
  bool was_member_ = false;
  bool is_draining_ = false;
  bool is_leaving_ = false;
  bool is_degraded_ = false;
};

}  // namespace quorate

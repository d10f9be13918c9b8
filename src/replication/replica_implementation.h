#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <random>
#include <vector>

#include "replication/applier.h"
#include "replication/donor.h"
#include "replication/joiner.h"
#include "replication/log_writer.h"
#include "replication/origin.h"
#include "replication/recovery.h"
#include "replication/sequencer.h"
#include "replication/submission_inbox.h"
#include "transport/network.h"

namespace quorate {

// Connects the parts. Every input is an event on the protocol thread; after a burst of events, one
// step lets each part act on the new state.
//
// Defined in replica.cc (events and steps), node_state.cc (the state and the status) and
// administration.cc (initialization, configuration changes and leaving).
class Replica::Implementation {
 public:
  Implementation(const ReplicaOptions& options, ReplicaEnvironment environment, ReplicaHooks hooks,
                 RecoveredNode recovered, const std::mt19937_64& random);

 private:
  friend class Replica;

  // An administrative call that is waiting for the cluster.
  struct PendingOperation {
    // Returns the result once there is one.
    absl::AnyInvocable<std::optional<absl::Status>()> poll;
    MonotonicTime deadline;
    absl::Status timeout_status;
    StatusCallback callback;
  };

  // replica.cc
  void start();
  void submit(Submission submission, OutcomeCallback callback);
  void run_event(absl::FunctionRef<void()> handle_event);
  void read_clock();
  void handle_tick();
  void handle_message(NodeId sender, const SharedBytes& bytes);
  void run_step();
  void schedule_step_at(MonotonicTime time);
  void update_sequencer();
  void update_peers();
  void drain_inbox();
  void send_submissions();
  void perform_group_effects();
  void fail(absl::Status status);

  // node_state.cc
  [[nodiscard]] NodeState compute_state();
  void update_state();
  void set_state(NodeState state);
  void publish_status();

  // administration.cc
  void initialize_cluster(StatusCallback callback);
  void change_configuration(std::vector<NodeDescriptor> nodes, StatusCallback callback);
  void leave(StatusCallback callback);
  void poll_operations();

  std::mt19937_64 random_;
  ReplicaHooks hooks_;
  ForwardedRequestHandler handle_forwarded_requests_;
  ReplicaContext context_;
  Origin origin_;
  Applier applier_;
  LogWriter log_writer_;
  Donor donor_;
  TransferProgress transfer_progress_;
  Joiner joiner_;
  std::optional<Sequencer> sequencer_;

  bool is_step_posted_ = false;
  std::optional<MonotonicTime> scheduled_step_time_;
  bool has_failed_ = false;
  std::map<NodeId, PeerAddress> peer_addresses_;
  // The view whose addresses peer_addresses_ reflects.
  View addressed_view_;
  // The applied configuration to which the network's peers are restricted, if they are.
  std::optional<SequenceNumber> enforced_configuration_;
  SequenceNumber archive_pin_;

  SubmissionInbox inbox_;
  bool has_inbox_submissions_ = false;
  MonotonicTime last_drain_time_;

  std::atomic<NodeState> state_{NodeState::uninitialized};
  std::atomic<bool> can_serve_stale_reads_{false};
  MonotonicTime state_change_time_;
  // What the cluster had committed when this node found the primary component.
  std::optional<SequenceNumber> sync_target_;
  bool was_member_ = false;
  bool is_draining_ = false;
  bool is_leaving_ = false;
  std::vector<PendingOperation> operations_;

  mutable std::mutex status_mutex_;
  ReplicaStatus status_;
  MonotonicTime next_status_time_;
};

}  // namespace quorate

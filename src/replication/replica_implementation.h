#pragma once

#include <optional>
#include <random>
#include <vector>

#include "replication/administration.h"
#include "replication/applier.h"
#include "replication/disk_maintenance.h"
#include "replication/donor.h"
#include "replication/gap_reporter.h"
#include "replication/joiner.h"
#include "replication/log_writer.h"
#include "replication/origin.h"
#include "replication/peer_directory.h"
#include "replication/recovery.h"
#include "replication/sequencer.h"
#include "replication/submission_inbox.h"
#include "transport/network.h"

namespace quorate {

// Connects the parts. Every input is an event on the protocol thread; after a burst of events, one
// step lets each part act on the new state.
class Replica::Implementation {
 public:
  Implementation(const ReplicaOptions& options, ReplicaEnvironment environment, ReplicaHooks hooks,
                 RecoveredNode recovered, const std::mt19937_64& random);

 private:
  friend class Replica;

  void start();
  void submit(Submission submission, OutcomeCallback callback);
  void run_event(absl::FunctionRef<void()> handle_event);
  void read_clock();
  void handle_tick();
  void handle_message(NodeId sender, const SharedBytes& bytes);
  void handle_relayed_batch(const RelayedBatch& batch);
  void run_step();
  void trace_commits();
  void schedule_step_at(MonotonicTime time);
  void update_sequencer();
  void update_peers();
  void drain_inbox();
  void send_submissions();
  void perform_group_effects();
  void fail(absl::Status status);

  std::mt19937_64 random_;
  ReplicaHooks hooks_;
  ForwardedRequestHandler handle_forwarded_requests_;
  ReplicaContext context_;
  CommitTracer tracer_{context_.counters.stage_histograms};
  GapReporter gap_reporter_{context_.group};
  Origin origin_;
  Applier applier_;
  LogWriter log_writer_;
  DiskMaintenance disk_maintenance_{context_, log_writer_};
  Donor donor_;
  TransferProgress transfer_progress_;
  Joiner joiner_;
  StatusPublisher status_publisher_;
  NodeStateTracker node_state_;
  Administration administration_;
  PeerDirectory peer_directory_{context_};
  std::optional<Sequencer> sequencer_;

  bool is_step_posted_ = false;
  std::optional<MonotonicTime> scheduled_step_time_;
  bool has_failed_ = false;
  SequenceNumber archive_pin_;

  SubmissionInbox inbox_;
  // When the oldest submission in inbox_ arrived.
  std::optional<MonotonicTime> inbox_time_;
  MonotonicTime last_drain_time_;
};

}  // namespace quorate

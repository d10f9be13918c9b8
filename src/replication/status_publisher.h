#pragma once

#include <atomic>
#include <mutex>

#include "group/group_member.h"
#include "log/log.h"
#include "replication/applier.h"
#include "replication/expiry_clock.h"
#include "replication/lag_meter.h"
#include "replication/options.h"
#include "replication/protocol_thread.h"
#include "replication/status.h"
#include "replication/transfer/transfer_progress.h"

namespace quorate {

// Copies the protocol thread's state into a ReplicaStatus that any thread can read, and reports
// the cluster's load.
class StatusPublisher {
 public:
  struct Dependencies {
    const ReplicaOptions& options;
    const ProtocolThread& thread;
    GroupMember& group;
    const Log& log;
    const LagMeter& lag_meter;
    const ReplicaCounters& counters;
    const NodeLoad& load;
  };

  // `handle_cluster_load` may be empty.
  StatusPublisher(const Dependencies& dependencies, const Applier& applier,
                  const TransferProgress& transfer_progress,
                  absl::AnyInvocable<void(ClusterLoad)> handle_cluster_load)
      : parts_(dependencies),
        applier_(applier),
        transfer_progress_(transfer_progress),
        handle_cluster_load_(std::move(handle_cluster_load)) {}

  void set_tree_status(TreeStatus status) { tree_status_ = std::move(status); }
  void publish_status(NodeState state);
  // True once the published status is a few ticks old.
  [[nodiscard]] bool is_outdated() const { return parts_.thread.current_time >= next_status_time_; }
  // Thread-safe.
  [[nodiscard]] ReplicaStatus get_status() const;
  // Thread-safe. See Replica.
  [[nodiscard]] WallTime estimate_earliest_time(MonotonicTime current_time) const {
    return WallTime(current_time.time_since_epoch() + earliest_time_offset_.load());
  }
  [[nodiscard]] WallTime estimate_lifetime_start(MonotonicTime current_time) const {
    return WallTime(current_time.time_since_epoch() + lifetime_start_offset_.load());
  }

 private:
  [[nodiscard]] ClusterLoad collect_cluster_load();

  Dependencies parts_;
  const Applier& applier_;
  const TransferProgress& transfer_progress_;
  absl::AnyInvocable<void(ClusterLoad)> handle_cluster_load_;
  MonotonicTime next_status_time_;
  MonotonicTime period_start_time_;
  std::uint64_t period_start_commit_count_ = 0;
  bool has_small_commits_ = false;
  TreeStatus tree_status_;
  ExpiryLagMonitor expiry_lag_;
  // ClusterTime::earliest minus the monotonic time.
  std::atomic<Duration> earliest_time_offset_{Duration::zero()};
  std::atomic<Duration> lifetime_start_offset_{Duration::zero()};
  mutable std::mutex mutex_;
  ReplicaStatus status_;
};

}  // namespace quorate

#pragma once

#include <atomic>
#include <optional>

#include "group/log_owner.h"
#include "log/log.h"
#include "replication/absence_tracker.h"
#include "replication/batch_cache.h"
#include "replication/lag_meter.h"
#include "replication/options.h"
#include "replication/ordering/batch_replay.h"
#include "replication/protocol_thread.h"
#include "replication/recovery/storage_replacement.h"
#include "replication/status.h"
#include "storage/storage.h"

namespace quorate {

class CommitTracer;
class Origin;

// Feeds stable batches to the storage, from the cache or else from the log, and
// completes the origin's submissions from the same thread. It does not wait for the local log's
// sync, but the storage's flushes do (journal/apply-before-sync.md).
class Applier {
 public:
  struct Dependencies {
    const ReplicaOptions& options;
    const ProtocolThread& thread;
    LogOwner& group;
    Log& log;
    Storage& storage;
    Executor& apply_executor;
    BatchCache& cache;
    LagMeter& lag_meter;
    ReplicaCounters& counters;
  };

  Applier(const Dependencies& dependencies, Origin& origin, CommitTracer& tracer,
          MarkerHandler handle_marker, absl::AnyInvocable<void()> handle_log_gap);

  void apply_stable_batches();
  // Replaces the storage with the staged checkpoint, which is at `position`, unless the log has
  // carried the storage past it meanwhile.
  void install_checkpoint(LogPosition position, absl::AnyInvocable<void(absl::Status)> callback);
  // Nothing is applied while it has a checkpoint floor.
  [[nodiscard]] StorageReplacement& get_replacement() { return replacement_; }
  [[nodiscard]] const StorageReplacement& get_replacement() const { return replacement_; }
  // See Replica. Thread-safe.
  [[nodiscard]] std::optional<OrderedTail> read_applied_commits(SequenceNumber after,
                                                                SequenceNumber through) const;
  [[nodiscard]] std::optional<WallTime> read_entry_timestamp(SequenceNumber sequence_number) const;
  [[nodiscard]] ClusterVersion get_cluster_version() const { return cluster_version_; }

  [[nodiscard]] const AbsenceTracker& get_absences() const { return absences_; }
  [[nodiscard]] const StorageState& get_state() const { return state_; }
  [[nodiscard]] SequenceNumber get_sequence_number() const {
    return state_.position.sequence_number;
  }
  // The storage may soon hold the entries through this one, but no later one of the log.
  [[nodiscard]] SequenceNumber get_released_sequence_number() const {
    return released_sequence_number_;
  }
  // When the storage reached get_sequence_number().
  [[nodiscard]] MonotonicTime get_apply_time() const { return apply_time_; }
  // True if entries wait for the end of a pending task.
  [[nodiscard]] bool has_backlog() const {
    return task_count_ > 0 && released_sequence_number_ > dispatched_sequence_number_;
  }
  [[nodiscard]] const View& get_view() const { return view_; }
  // The stable entries, in the local log or not, that the storage lacks.
  [[nodiscard]] std::uint64_t get_lag_entry_count() const;
  [[nodiscard]] Duration get_lag() const {
    return parts_.lag_meter.compute_lag(get_sequence_number(), parts_.thread.current_time);
  }

 private:
  struct Installation {
    LogPosition position;
    absl::AnyInvocable<void(absl::Status)> callback;
  };

  struct ApplyTask {
    BootId boot;
    // Read from the log if empty.
    std::vector<Batch> batches;
    SequenceNumber last_sequence_number;
  };

  // On the apply thread.
  [[nodiscard]] absl::StatusOr<ReplayResult> run_task(ApplyTask task);
  [[nodiscard]] bool can_apply_unsynced_entries() const;
  void release_entries();
  void start_installation();
  void complete_apply(absl::StatusOr<ReplayResult> result);

  Dependencies parts_;
  Origin& origin_;
  CommitTracer& tracer_;
  MarkerHandler handle_marker_;
  absl::AnyInvocable<void()> handle_log_gap_;
  // The log may hold entries through this one that were never committed.
  std::atomic<SequenceNumber> installed_sequence_number_{};
  StorageState state_;
  MonotonicTime apply_time_;
  // When the running task began. Unset while there is none, or it is an installation.
  std::optional<MonotonicTime> task_start_time_;
  SequenceNumber released_sequence_number_;
  // The last entry of the pending tasks. Unknown while one reads the log or installs a checkpoint.
  std::optional<SequenceNumber> dispatched_sequence_number_;
  // The last entry that the log has been told is stable.
  SequenceNumber recorded_sequence_number_;
  View view_;
  AbsenceTracker absences_{view_, parts_.thread.current_time};
  std::atomic<ClusterVersion> cluster_version_ = view_.cluster_version;
  int task_count_ = 0;
  StorageReplacement replacement_{parts_.storage.get_statistics().is_damaged};
  std::optional<Installation> installation_;
};

}  // namespace quorate

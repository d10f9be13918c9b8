#pragma once

#include <cstdint>
#include <optional>

#include "common/disk_reserve.h"
#include "group/log_owner.h"
#include "log/log.h"
#include "replication/background_rate_controller.h"
#include "replication/log_writer.h"
#include "replication/options.h"
#include "replication/protocol_thread.h"
#include "replication/status.h"
#include "storage/storage.h"

namespace quorate {

// The arguments of Log::evict().
struct EvictionPlan {
  std::uint64_t retention_byte_count = 0;
  SequenceNumber first_required_sequence_number;
};

struct DiskUsage {
  DiskSpace space;
  std::uint64_t log_size = 0;
  std::uint64_t storage_size = 0;
};

// Without configured_size, as much as storage_size and at least 64 GiB. Replaying a longer log
// would take longer than a snapshot.
[[nodiscard]] std::uint64_t choose_log_retention(std::optional<std::uint64_t> configured_size,
                                                 std::uint64_t storage_size);
// The log size up to which replication slots prevent eviction: configured_size or half of the disk,
// but no more than leaves the free space that plan_eviction() demands.
[[nodiscard]] std::uint64_t choose_slot_retention(std::optional<std::uint64_t> configured_size,
                                                  const DiskUsage& usage);
// Lowers `configured` as far as the disk demands.
[[nodiscard]] EvictionPlan plan_eviction(EvictionPlan configured,
                                         std::optional<SequenceNumber> pinned_sequence_number,
                                         const DiskUsage& usage, SequenceNumber yielding_pin = {});
// evictable_size is the part of the log on that disk which would yield to new data.
[[nodiscard]] NodeLoad compute_node_load(const StorageStatistics& storage, DiskSpace space,
                                         std::uint64_t evictable_size = 0);
// For a log that may be on another disk than the storage.
[[nodiscard]] NodeLoad compute_node_load(const StorageStatistics& storage, DiskSpace storage_space,
                                         DiskSpace log_space, std::uint64_t evictable_size);

// Keeps the log within its retention and the disk, measures this node's load, and stops a node
// whose files are gone. The work runs on the maintenance executor, where nothing else can delay it.
class DiskMaintenance {
 public:
  struct Dependencies {
    const ReplicaOptions& options;
    const ProtocolThread& thread;
    LogOwner& group;
    Log& log;
    Storage& storage;
    Executor& maintenance_executor;
    ReplicaCounters& counters;
    NodeLoad& load;
  };

  DiskMaintenance(const Dependencies& dependencies, LogWriter& log_writer)
      : parts_(dependencies), log_writer_(log_writer) {}

  // Evicts no entry from pinned_sequence_number on while space allows. The storage needs none
  // through superseded_sequence_number, although it has not flushed them.
  void start_pass_if_due(std::optional<SequenceNumber> pinned_sequence_number,
                         SequenceNumber superseded_sequence_number);
  // The same, but only while the disk has room for the configured retention. Zero for none.
  void set_yielding_pin(SequenceNumber sequence_number) { yielding_pin_ = sequence_number; }

 private:
  struct PassRequest {
    SequenceNumber first_unflushed_sequence_number;
    std::optional<SequenceNumber> pinned_sequence_number;
    SequenceNumber yielding_pin;
    bool may_evict_saved_entries = false;
    bool checks_paths = false;
  };

  struct PassResult {
    LogPosition base_position;
    // Of the log's disk, unless the storage's is full.
    DiskSpace space;
    NodeLoad load;
    // A flush would free space, by allowing eviction or by removing dropped tables.
    bool needs_flush = false;
    bool shares_disk = false;
  };

  // Blocks. Uses only the thread-safe members of parts_.
  [[nodiscard]] absl::StatusOr<PassResult> run_pass(const PassRequest& request) const;
  // Blocks. Lowers plan.first_required_sequence_number for the slots that this log can keep.
  [[nodiscard]] EvictionPlan apply_slot_retention(EvictionPlan plan, const DiskUsage& usage) const;
  void complete_pass(const PassResult& result);

  Dependencies parts_;
  LogWriter& log_writer_;
  BackgroundRateController rate_controller_;
  SequenceNumber yielding_pin_;
  bool is_running_ = false;
  bool is_disk_full_ = false;
  // When is_disk_full_ last changed.
  MonotonicTime disk_state_change_time_;
  MonotonicTime next_pass_time_;
  MonotonicTime next_path_check_time_;
  MonotonicTime next_flush_time_;
  // ReplicaCounters::applied_commit_count at the last requested flush.
  std::uint64_t flushed_commit_count_ = 0;
};

}  // namespace quorate

#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "log/log.h"
#include "node_set.h"
#include "replication/options.h"
#include "scheduler.h"

namespace quorate::simulation {

enum class FaultKind : std::uint8_t {
  crash,
  crash_during_disk_write,
  total_power_loss,
  graceful_restart,
  pause,
  hung_disk,
  full_disk,
  wiped_disk,
  restored_disk,
  rolled_back_disk,
  damaged_disk,
  all_disks_copied,
  partition,
  one_way_partition,
  cut_links,
  flapping,
  degraded_network,
  wrong_clock,
  runtime_directory_error,
  configuration_change,
  // The `mixed` scenario draws only the kinds above.
  damaged_storage,
  lost_storage,
  stalled_submission,
  isolated_sequencer,
  late_submissions,
  disjoint_configuration,
  wrong_time_server,
  monotonic_clock_jump,
};

struct Parameters;
struct SimulationOptions;
struct SimulationResult;

// A family of executions; the seed selects one. docs/testing.md describes each scenario.
struct Scenario {
  std::string_view name;
  // Empty: a subset that depends on the seed. Repeating a kind makes it more frequent.
  std::vector<FaultKind> fault_kinds;
  std::size_t min_node_count = 3;
  std::size_t max_node_count = 5;
  // Disks are lost even if no quorum keeps its data. Then only safety is checked.
  bool loses_any_disk = false;
  // The log is evicted at once, and a snapshot takes many round trips.
  bool forces_snapshots = false;
  // Many transactions are staged, and many rows expire. In other scenarios, the seed decides.
  bool forces_staging_and_expiry = false;
  // At the end, the cluster runs twice from one copy of all disks.
  bool starts_second_history = false;
  // The same in place, but one node keeps its disk, and returns later.
  bool keeps_one_disk = false;
  // The nodes run the production transport. Such a seed costs about 100 others, so these scenarios
  // come last, and run only when they are named.
  bool uses_datagrams = false;
  // If set, it replaces the usual execution.
  SimulationResult (*run_seed)(std::uint64_t seed, const SimulationOptions& options) = nullptr;
  // A TargetedRollback replaces the random faults.
  bool has_targeted_rollback = false;
  // Overrides what the seed has drawn.
  void (*adjust_parameters)(Parameters& parameters) = nullptr;
};

const std::vector<Scenario>& list_scenarios();

// What one seed fixes before the execution starts.
struct Parameters {
  Configuration configuration;
  // As after a restore: one node has the data, and the cluster starts without `init`.
  bool is_seeded = false;
  // A sole voter's rollback includes its configuration file, and comes without a partition.
  bool restores_configuration_file = false;
  ReplicaOptions replica_options;
  LogOptions log_options;
  std::vector<FaultKind> fault_kinds;
  Duration fault_phase_duration{0};
  Duration mean_fault_interval{0};
  Duration max_fault_duration{0};
  // The chance of a further fault right after a node syncs a view entry, installs a checkpoint or
  // commits a fragment.
  std::uint64_t transition_fault_percent = 0;
  Duration max_link_delay{0};
  LatencyDistribution thread_latency;
  LatencyDistribution disk_latency;
  // Replaces disk_latency for the log's thread.
  std::optional<LatencyDistribution> log_latency;
  Duration mean_request_interval{0};
  std::size_t key_count = 0;
  std::size_t max_padding_size = 0;
  // The chance of each further command in a transaction, and of a conditional read in a command.
  std::uint64_t complexity_percent = 30;
  // Of the write-sets, and of the transactions.
  std::uint64_t staged_percent = 0;
  std::uint64_t expiring_percent = 0;
  // Checkpoint operations that fail, or corrupt a chunk, while faults are injected.
  std::uint64_t transfer_error_percent = 0;
};

Parameters draw_parameters(const Scenario& scenario, Random& random);

}  // namespace quorate::simulation

#include "scenario.h"

#include "latency_scenarios.h"
#include "model.h"
#include "placement_scenario.h"
#include "replica_scenario.h"

namespace quorate::simulation {
namespace {

using namespace std::chrono_literals;

template <typename T>
T draw_one_of(Random& random, std::initializer_list<T> values) {
  return random.draw_element(values);
}

Configuration draw_configuration(const Scenario& scenario, Random& random) {
  // Small clusters reach the rare states sooner, and cost less.
  const std::size_t node_count =
      random.draw_percent(70)
          ? std::clamp(draw_one_of<std::size_t>(random, {3, 3, 3, 4, 5}), scenario.min_node_count,
                       scenario.max_node_count)
          : random.draw_between(scenario.min_node_count, scenario.max_node_count);
  const bool has_unequal_weights = random.draw_percent(30);
  Configuration configuration;
  for (std::size_t index = 0; index < node_count; ++index) {
    configuration.nodes.set(index);
    configuration.weights[index] = has_unequal_weights ? random.draw_between(1, 4) : 1;
  }
  return configuration;
}

// Fewer ticks and heartbeats per timeout than by default, because they dominate the running time,
// and limits that are small enough to be reached.
ReplicaOptions draw_replica_options(Random& random) {
  ReplicaOptions options;
  if (random.draw_percent(2)) {
    return options;
  }
  GroupOptions& group = options.group;
  options.tick_interval = 50ms;
  options.maintenance_interval = 200ms;
  group.heartbeat_interval = 100ms;
  group.startup_timeout = draw_one_of<Duration>(random, {200ms, 600ms, 2s});
  group.handover_stability_period = draw_one_of<Duration>(random, {1s, 30s});
  group.peer_record_interval = draw_one_of<Duration>(random, {300ms, 2s});
  group.max_stream_lag_entry_count = draw_one_of<std::uint64_t>(random, {60, 400'000});
  group.max_buffered_byte_count = draw_one_of<std::size_t>(random, {6000, 1 << 20});
  options.min_batch_interval = draw_one_of<Duration>(random, {400us, 10ms});
  options.target_batch_size = draw_one_of<std::size_t>(random, {200, 1 << 19});
  options.max_apply_byte_count = draw_one_of<std::size_t>(random, {200, 1 << 20});
  options.max_outstanding_byte_count = draw_one_of<std::size_t>(random, {1000, 1 << 20});
  options.max_unstable_byte_count = draw_one_of<std::size_t>(random, {2000, 1 << 20});
  options.max_unapplied_entry_count = draw_one_of<std::uint64_t>(random, {80, 400'000});
  options.batch_cache_byte_count = draw_one_of<std::size_t>(random, {0, 2000, 1 << 20});
  options.conflict_index_byte_count = draw_one_of<std::size_t>(random, {4000, 1 << 16});
  options.log_retention_byte_count = draw_one_of<std::uint64_t>(random, {0, 6000, 1 << 30});
  options.transfer_chunk_size = draw_one_of<std::size_t>(random, {700, 3000, 1 << 20});
  options.transfer_bytes_per_second = draw_one_of<std::uint64_t>(random, {100'000, 1 << 27});
  options.transfer_timeout = draw_one_of<Duration>(random, {600ms, 2s});
  options.pin_timeout = draw_one_of<Duration>(random, {1500ms, 30s});
  options.lease_timeout = 30 * options.pin_timeout;
  return options;
}

std::vector<FaultKind> draw_fault_kinds(Random& random) {
  const std::uint64_t enabled_percent = draw_one_of<std::uint64_t>(random, {15, 35, 80});
  std::vector<FaultKind> kinds;
  while (kinds.empty()) {
    for (int kind = 0; kind <= static_cast<int>(FaultKind::configuration_change); ++kind) {
      if (random.draw_percent(enabled_percent)) {
        kinds.insert(kinds.end(), random.draw_between(1, 3), static_cast<FaultKind>(kind));
      }
    }
  }
  return kinds;
}

// Donors read from their files while a truncation is pending.
void slow_down_logs(Parameters& parameters) {
  parameters.replica_options.batch_cache_byte_count = 0;
  parameters.replica_options.log_retention_byte_count = 1 << 30;
  parameters.replica_options.transfer_chunk_size = 100'000;
  parameters.log_options.segment_size = 100'000;
  parameters.log_latency = LatencyDistribution{250ms};
  parameters.max_link_delay = 1ms;
  parameters.mean_fault_interval = 1s;
  parameters.max_fault_duration = 2s;
  parameters.transition_fault_percent = 40;
}

// A wait that ends before the peers dial equals a partition.
void restore_configuration_file(Parameters& parameters) {
  parameters.restores_configuration_file = true;
  parameters.replica_options.group.startup_timeout = GroupOptions().startup_timeout;
}

void raise_contention(Parameters& parameters) {
  parameters.mean_fault_interval = 1200ms;
  parameters.mean_request_interval = 30ms;
  parameters.key_count = 16;
  parameters.complexity_percent = 65;
}

}  // namespace

const std::vector<Scenario>& list_scenarios() {
  using enum FaultKind;
  static const std::vector<Scenario> scenarios = {
      {.name = "mixed", .min_node_count = 1, .max_node_count = 9},
      {"partitions", {partition, partition, one_way_partition, cut_links, flapping}},
      {"elections", {partition, cut_links, pause, crash, hung_disk, degraded_network}},
      {"power-loss", {total_power_loss, crash, crash_during_disk_write, hung_disk, partition}},
      {"disk-loss", {wiped_disk, restored_disk, damaged_disk, partition, partition, crash}},
      {.name = "majority-disk-loss",
       .fault_kinds = {wiped_disk, restored_disk, damaged_disk, partition, crash, pause},
       .loses_any_disk = true},
      {.name = "storage-loss",
       .fault_kinds = {damaged_storage, lost_storage, lost_storage, partition, crash,
                       total_power_loss, pause},
       .min_node_count = 2},
      {"log-damage", {damaged_disk, damaged_disk, total_power_loss, partition, crash}},
      {"rollback",
       {rolled_back_disk, rolled_back_disk, rolled_back_disk, partition, partition, cut_links,
        pause, crash, total_power_loss, runtime_directory_error}},
      {.name = "targeted-rollback", .max_node_count = 6, .has_targeted_rollback = true},
      {.name = "sole-voter-rollback",
       .min_node_count = 1,
       .max_node_count = 1,
       .has_targeted_rollback = true},
      {.name = "sole-voter-old-file",
       .min_node_count = 1,
       .max_node_count = 1,
       .has_targeted_rollback = true,
       .adjust_parameters = restore_configuration_file},
      {.name = "reconfiguration-rollback",
       .fault_kinds = {configuration_change, configuration_change, rolled_back_disk,
                       rolled_back_disk, partition, partition},
       .min_node_count = 1},
      {.name = "snapshots",
       .fault_kinds = {crash, crash, partition, partition, wiped_disk, pause, hung_disk,
                       degraded_network, graceful_restart},
       .forces_snapshots = true},
      {"all-disks-copied",
       {all_disks_copied, configuration_change, crash, partition, crash_during_disk_write}},
      {.name = "two-histories",
       .fault_kinds = {crash, partition, graceful_restart},
       .min_node_count = 1,
       .starts_second_history = true},
      {.name = "diverged-logs",
       .fault_kinds = {crash, partition},
       .forces_snapshots = true,
       .starts_second_history = true,
       .keeps_one_disk = true},
      {.name = "copy-before-growth",
       .fault_kinds = {configuration_change, configuration_change, configuration_change,
                       restored_disk, partition},
       .min_node_count = 1,
       .max_node_count = 1},
      {"reconfiguration",
       {configuration_change, configuration_change, configuration_change, disjoint_configuration,
        partition, crash}},
      {"reconfiguration-disk-loss",
       {configuration_change, configuration_change, wiped_disk, restored_disk, partition}},
      {"unreliable-network",
       {degraded_network, degraded_network, late_submissions, flapping, graceful_restart}},
      {"clocks", {wrong_clock, pause, pause, stalled_submission, isolated_sequencer, partition}},
      {.name = "slow-logs",
       .fault_kinds = {partition, partition, hung_disk},
       .min_node_count = 5,
       .adjust_parameters = slow_down_logs},
      {.name = "contention",
       .fault_kinds = {partition},
       .max_node_count = 3,
       .adjust_parameters = raise_contention},
      {.name = "staging-and-expiry",
       .fault_kinds = {crash, crash, total_power_loss, graceful_restart, partition, partition,
                       wiped_disk, pause, hung_disk, wrong_clock},
       .forces_staging_and_expiry = true},
      {.name = "wrong-time-server",
       .fault_kinds = {wrong_time_server, wrong_time_server, monotonic_clock_jump, pause, partition,
                       isolated_sequencer},
       .forces_staging_and_expiry = true},
      {.name = "wrong-time-server-restarts",
       .fault_kinds = {wrong_time_server, wrong_time_server, crash, total_power_loss, wiped_disk,
                       partition},
       .min_node_count = 1,
       .forces_staging_and_expiry = true},
      {.name = "datagrams",
       .fault_kinds = {cut_links, cut_links, cut_links, flapping, one_way_partition, crash, pause,
                       degraded_network},
       .min_node_count = 5,
       .uses_datagrams = true},
      {.name = "slow-parts", .uses_datagrams = true, .run_seed = run_slow_part_scenario},
      {.name = "slow-failover", .uses_datagrams = true, .run_seed = run_slow_failover_scenario},
      {.name = "noise", .uses_datagrams = true, .run_seed = run_noise_scenario},
      {.name = "slow-hosts", .uses_datagrams = true, .run_seed = run_slow_host_scenario},
      {.name = "replicas", .uses_datagrams = true, .run_seed = run_replica_scenario},
  };
  return scenarios;
}

Parameters draw_parameters(const Scenario& scenario, Random& random) {
  Parameters parameters{
      .configuration = draw_configuration(scenario, random),
      .is_seeded = !scenario.loses_any_disk && random.draw_percent(3),
      .replica_options = draw_replica_options(random),
      .log_options = {draw_one_of<std::uint64_t>(random, {1200, 3000, 20000})},
      .fault_kinds = scenario.fault_kinds.empty() ? draw_fault_kinds(random) : scenario.fault_kinds,
      .fault_phase_duration = draw_duration(random, 3s, 12s),
      .mean_fault_interval = draw_one_of<Duration>(random, {200ms, 500ms, 1200ms}),
      .max_fault_duration = draw_one_of<Duration>(random, {800ms, 2s, 2s, 8s}),
      .transition_fault_percent = draw_one_of<std::uint64_t>(random, {0, 10, 40}),
      .max_link_delay = draw_one_of<Duration>(random, {1ms, 15ms, 15ms, 40ms}),
      .thread_latency = {100us, draw_one_of<std::uint64_t>(random, {0, 2}), 20ms},
      .disk_latency = {draw_one_of<Duration>(random, {300us, 5ms, 20ms}),
                       draw_one_of<std::uint64_t>(random, {0, 0, 3}), 100ms},
      .mean_request_interval = draw_one_of<Duration>(random, {40ms, 120ms, 120ms, 500ms}),
      .key_count = draw_one_of<std::size_t>(random, {2, 8, max_key_count}),
      .max_padding_size = draw_one_of<std::size_t>(random, {0, 40, 400}),
      .transfer_error_percent = draw_one_of<std::uint64_t>(random, {0, 0, 10}),
  };
  if (scenario.forces_staging_and_expiry || random.draw_percent(20)) {
    parameters.staged_percent = draw_one_of<std::uint64_t>(random, {10, 50});
    parameters.expiring_percent = draw_one_of<std::uint64_t>(random, {20, 80});
  }
  if (scenario.forces_snapshots ||
      random.draw_percent(scenario.forces_staging_and_expiry ? 40 : 10)) {
    parameters.replica_options.log_retention_byte_count = 0;
    parameters.replica_options.transfer_timeout = 300ms;
    parameters.replica_options.transfer_chunk_size = 500;
    parameters.replica_options.pin_timeout = 1500ms;
    parameters.replica_options.lease_timeout /= 20;
    parameters.log_options.segment_size = 1200;
    parameters.mean_request_interval = 40ms;
    parameters.key_count = max_key_count;
    parameters.max_padding_size = 400;
  }
  if (scenario.uses_datagrams) {
    // Batches are compressed, and span several packets.
    parameters.max_padding_size = 3000;
  }
  if (scenario.adjust_parameters != nullptr) {
    scenario.adjust_parameters(parameters);
  }
  return parameters;
}

}  // namespace quorate::simulation

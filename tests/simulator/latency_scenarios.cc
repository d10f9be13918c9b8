#include "latency_scenarios.h"

#include <functional>

#include "measured_cluster.h"
#include "violation.h"

namespace quorate::simulation {
namespace {

using namespace std::chrono_literals;

// From the start of a slow part's fault to the start of the measurement, and from there to its end.
constexpr Duration adaptation_duration = 5s;
constexpr Duration measurement_duration = 5s;
// Large entries load the links with few events.
constexpr std::size_t large_entry_size = 4000;
constexpr std::size_t small_entry_size = 300;

std::size_t select_node_count(std::uint64_t seed) {
  return seed % 4 == 0 ? 3 : 5;
}

// Small values are as likely as large ones: `minimum` is doubled up to `doubling_count` times.
Duration draw_scaled_duration(Random& random, Duration minimum, std::uint64_t doubling_count) {
  return draw_duration(random, minimum, 2 * minimum) * (1U << random.draw_below(doubling_count));
}

void visit_links(MeasuredCluster& cluster, NodeSet senders, NodeSet receivers,
                 absl::FunctionRef<void(LinkConditions&)> visit_link) {
  for (const std::size_t sender : list_node_indexes(senders)) {
    for (const std::size_t receiver : list_node_indexes(receivers)) {
      visit_link(cluster.get_network().get_link_conditions(sender, receiver));
    }
  }
}

void set_links_cut(MeasuredCluster& cluster, NodeSet first, NodeSet second, bool is_cut) {
  cluster.get_network().set_links_cut(first, second, is_cut);
  cluster.get_network().set_links_cut(second, first, is_cut);
}

// Calls `set_state` with alternating values, starting with `is_active`, at the intervals that it
// returns.
void alternate_state(Scheduler& scheduler, const std::function<Duration(bool)>& set_state,
                     bool is_active = true) {
  scheduler.schedule(set_state(is_active),
                     [=, &scheduler] { alternate_state(scheduler, set_state, !is_active); });
}

// The next three functions draw a part and how slow it is, and make it fail instead if `is_failed`.
// They return the nodes that belong to the part, whose own clients may wait.

NodeSet degrade_links(MeasuredCluster& cluster, Random& random, std::size_t node_index,
                      bool is_failed) {
  const std::size_t site_index = node_index % 3;
  NodeSet near_nodes = cluster.get_site_nodes(site_index);
  // The traffic between near_nodes and each of these has its own capacity.
  std::vector<NodeSet> far_groups{cluster.get_site_nodes((site_index + 1) % 3),
                                  cluster.get_site_nodes((site_index + 2) % 3)};
  NodeSet part = near_nodes;
  if (random.draw_percent(30)) {
    far_groups = {random.draw_element(far_groups)};
    part = {};
  } else if (random.draw_percent(30)) {
    part = near_nodes = NodeSet().set(node_index);
    far_groups = {cluster.get_nodes() & ~near_nodes};
  }
  const bool is_limited = random.draw_percent(50);
  const Duration delay = is_limited ? 0ms : draw_scaled_duration(random, 15ms, 6);
  const std::uint64_t log_bytes_per_second =
      cluster.get_nodes().count() * large_entry_size * (1s / MeasuredCluster::submission_interval);
  const Bottleneck bottleneck{
      .bytes_per_second = log_bytes_per_second * random.draw_between(10, 300) / 100,
      .max_queue_delay = draw_scaled_duration(random, 20ms, 4)};
  spdlog::info(
      "simulator: degrade_links is_failed={} nodes={} first_far_group={} far_group_count={} "
      "delay_us={} log_rate_percent={} max_queue_delay_us={}",
      is_failed, fmt::join(list_node_indexes(near_nodes), ","),
      fmt::join(list_node_indexes(far_groups[0]), ","), far_groups.size(), delay.count(),
      is_limited ? 100 * bottleneck.bytes_per_second / log_bytes_per_second : 0,
      bottleneck.max_queue_delay.count());
  for (const NodeSet far_nodes : far_groups) {
    set_links_cut(cluster, near_nodes, far_nodes, is_failed);
    for (const auto& [senders, receivers] :
         {std::pair(near_nodes, far_nodes), {far_nodes, near_nodes}}) {
      const auto shared = is_limited ? std::make_shared<Bottleneck>(bottleneck) : nullptr;
      visit_links(cluster, senders, receivers, [&](LinkConditions& link) {
        link.delay += delay;
        link.bottleneck = shared;
      });
    }
  }
  return part;
}

NodeSet degrade_host(MeasuredCluster& cluster, Random& random, std::size_t node_index,
                     bool is_failed) {
  SimulatedNode& node = cluster.get_node(node_index);
  const bool is_disk_slow = random.draw_percent(50);
  const Duration delay = draw_scaled_duration(random, 20ms, is_disk_slow ? 6 : 4);
  spdlog::info("simulator: degrade_host is_failed={} node=n{} is_disk_slow={} delay_us={}",
               is_failed, node_index, is_disk_slow, delay.count());
  if (is_failed) {
    node.crash(/*loses_power=*/false);
    set_links_cut(cluster, NodeSet().set(node_index), cluster.get_nodes(), true);
  } else if (is_disk_slow) {
    node.set_sync_duration(delay);
  } else {
    alternate_state(cluster.get_scheduler(), [&node, delay](bool is_paused) {
      node.set_paused(is_paused);
      return is_paused ? delay : delay / 9;
    });
  }
  return NodeSet().set(node_index);
}

NodeSet degrade_part(MeasuredCluster& cluster, Random& random, bool is_failed) {
  const std::size_t node_index = random.draw_percent(50)
                                     ? cluster.find_sequencer()
                                     : random.draw_below(cluster.get_nodes().count());
  return random.draw_percent(70) ? degrade_links(cluster, random, node_index, is_failed)
                                 : degrade_host(cluster, random, node_index, is_failed);
}

struct PartMeasurement {
  // Sorted, for each node outside the part.
  std::map<std::size_t, std::vector<Duration>> latencies;
  SimulationResult result;
};

PartMeasurement measure_degraded_part(std::uint64_t seed, const SimulationOptions& options,
                                      bool is_failed) {
  MeasuredCluster cluster(seed, select_node_count(seed), large_entry_size, options);
  Scheduler& scheduler = cluster.get_scheduler();
  scheduler.run_for(draw_duration(scheduler.get_random(), 500ms, 1s));
  const NodeSet part = degrade_part(cluster, scheduler.get_random(), is_failed);
  const Duration start_time = scheduler.get_time() + adaptation_duration;
  scheduler.run_for(adaptation_duration + measurement_duration + 1s);
  PartMeasurement measurement{.result = cluster.get_result()};
  for (const std::size_t index : list_node_indexes(cluster.get_nodes() & ~part)) {
    measurement.latencies[index] =
        cluster.list_latencies(index, start_time, start_time + measurement_duration);
  }
  return measurement;
}

}  // namespace

SimulationResult run_slow_part_scenario(std::uint64_t seed, const SimulationOptions& options) {
  const PartMeasurement failed = measure_degraded_part(seed, {}, /*is_failed=*/true);
  const PartMeasurement slow = measure_degraded_part(seed, options, /*is_failed=*/false);
  const auto get_p95 = [](const std::vector<Duration>& latencies) {
    return latencies.at(latencies.size() * 95 / 100);
  };
  for (const auto& [node_index, latencies] : slow.latencies) {
    const Duration reference = get_p95(failed.latencies.at(node_index));
    QUORATE_EXPECT(std::max(latencies.back(), reference) != Duration::max(), "latency",
                   "a commit on n{} fails or takes over 1 s", node_index);
    // The tolerance is that of the hysteresis.
    QUORATE_EXPECT(
        get_p95(latencies) <= reference * 5 / 4 + 35ms, "latency",
        "the p95 of commits on n{} is {} ms while the part is slow, and {} ms after it has failed",
        node_index, get_p95(latencies) / 1ms, reference / 1ms);
  }
  return slow.result;
}

SimulationResult run_slow_failover_scenario(std::uint64_t seed, const SimulationOptions& options) {
  // The promise, the epoch's opening entry and the commit itself.
  constexpr std::int64_t max_serial_sync_count = 3;
  // Just below SilenceDetector::min_timeout.
  constexpr Duration detection_duration = 60ms;
  MeasuredCluster cluster(seed, select_node_count(seed), small_entry_size, options);
  Scheduler& scheduler = cluster.get_scheduler();
  Random& random = scheduler.get_random();
  const Duration sync_duration = draw_duration(random, 300ms, 500ms);
  // After the loss of central, every quorum needs n1.
  const bool is_site_lost = random.draw_percent(50);
  const NodeSet slow_nodes =
      is_site_lost && random.draw_percent(50) ? NodeSet().set(1) : cluster.get_nodes();
  const auto slow_down_disks = [&] {
    for (const std::size_t index : list_node_indexes(slow_nodes)) {
      cluster.get_node(index).set_sync_duration(sync_duration);
    }
  };
  // If the disks are already slow, the failover also waits for the sync that is in progress when
  // the silence is detected.
  const bool has_outstanding_sync = random.draw_percent(50);
  if (has_outstanding_sync) {
    slow_down_disks();
  }
  scheduler.run_for(draw_duration(random, 2s, 3s));
  const NodeSet lost_nodes =
      is_site_lost ? cluster.get_site_nodes(0) : NodeSet().set(cluster.find_sequencer());
  spdlog::info("simulator: isolate nodes={} sync_duration_us={}",
               fmt::join(list_node_indexes(lost_nodes), ","), sync_duration.count());
  set_links_cut(cluster, lost_nodes, cluster.get_nodes(), true);
  const Duration failure_time = scheduler.get_time();
  scheduler.run_for(30ms);
  slow_down_disks();
  scheduler.run_for(6s);
  const Duration start_time =
      failure_time + (has_outstanding_sync ? sync_duration : 0ms) + detection_duration;
  const std::int64_t sync_count =
      (cluster.find_first_commit_time(failure_time) - start_time) / sync_duration;
  QUORATE_EXPECT(sync_count <= max_serial_sync_count, "latency",
                 "the failover takes as long as {} syncs, expected at most {}", sync_count,
                 max_serial_sync_count);
  for (const std::size_t index : list_node_indexes(cluster.get_nodes() & ~lost_nodes)) {
    QUORATE_EXPECT(cluster.list_latencies(index, failure_time - 1s, failure_time + 3s).back() !=
                       Duration::max(),
                   "latency", "a commit on n{} fails during the failover", index);
  }
  return cluster.get_result();
}

SimulationResult run_noise_scenario(std::uint64_t seed, const SimulationOptions& options) {
  MeasuredCluster cluster(seed, select_node_count(seed), small_entry_size, options);
  Scheduler& scheduler = cluster.get_scheduler();
  Random& random = scheduler.get_random();
  const std::uint64_t epoch_count = cluster.get_result().epoch_count;
  const Duration max_pause_duration = draw_duration(random, 1ms, 20ms);
  const Duration max_sync_duration = draw_duration(random, 1ms, 50ms);
  for (const std::size_t index : list_node_indexes(cluster.get_nodes())) {
    alternate_state(scheduler, [&, &node = cluster.get_node(index)](bool is_paused) {
      node.set_paused(is_paused);
      node.set_sync_duration(draw_duration(random, 0ms, max_sync_duration));
      return draw_duration(random, 0ms, max_pause_duration);
    });
  }
  if (random.draw_percent(50)) {
    alternate_state(scheduler, [&, site_index = random.draw_below(3)](bool is_cut) {
      spdlog::info("simulator: flap site_index={} is_cut={}", site_index, is_cut);
      set_links_cut(cluster, cluster.get_site_nodes(site_index),
                    cluster.get_site_nodes((site_index + 1) % 3), is_cut);
      return draw_duration(random, 3s, 10s);
    });
  }
  scheduler.run_for(25s);
  QUORATE_EXPECT(cluster.get_result().epoch_count == epoch_count, "latency",
                 "noise causes {} epoch changes", cluster.get_result().epoch_count - epoch_count);
  return cluster.get_result();
}

}  // namespace quorate::simulation

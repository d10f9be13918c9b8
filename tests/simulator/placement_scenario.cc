#include "placement_scenario.h"

#include <algorithm>
#include <optional>

#include "measured_cluster.h"
#include "violation.h"

namespace quorate::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t phase_count = 4;
constexpr Duration phase_duration = 30s;
// The latency of a phase is measured from this time on.
constexpr Duration adaptation_duration = 10s;
constexpr std::size_t entry_size = 300;
constexpr std::size_t site_count = 3;
constexpr std::size_t west_site_index = 2;
constexpr std::uint64_t max_epoch_change_count = 2;

struct Pause {
  std::size_t node_index = 0;
  Duration start_time{0};
  Duration duration{0};
};

// The faults of one seed, which are the same under every placement.
struct FaultPlan {
  std::size_t node_count = 0;
  std::array<NodeSet, phase_count> slow_nodes;
  std::vector<Pause> pauses;
};

struct PhaseMeasurement {
  // Of the commits on the healthy nodes.
  Duration p99_latency{0};
  std::uint64_t epoch_change_count = 0;
  Duration duration_in_west{0};
};

struct PlacementMeasurement {
  std::array<PhaseMeasurement, phase_count> phases;
  SimulationResult result;
};

struct DurationRange {
  Duration minimum;
  Duration maximum;
};

void add_pauses(FaultPlan& plan, Random& random, std::size_t node_index, std::size_t phase_index,
                DurationRange pause_range, DurationRange gap_range) {
  const Duration end_time = (phase_index + 1) * phase_duration;
  for (Duration time = end_time - phase_duration;;) {
    time += draw_duration(random, gap_range.minimum, gap_range.maximum);
    if (time >= end_time) {
      return;
    }
    const Duration duration = draw_duration(random, pause_range.minimum, pause_range.maximum);
    plan.pauses.push_back({node_index, time, duration});
    time += duration;
  }
}

void add_slow_host(FaultPlan& plan, Random& random, std::size_t node_index,
                   std::size_t phase_index) {
  plan.slow_nodes[phase_index].set(node_index);
  if (random.draw_percent(50)) {
    const Duration pause_duration = draw_duration(random, 50ms, 200ms);
    add_pauses(plan, random, node_index, phase_index, {pause_duration, pause_duration},
               {1s - pause_duration, 1s - pause_duration});
  } else {
    // The host withholds 30 to 70% of the time.
    add_pauses(plan, random, node_index, phase_index, {5ms, 80ms},
               {0ms, draw_duration(random, 36ms, 200ms)});
  }
}

FaultPlan draw_fault_plan(std::uint64_t seed) {
  Random random(seed);
  FaultPlan plan{.node_count = seed % 4 == 0 ? 3U : 5U};
  const bool is_noisy = random.draw_percent(50);
  for (std::size_t phase_index = 0; phase_index < phase_count; ++phase_index) {
    // Central has the nodes 0 and 3, and east 1 and 4.
    const auto draw_site_node = [&](std::size_t site_index) {
      return site_index + (plan.node_count == 5 && random.draw_percent(50) ? site_count : 0);
    };
    const bool is_central_slow = random.draw_percent(75);
    if (is_central_slow) {
      add_slow_host(plan, random, draw_site_node(0), phase_index);
    }
    if ((plan.node_count == 5 || !is_central_slow) && random.draw_percent(50)) {
      add_slow_host(plan, random, draw_site_node(1), phase_index);
    }
    for (std::size_t index = 0; is_noisy && index < plan.node_count; ++index) {
      add_pauses(plan, random, index, phase_index, {0ms, 15ms}, {0ms, 500ms});
      add_pauses(plan, random, index, phase_index, {15ms, 50ms}, {0s, 60s});
    }
  }
  return plan;
}

void schedule_pauses(MeasuredCluster& cluster, const FaultPlan& plan) {
  const auto pause_counts = std::make_shared<std::vector<int>>(plan.node_count);
  for (const Pause& pause : plan.pauses) {
    for (const auto& [time, step] :
         {std::pair(pause.start_time, 1), {pause.start_time + pause.duration, -1}}) {
      cluster.get_scheduler().schedule(time, [=, &cluster, index = pause.node_index] {
        cluster.get_node(index).set_paused(((*pause_counts)[index] += step) > 0);
      });
    }
  }
}

// With `fixed_site_index`, the operator keeps the role on a healthy node of that site.
PlacementMeasurement measure_placement(std::uint64_t seed, const FaultPlan& plan,
                                       std::optional<std::size_t> fixed_site_index,
                                       const SimulationOptions& options) {
  constexpr Duration step_duration = 500ms;
  MeasuredCluster cluster(seed, plan.node_count, entry_size, options);
  Scheduler& scheduler = cluster.get_scheduler();
  const Duration start_time = scheduler.get_time();
  schedule_pauses(cluster, plan);
  PlacementMeasurement measurement;
  for (std::size_t phase_index = 0; phase_index < phase_count; ++phase_index) {
    PhaseMeasurement& phase = measurement.phases[phase_index];
    const std::uint64_t epoch_count = cluster.get_result().epoch_count;
    const NodeSet fixed_nodes =
        fixed_site_index ? cluster.get_site_nodes(*fixed_site_index) & ~plan.slow_nodes[phase_index]
                         : NodeSet();
    spdlog::info("simulator: start_phase phase_index={} slow_nodes={}", phase_index,
                 fmt::join(list_node_indexes(plan.slow_nodes[phase_index]), ","));
    for (Duration time{0}; time < phase_duration; time += step_duration) {
      if (fixed_nodes.any()) {
        cluster.move_sequencer(list_node_indexes(fixed_nodes).front());
      }
      scheduler.run_for(step_duration);
      if (time >= adaptation_duration && cluster.has_sequencer_in(west_site_index)) {
        phase.duration_in_west += step_duration;
      }
    }
    phase.epoch_change_count = cluster.get_result().epoch_count - epoch_count;
  }
  scheduler.run_for(1s);
  for (std::size_t phase_index = 0; phase_index < phase_count; ++phase_index) {
    const Duration phase_time = start_time + static_cast<int>(phase_index) * phase_duration;
    std::vector<Duration> latencies;
    for (const std::size_t index :
         list_node_indexes(cluster.get_nodes() & ~plan.slow_nodes[phase_index])) {
      // The last commits of a phase would meet the faults of the next one.
      std::ranges::copy(cluster.list_latencies(index, phase_time + adaptation_duration,
                                               phase_time + phase_duration - 100ms),
                        std::back_inserter(latencies));
    }
    std::ranges::sort(latencies);
    measurement.phases[phase_index].p99_latency = latencies.at(latencies.size() * 99 / 100);
  }
  measurement.result = cluster.get_result();
  return measurement;
}

}  // namespace

SimulationResult run_slow_host_scenario(std::uint64_t seed, const SimulationOptions& options) {
  const FaultPlan plan = draw_fault_plan(seed);
  // West is never better than a healthy node of one of these sites.
  const PlacementMeasurement in_central = measure_placement(seed, plan, 0, {});
  const PlacementMeasurement in_east = measure_placement(seed, plan, 1, {});
  const PlacementMeasurement chosen = measure_placement(seed, plan, std::nullopt, options);
  const auto get_best_latency = [&](std::size_t index) {
    return std::min(in_central.phases[index].p99_latency, in_east.phases[index].p99_latency);
  };
  for (std::size_t index = 0; options.prints_trace && index < phase_count; ++index) {
    const PhaseMeasurement& phase = chosen.phases[index];
    fmt::print("phase_index={} p99_us={} best_p99_us={} epoch_changes={} west_ms={}\n", index,
               phase.p99_latency.count(), get_best_latency(index).count(), phase.epoch_change_count,
               phase.duration_in_west / 1ms);
  }
  std::fflush(stdout);
  for (std::size_t index = 0; index < phase_count; ++index) {
    const PhaseMeasurement& phase = chosen.phases[index];
    QUORATE_EXPECT(phase.p99_latency <= get_best_latency(index) * 3 / 2 + 5ms, "latency",
                   "the p99 of phase {} is {} ms, and {} ms with the best sequencer", index,
                   phase.p99_latency / 1ms, get_best_latency(index) / 1ms);
    QUORATE_EXPECT(phase.epoch_change_count <= max_epoch_change_count, "latency",
                   "phase {} has {} epoch changes, expected at most {}", index,
                   phase.epoch_change_count, max_epoch_change_count);
    // With one of three nodes slow, west is in every quorum, and as good as the third node.
    const bool is_west_needed = plan.node_count == site_count && plan.slow_nodes[index].any();
    QUORATE_EXPECT(is_west_needed || phase.duration_in_west == Duration::zero(), "latency",
                   "the sequencer is in west for {} ms of phase {}", phase.duration_in_west / 1ms,
                   index);
  }
  return chosen.result;
}

}  // namespace quorate::simulation

#pragma once

// Scenarios that bound the commit latency. docs/testing.md describes them. Each calls
// report_violation() if a bound is exceeded.

#include "simulation.h"

namespace quorate::simulation {

// Runs the seed twice, with one part of the cluster slow and with that part failed, and compares
// the latency on the other nodes.
SimulationResult run_slow_part_scenario(std::uint64_t seed, const SimulationOptions& options);
// Kills the sequencer of a cluster with slow syncs, and counts those that precede the next commit.
SimulationResult run_slow_failover_scenario(std::uint64_t seed, const SimulationOptions& options);
// Injects noise that must not move the sequencer's role.
SimulationResult run_noise_scenario(std::uint64_t seed, const SimulationOptions& options);

}  // namespace quorate::simulation

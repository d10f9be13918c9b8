#pragma once

#include "simulation.h"

namespace quorate::simulation {

// Makes changing hosts pause or starve, and compares the latency on the other nodes with that of
// the best sequencer in hindsight. Calls report_violation() if a bound of docs/testing.md is
// exceeded.
SimulationResult run_slow_host_scenario(std::uint64_t seed, const SimulationOptions& options);

}  // namespace quorate::simulation

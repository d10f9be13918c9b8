#pragma once

#include "simulation.h"

namespace quorate::simulation {

// Three voters increment a counter, and five nodes of kind "replica" read it, under crashes,
// pauses, wiped replicas and cut or lossy links.
SimulationResult run_replica_scenario(std::uint64_t seed, const SimulationOptions& options);

}  // namespace quorate::simulation

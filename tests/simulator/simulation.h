#pragma once

#include <cstdint>
#include <string>

#include "scenario.h"

namespace quorate::simulation {

struct SimulationOptions {
  // Prints the simulator's and the nodes' log messages, with simulated times.
  bool prints_trace = false;
  // If not empty, sent messages are saved there, as a corpus for the message fuzzer.
  std::string corpus_directory;
};

struct SimulationResult {
  std::uint64_t fingerprint = 0;
  std::uint64_t event_count = 0;
  std::uint64_t commit_count = 0;
  std::uint64_t epoch_count = 0;
  std::uint64_t installed_snapshot_count = 0;
  Duration simulated_duration{0};
};

// Runs one execution: faults under load, progress in a repaired quorum, then convergence of all
// nodes. Calls report_violation() at the first violation.
SimulationResult run_simulation(const Scenario& scenario, std::uint64_t seed,
                                const SimulationOptions& options);

}  // namespace quorate::simulation

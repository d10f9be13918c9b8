#pragma once

#include <vector>

#include "bench/backend.h"
#include "bench/cpu_meter.h"
#include "bench/generator.h"
#include "bench/ledger.h"
#include "bench/statistics.h"

namespace quorate::bench {

// The writing transactions that ended in one second.
struct SecondSummary {
  std::uint64_t completed_count = 0;
  std::uint64_t failure_count = 0;
  std::optional<Duration> p50;
  std::optional<Duration> p99;
};

struct RunResult {
  Schedule schedule;
  RunStatistics statistics;
  // Indexed by the node that served the commit, then by the millisecond.
  std::vector<std::vector<std::uint32_t>> commits_per_millisecond;
  std::vector<SecondSummary> seconds;
  CpuUsage cpu;
};

// Connects, then runs the warm-up and the measured period with progress on standard error.
RunResult run_workload(const Options& options, const Backend& backend, Ledger& ledger);

}  // namespace quorate::bench

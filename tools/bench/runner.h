#pragma once

#include <vector>

#include <absl/functional/function_ref.h>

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
  // Summed over the processors of the clients' machines.
  Duration steal_time{};

  void serialize(auto& archive) { archive(completed_count, failure_count, p50, p99, steal_time); }
};

struct RunResult {
  Schedule schedule;
  RunStatistics statistics;
  // Indexed by the node that served the commit, then by the millisecond.
  std::vector<std::vector<std::uint32_t>> commits_per_millisecond;
  std::vector<SecondSummary> seconds;
  CpuUsage cpu;

  // Adds another client's part of the same run. A second's percentiles become the higher ones.
  void merge_from(const RunResult& other);
  void serialize(auto& archive) {
    archive(statistics, commits_per_millisecond, seconds, cpu.client, cpu.machine);
  }
};

// Connects, then runs the warm-up and the measured period with progress on standard error.
// `choose_start_time` is called once the connections are open.
RunResult run_workload(const Options& options, const Backend& backend, Ledger& ledger,
                       absl::FunctionRef<WallTime()> choose_start_time);

}  // namespace quorate::bench

#include "bench/runner.h"

#include <future>
#include <thread>

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "bench/report.h"
#include "bench/worker.h"

namespace quorate::bench {
namespace {

using namespace std::chrono_literals;

std::vector<std::future<void>> start_on_each_worker(std::deque<Worker>& workers,
                                                    const auto& function) {
  std::vector<std::future<void>> futures;
  futures.reserve(workers.size());
  for (Worker& worker : workers) {
    futures.push_back(std::async(std::launch::async, function, std::ref(worker)));
  }
  return futures;
}

void wait_for_all(std::vector<std::future<void>> futures) {
  for (std::future<void>& future : futures) {
    future.get();
  }
}

SecondSummary report_progress(std::deque<Worker>& workers, Duration offset) {
  IntervalStatistics interval;
  for (Worker& worker : workers) {
    worker.collect_interval(interval);
  }
  const LatencyHistogram& latencies = interval.writes.latencies;
  const SecondSummary summary{latencies.get_finite_count(), latencies.get_infinite_count(),
                              latencies.compute_quantile(0.5), latencies.compute_quantile(0.99)};
  fmt::print(stderr,
             "{:>7} {:>7} writes/s  p50 {:>7} ms  p99 {:>7} ms  aborts {:>4}  failures {}  "
             "queued {}  connections {}\n",
             offset <= 0s ? "warm-up" : fmt::format("{} s", offset / 1s), summary.completed_count,
             format_milliseconds(summary.p50), format_milliseconds(summary.p99),
             interval.writes.abort_count, summary.failure_count, interval.queued_count,
             interval.connection_count);
  return summary;
}

// nullopt is an infinite latency.
std::optional<Duration> get_higher_latency(std::optional<Duration> first,
                                           std::optional<Duration> second) {
  return first && second ? std::max(first, second) : std::nullopt;
}

}  // namespace

void RunResult::merge_from(const RunResult& other) {
  statistics.merge_from(other.statistics);
  for (std::size_t node_index = 0; node_index < commits_per_millisecond.size(); ++node_index) {
    std::vector<std::uint32_t>& commits = commits_per_millisecond[node_index];
    for (std::size_t index = 0; index < commits.size(); ++index) {
      commits[index] += other.commits_per_millisecond.at(node_index).at(index);
    }
  }
  for (std::size_t index = 0; index < seconds.size(); ++index) {
    SecondSummary& second = seconds[index];
    const SecondSummary& addend = other.seconds.at(index);
    second = {second.completed_count + addend.completed_count,
              second.failure_count + addend.failure_count,
              get_higher_latency(second.p50, addend.p50),
              get_higher_latency(second.p99, addend.p99), second.steal_time + addend.steal_time};
  }
  cpu.client += other.cpu.client;
  cpu.machine += other.cpu.machine;
}

RunResult run_workload(const Options& options, const Backend& backend, Ledger& ledger,
                       absl::FunctionRef<WallTime()> choose_start_time) {
  const std::size_t node_count = options.count_active_nodes();
  std::deque<Connector> connectors;
  std::deque<CommitTimeline> timelines;
  for (std::size_t index = 0; index < node_count; ++index) {
    connectors.emplace_back(options, backend, index);
    timelines.emplace_back(options.duration);
  }
  std::deque<Worker> workers;
  const absl::Cleanup stop_connectors = [&connectors] { connectors.clear(); };
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    workers.emplace_back(options, index, connectors, ledger, timelines);
  }
  fmt::print(stderr, "Opening {:.0f} connections to {} nodes\n",
             options.compute_home_share() * static_cast<double>(options.connection_count),
             options.list_home_node_indexes().size());
  wait_for_all(start_on_each_worker(workers, [](Worker& worker) { worker.open_connections(); }));

  RunResult result;
  Schedule& schedule = result.schedule;
  schedule.start_wall_time = choose_start_time();
  schedule.start = SystemClock().get_monotonic_time() +
                   (schedule.start_wall_time - SystemClock().get_wall_time());
  std::this_thread::sleep_until(schedule.start);
  schedule.measurement_start = schedule.start + options.warmup;
  schedule.end = schedule.measurement_start + options.duration;
  auto futures =
      start_on_each_worker(workers, [&schedule](Worker& worker) { worker.run_schedule(schedule); });

  std::optional<CpuMeter> cpu_meter;
  for (MonotonicTime time = schedule.start; time <= schedule.end; time += 1s) {
    std::this_thread::sleep_until(time);
    if (time > schedule.start) {
      SecondSummary summary = report_progress(workers, time - schedule.measurement_start);
      if (cpu_meter) {
        const Duration previous_steal_time = cpu_meter->get_usage().steal;
        cpu_meter->take_sample();
        summary.steal_time = cpu_meter->get_usage().steal - previous_steal_time;
        result.seconds.push_back(summary);
      }
    }
    if (time == schedule.measurement_start) {
      cpu_meter.emplace(options.endpoints);
    }
  }
  wait_for_all(std::move(futures));

  result.cpu = cpu_meter->get_usage();
  for (const Worker& worker : workers) {
    result.statistics.merge_from(worker.get_statistics());
  }
  for (const CommitTimeline& timeline : timelines) {
    timeline.add_counts_to(result.commits_per_millisecond.emplace_back());
  }
  return result;
}

}  // namespace quorate::bench

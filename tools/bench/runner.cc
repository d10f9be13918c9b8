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

}  // namespace

RunResult run_workload(const Options& options, const Backend& backend, Ledger& ledger) {
  const std::size_t node_count = options.count_active_nodes();
  const std::size_t connector_thread_count =
      std::clamp<std::size_t>(std::thread::hardware_concurrency() / 8, 1, 4);
  std::deque<Connector> connectors;
  std::deque<CommitTimeline> timelines;
  for (std::size_t index = 0; index < node_count; ++index) {
    connectors.emplace_back(backend, options.endpoints[index], connector_thread_count);
    timelines.emplace_back(options.duration);
  }
  std::deque<Worker> workers;
  const absl::Cleanup stop_connectors = [&connectors] { connectors.clear(); };
  for (std::size_t index = 0; index < options.thread_count; ++index) {
    workers.emplace_back(options, index, connectors, ledger, timelines);
  }
  fmt::print(stderr, "Opening {} connections to {} nodes\n", options.connection_count, node_count);
  wait_for_all(start_on_each_worker(workers, [](Worker& worker) { worker.open_connections(); }));

  RunResult result;
  Schedule& schedule = result.schedule;
  schedule.start = SystemClock().get_monotonic_time();
  schedule.start_wall_time = SystemClock().get_wall_time();
  schedule.measurement_start = schedule.start + options.warmup;
  schedule.end = schedule.measurement_start + options.duration;
  auto futures =
      start_on_each_worker(workers, [&schedule](Worker& worker) { worker.run_schedule(schedule); });

  std::optional<CpuMeter> cpu_meter;
  for (MonotonicTime time = schedule.start; time <= schedule.end; time += 1s) {
    std::this_thread::sleep_until(time);
    if (time > schedule.start) {
      const SecondSummary summary = report_progress(workers, time - schedule.measurement_start);
      if (cpu_meter) {
        result.seconds.push_back(summary);
        cpu_meter->take_sample();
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

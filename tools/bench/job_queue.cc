#include "bench/job_queue.h"

#include <algorithm>
#include <future>
#include <set>
#include <thread>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "bench/flat_report.h"
#include "bench/network_namespace.h"

namespace quorate::bench {
namespace {

// Job n adds job n + queue_length, so the completed jobs determine the queue exactly.
constexpr std::int64_t queue_length = 10'000;
constexpr Duration retry_interval = std::chrono::milliseconds(100);

struct WorkerResult {
  std::vector<std::int64_t> acknowledged_ids;
  std::vector<std::int64_t> undecided_ids;
  // Jobs that were claimed and then rolled back, so that another worker runs them again.
  std::uint64_t abort_count = 0;
  // Of the jobs acknowledged during the measurement.
  LatencyHistogram latencies;
};

std::unique_ptr<BlockingConnection> connect_to_node(const Backend& backend,
                                                    const Endpoint& endpoint) {
  enter_network_namespace(endpoint.network_namespace);
  return backend.connect_blocking(endpoint);
}

std::vector<std::int64_t> query_ids(BlockingConnection& connection, const std::string& sql) {
  std::vector<std::int64_t> ids;
  connection.run_query(sql, [&](auto columns) { ids.push_back(parse_integer(columns[0])); });
  return ids;
}

void load_jobs(BlockingConnection& connection) {
  for (const std::string table : {"jobs", "completed_jobs"}) {
    connection.execute_statement("DROP TABLE IF EXISTS " + table);
    connection.execute_statement("CREATE TABLE " + table + " (id bigint PRIMARY KEY)");
  }
  std::string rows;
  for (std::int64_t id = 0; id < queue_length; ++id) {
    rows += fmt::format("{}\n", id);
  }
  connection.load_rows("jobs", rows);
}

// Returns whether a job was completed.
bool run_job(BlockingConnection& connection, WorkerResult& result) {
  connection.execute_statement("BEGIN");
  const std::vector<std::int64_t> ids =
      query_ids(connection, "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED");
  if (ids.empty()) {
    connection.execute_statement("ROLLBACK");
    return false;
  }
  try {
    connection.execute_statement(fmt::format("INSERT INTO completed_jobs VALUES ({})", ids[0]));
    connection.execute_statement(
        fmt::format("INSERT INTO jobs VALUES ({})", ids[0] + queue_length));
    connection.execute_statement(fmt::format("DELETE FROM jobs WHERE id = {}", ids[0]));
    connection.execute_statement("COMMIT");
  } catch (const DatabaseError& error) {
    if (error.get_outcome() == Outcome::unknown ||
        error.get_outcome() == Outcome::connection_lost) {
      result.undecided_ids.push_back(ids[0]);
    } else {
      ++result.abort_count;
    }
    throw;
  }
  result.acknowledged_ids.push_back(ids[0]);
  return true;
}

WorkerResult run_worker(const Options& options, const Backend& backend, const Endpoint& endpoint,
                        MonotonicTime measurement_start_time) {
  WorkerResult result;
  std::unique_ptr<BlockingConnection> connection;
  while (SystemClock().get_monotonic_time() < measurement_start_time + options.duration) {
    const MonotonicTime start_time = SystemClock().get_monotonic_time();
    try {
      if (!connection) {
        connection = connect_to_node(backend, endpoint);
      }
      try {
        if (run_job(*connection, result) && start_time >= measurement_start_time) {
          result.latencies.record_latency(SystemClock().get_monotonic_time() - start_time);
        }
      } catch (const DatabaseError& error) {
        if (error.get_outcome() != Outcome::conflict) {
          throw;
        }
        connection->execute_statement("ROLLBACK");
      }
    } catch (const DatabaseError& error) {
      if (!error.is_transient()) {
        throw;
      }
      connection.reset();
      std::this_thread::sleep_for(retry_interval);
    }
  }
  return result;
}

bool has_expected_rows(BlockingConnection& connection, const WorkerResult& total) {
  const std::vector<std::int64_t> completed_ids =
      query_ids(connection, "SELECT id FROM completed_jobs ORDER BY id");
  std::vector<std::int64_t> unacknowledged_ids;
  std::ranges::set_difference(completed_ids, total.acknowledged_ids,
                              std::back_inserter(unacknowledged_ids));
  std::set<std::int64_t> expected_ids;
  for (std::int64_t id = 0; id < queue_length; ++id) {
    expected_ids.insert(id);
  }
  for (const std::int64_t id : completed_ids) {
    if (expected_ids.erase(id) == 0) {
      return false;
    }
    expected_ids.insert(id + queue_length);
  }
  // A job that was acknowledged twice fails the first test.
  return std::ranges::includes(completed_ids, total.acknowledged_ids) &&
         std::ranges::includes(total.undecided_ids, unacknowledged_ids) &&
         std::ranges::equal(query_ids(connection, "SELECT id FROM jobs ORDER BY id"), expected_ids);
}

// Gives a lagging node the transaction timeout to catch up.
std::vector<std::string> find_wrong_nodes(const Options& options, const Backend& backend,
                                          const WorkerResult& total) {
  std::vector<std::string> names;
  for (const Endpoint& endpoint : options.endpoints) {
    const auto connection = connect_to_node(backend, endpoint);
    const MonotonicTime deadline = SystemClock().get_monotonic_time() + options.transaction_timeout;
    while (!has_expected_rows(*connection, total)) {
      if (SystemClock().get_monotonic_time() > deadline) {
        names.push_back(endpoint.name);
        break;
      }
      std::this_thread::sleep_for(retry_interval);
    }
  }
  return names;
}

WorkerResult run_workers(const Options& options, const Backend& backend) {
  const MonotonicTime measurement_start_time = SystemClock().get_monotonic_time() + options.warmup;
  std::vector<std::future<WorkerResult>> workers(options.connection_count);
  for (std::size_t index = 0; index < workers.size(); ++index) {
    workers[index] = std::async(std::launch::async, [&, index] {
      return run_worker(options, backend, options.endpoints[index % options.count_active_nodes()],
                        measurement_start_time);
    });
  }
  WorkerResult total;
  for (std::future<WorkerResult>& worker : workers) {
    const WorkerResult result = worker.get();
    std::ranges::copy(result.acknowledged_ids, std::back_inserter(total.acknowledged_ids));
    std::ranges::copy(result.undecided_ids, std::back_inserter(total.undecided_ids));
    total.abort_count += result.abort_count;
    total.latencies.merge_from(result.latencies);
  }
  std::ranges::sort(total.acknowledged_ids);
  std::ranges::sort(total.undecided_ids);
  return total;
}

}  // namespace

bool run_job_queue(const Options& options, const Backend& backend, ReportFormat format) {
  load_jobs(*connect_to_node(backend, options.endpoints.front()));
  const WorkerResult total = run_workers(options, backend);
  const std::vector<std::string> wrong_nodes = find_wrong_nodes(options, backend, total);
  const nlohmann::ordered_json report{
      {"worker_count", options.connection_count},
      {"jobs_per_second",
       total.latencies.get_finite_count() / (options.duration / std::chrono::seconds(1))},
      {"p50_ms", compute_quantile_ms(total.latencies, 0.5)},
      {"p99_ms", compute_quantile_ms(total.latencies, 0.99)},
      {"abort_count", total.abort_count},
      {"undecided_count", total.undecided_ids.size()},
      {"nodes_with_wrong_data", wrong_nodes}};
  print_flat_report(report, format);
  return wrong_nodes.empty();
}

}  // namespace quorate::bench

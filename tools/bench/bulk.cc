#include "bench/bulk.h"

#include <atomic>
#include <future>
#include <thread>

#include <fmt/format.h>

namespace quorate::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration retry_timeout = 120s;
constexpr Duration retry_interval = 100ms;

void run_with_retries(const Backend& backend, std::span<const Endpoint> endpoints,
                      std::size_t& endpoint_index, std::unique_ptr<BlockingConnection>& connection,
                      absl::FunctionRef<void(BlockingConnection&)> job) {
  const MonotonicTime deadline = SystemClock().get_monotonic_time() + retry_timeout;
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    const Endpoint& endpoint = endpoints[endpoint_index];
    try {
      if (!connection) {
        connection = backend.connect_blocking(endpoint);
      }
      job(*connection);
      return;
    } catch (const DatabaseError& error) {
      if (!error.is_transient() || SystemClock().get_monotonic_time() > deadline) {
        throw std::runtime_error(fmt::format("node {}: {}", endpoint.name, error.what()));
      }
      if (is_first_attempt) {
        fmt::print(stderr, "Retrying after an error on node {}: {}\n", endpoint.name, error.what());
      }
    }
    connection.reset();
    endpoint_index = (endpoint_index + 1) % endpoints.size();
    std::this_thread::sleep_for(retry_interval);
  }
}

}  // namespace

void run_bulk_jobs(const Backend& backend, std::span<const Endpoint> endpoints,
                   std::size_t connection_count, std::size_t job_count,
                   absl::FunctionRef<void(BlockingConnection&, std::size_t job_index)> job) {
  std::atomic<std::size_t> next_job_index = 0;
  const auto run_jobs = [&](std::size_t endpoint_index) {
    std::unique_ptr<BlockingConnection> connection;
    try {
      for (std::size_t index = next_job_index++; index < job_count; index = next_job_index++) {
        run_with_retries(backend, endpoints, endpoint_index, connection,
                         [&](BlockingConnection& open) { job(open, index); });
      }
    } catch (...) {
      next_job_index = job_count;
      throw;
    }
  };
  std::vector<std::future<void>> futures;
  futures.reserve(connection_count);
  for (std::size_t index = 0; index < std::min(connection_count, job_count); ++index) {
    futures.push_back(std::async(std::launch::async, run_jobs, index % endpoints.size()));
  }
  for (std::future<void>& future : futures) {
    future.get();
  }
}

// Every node applies a prefix of one order, so a node that shows the marker shows all before it.
void wait_for_replication(const Options& options, const Backend& backend) {
  std::int64_t marker = 0;
  const std::span endpoints(options.endpoints);
  run_bulk_jobs(backend, endpoints.first(1), 1, 1, [&](BlockingConnection& connection, auto) {
    marker = SystemClock().get_wall_time().time_since_epoch().count();
    connection.execute_statement(fmt::format("INSERT INTO markers VALUES ({})", marker));
  });
  for (const Endpoint& endpoint : endpoints) {
    run_bulk_jobs(backend, {&endpoint, 1}, 1, 1, [&](BlockingConnection& connection, auto) {
      const MonotonicTime deadline = SystemClock().get_monotonic_time() + 5s;
      bool is_visible = false;
      while (true) {
        try {
          connection.run_query(fmt::format("SELECT id FROM markers WHERE id = {}", marker),
                               [&](auto) { is_visible = true; });
        } catch (const DatabaseError& error) {
          // A lagging node may not have the table yet.
          if (error.get_outcome() != Outcome::error) {
            throw;
          }
        }
        if (is_visible) {
          return;
        }
        if (SystemClock().get_monotonic_time() > deadline) {
          throw DatabaseError(Outcome::unavailable, "the latest commit is not visible");
        }
        std::this_thread::sleep_for(10ms);
      }
    });
  }
}

}  // namespace quorate::bench

#include "bench/tpcc/tpcc.h"

#include <future>
#include <thread>

#include <fmt/format.h>

#include "bench/bulk.h"
#include "bench/flat_report.h"
#include "bench/tpcc/consistency.h"
#include "bench/tpcc/population.h"

namespace quorate::bench::tpcc {
namespace {

constexpr Duration reconnect_interval = std::chrono::milliseconds(100);

// Of the measured seconds.
struct TypeStatistics {
  void merge_from(const TypeStatistics& other) {
    latencies.merge_from(other.latencies);
    abort_count += other.abort_count;
  }

  LatencyHistogram latencies;
  std::uint64_t abort_count = 0;
};

struct TerminalResult {
  Totals acknowledged;
  // Of commits whose outcome is unknown.
  Totals undecided;
  std::array<TypeStatistics, transaction_names.size()> types;
  // The measured transactions of each node's clients.
  std::map<std::string, std::uint64_t> counts_by_node;
};

class Terminal {
 public:
  Terminal(const Options& options, std::size_t index, MonotonicTime measurement_start_time)
      : options_(options),
        endpoint_(options.endpoints[index % options.count_active_nodes()]),
        // Consecutive terminals share a warehouse, so it is written through several nodes.
        warehouse_id_(
            static_cast<int>(1 + index * options.warehouse_count / options.connection_count)),
        generator_(options.seed + index + 1),
        start_time_(measurement_start_time),
        end_time_(measurement_start_time + options.duration) {}

  TerminalResult run_transactions() {
    result_.counts_by_node[endpoint_.name] = 0;
    std::discrete_distribution<int> types(transaction_percents.begin(), transaction_percents.end());
    while (SystemClock().get_monotonic_time() < end_time_) {
      run_transaction({static_cast<TransactionType>(types(generator_)), warehouse_id_,
                       options_.warehouse_count, generator_()});
    }
    return std::move(result_);
  }

 private:
  void run_transaction(const TransactionInput& input) {
    TypeStatistics& statistics = result_.types[static_cast<std::size_t>(input.type)];
    const MonotonicTime begin_time = SystemClock().get_monotonic_time();
    for (MonotonicTime time = begin_time; time < end_time_;) {
      const Outcome outcome = run_attempt(input);
      time = SystemClock().get_monotonic_time();
      const bool is_measured = time >= start_time_ && time < end_time_;
      if (outcome == Outcome::success) {
        if (is_measured) {
          statistics.latencies.record_latency(time - begin_time);
          ++result_.counts_by_node[endpoint_.name];
        }
        return;
      }
      statistics.abort_count += is_measured && outcome == Outcome::conflict ? 1 : 0;
      if (time - begin_time > options_.transaction_timeout) {
        statistics.latencies.record_infinite_latency();
        return;
      }
    }
  }

  Outcome run_attempt(const TransactionInput& input) {
    std::optional<Totals> totals;
    try {
      if (!connection_) {
        connection_ = connect_to_postgres(options_, endpoint_);
      }
      try {
        connection_->execute_statement("BEGIN");
        totals = run_statements(*connection_, input);
        connection_->execute_statement(totals ? "COMMIT" : "ROLLBACK");
      } catch (const DatabaseError& error) {
        if (error.get_outcome() != Outcome::conflict) {
          throw;
        }
        totals.reset();
        connection_->execute_statement("ROLLBACK");
        return Outcome::conflict;
      }
    } catch (const DatabaseError& error) {
      if (!error.is_transient()) {
        throw;
      }
      result_.undecided.merge_from(totals.value_or(Totals{}));
      connection_.reset();
      std::this_thread::sleep_for(reconnect_interval);
      return error.get_outcome();
    }
    result_.acknowledged.merge_from(totals.value_or(Totals{}));
    return Outcome::success;
  }

  const Options& options_;
  const Endpoint& endpoint_;
  int warehouse_id_;
  std::mt19937_64 generator_;
  MonotonicTime start_time_;
  MonotonicTime end_time_;
  std::unique_ptr<PostgresConnection> connection_;
  TerminalResult result_;
};

TerminalResult run_terminals(const Options& options) {
  const MonotonicTime measurement_start_time = SystemClock().get_monotonic_time() + options.warmup;
  std::vector<std::future<TerminalResult>> terminals(options.connection_count);
  for (std::size_t index = 0; index < terminals.size(); ++index) {
    terminals[index] = std::async(std::launch::async, [&, index] {
      return Terminal(options, index, measurement_start_time).run_transactions();
    });
  }
  TerminalResult total;
  for (std::future<TerminalResult>& terminal : terminals) {
    const TerminalResult result = terminal.get();
    total.acknowledged.merge_from(result.acknowledged);
    total.undecided.merge_from(result.undecided);
    for (const auto& [name, count] : result.counts_by_node) {
      total.counts_by_node[name] += count;
    }
    for (std::size_t index = 0; index < total.types.size(); ++index) {
      total.types[index].merge_from(result.types[index]);
    }
  }
  return total;
}

std::vector<std::string> check_nodes(const Options& options, const Backend& backend,
                                     const Totals& initial_totals, const TerminalResult& result) {
  Totals min_totals = initial_totals;
  min_totals.merge_from(result.acknowledged);
  Totals max_totals = min_totals;
  max_totals.merge_from(result.undecided);
  wait_for_replication(options, backend);
  std::vector<std::future<std::vector<std::string>>> checks(options.endpoints.size());
  for (std::size_t index = 0; index < checks.size(); ++index) {
    checks[index] = std::async(std::launch::async, [&, index] {
      return find_violations(*backend.connect_blocking(options.endpoints[index]), min_totals,
                             max_totals);
    });
  }
  std::vector<std::string> violations;
  for (std::size_t index = 0; index < checks.size(); ++index) {
    for (const std::string& violation : checks[index].get()) {
      violations.push_back(fmt::format("{}: {}", options.endpoints[index].name, violation));
    }
  }
  return violations;
}

nlohmann::ordered_json summarize_statistics(const TypeStatistics& statistics, Duration duration) {
  const LatencyHistogram& latencies = statistics.latencies;
  return {{"per_second", latencies.get_finite_count() / (duration / std::chrono::seconds(1))},
          {"count", latencies.get_finite_count()},
          {"p50_ms", compute_quantile_ms(latencies, 0.5)},
          {"p99_ms", compute_quantile_ms(latencies, 0.99)},
          {"abort_count", statistics.abort_count},
          {"failure_count", latencies.get_infinite_count()}};
}

}  // namespace

bool run_workload(const Options& options, bool skips_load, bool skips_check, ReportFormat format) {
  if (options.protocol != Protocol::postgres || options.client_count > 1) {
    throw std::invalid_argument("tpcc supports only --protocol=postgres and --clients=1");
  }
  const std::unique_ptr<Backend> backend = make_postgres_backend(options);
  skips_load ? wait_for_replication(options, *backend) : load_tables(options, *backend);
  const Totals initial_totals = read_totals(*backend->connect_blocking(options.endpoints.front()));
  const TerminalResult result = run_terminals(options);
  TypeStatistics all_types;
  for (const TypeStatistics& statistics : result.types) {
    all_types.merge_from(statistics);
  }
  nlohmann::ordered_json report = summarize_statistics(all_types, options.duration);
  for (std::size_t index = 0; index < result.types.size(); ++index) {
    report[transaction_names[index]] = summarize_statistics(result.types[index], options.duration);
  }
  report["counts_by_node"] = result.counts_by_node;
  if (!skips_check) {
    report["violations"] = check_nodes(options, *backend, initial_totals, result);
  }
  print_flat_report(report, format);
  return report["violations"].empty();
}

}  // namespace quorate::bench::tpcc

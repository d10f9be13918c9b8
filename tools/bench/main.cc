#include <algorithm>
#include <csignal>
#include <random>
#include <thread>

#include <CLI/CLI.hpp>
#include <fmt/format.h>
#include <sys/resource.h>

#include "bench/checker.h"
#include "bench/client_group.h"
#include "bench/job_queue.h"
#include "bench/loader.h"
#include "bench/mixed_evening.h"
#include "bench/report.h"
#include "bench/runner.h"
#include "bench/tpcc/tpcc.h"

// Read by jemalloc. The state of thousands of connections exceeds the TLB with small pages.
const char* malloc_conf = "thp:always,metadata_thp:auto,narenas:16";

namespace quorate::bench {
namespace {

struct Arguments {
  Options options;
  std::vector<std::string> nodes;
  std::vector<std::string> home_nodes;
  std::string directory;
  std::string endpoints_file;
  bool skips_load = false;
  bool skips_check = false;
  bool prints_json = false;
};

void add_seconds_option(CLI::App& app, const std::string& name, Duration& target, int minimum,
                        const std::string& description) {
  app.add_option_function<int>(
         name, [&target](int seconds) { target = std::chrono::seconds(seconds); }, description)
      ->check(CLI::Range(minimum, 30 * 86'400))
      ->default_str(std::to_string(target / std::chrono::seconds(1)));
}

template <typename Enumeration>
CLI::Option* add_choice_option(CLI::App& app, const std::string& name, Enumeration& target,
                               const std::map<std::string, Enumeration>& choices,
                               const std::string& description) {
  return app
      .add_option_function<std::string>(
          name, [&target, choices](const std::string& choice) { target = choices.at(choice); },
          description)
      ->check(CLI::IsMember(choices));
}

void define_client_group_arguments(CLI::App& app, Arguments& arguments) {
  Options& options = arguments.options;
  auto* group = app.add_option_group("Several client machines");
  auto* clients = group->add_option("--clients", options.client_count, "Processes in this run")
                      ->check(CLI::Range(1, 256));
  group
      ->add_option("--coordinator", options.coordinator_address,
                   "HOST:PORT of the process that loads, checks and reports")
      ->needs(clients);
  group->add_flag("--listen", options.is_coordinator, "This process is the coordinator")
      ->needs(clients);
  group
      ->add_option("--home-node", arguments.home_nodes,
                   "A node whose share of the load this process supplies; repeat it")
      ->allow_extra_args(false)
      ->default_str("all");
  group
      ->add_option("--spare-percent", options.spare_percent,
                   "Connections to each other node for failover, relative to a home node's")
      ->check(CLI::Range(0, 100));
}

void define_arguments(CLI::App& app, Arguments& arguments) {
  Options& options = arguments.options;
  app.footer(
      "The load drops the tables parcels, scan_events, reroutes, depots, markers and loads.\n"
      "The password comes from PGPASSWORD or the endpoints file.\n\n"
      "Examples:\n"
      "  quorate-bench evening-sort --directory cluster --rate 60000 --duration 300\n"
      "  quorate-bench hot-row --directory cluster --closed-loop --connections 500 --json\n"
      "  quorate-bench scan --node 127.0.0.1:5432 --user postgres --database postgres "
      "--connections 90");
  app.option_defaults()->always_capture_default();
  add_choice_option(
      app, "workload", options.workload,
      {{"evening-sort", Workload::evening_sort},
       {"function-sort", Workload::function_sort},
       {"scan", Workload::scan},
       {"trailer-sort", Workload::trailer_sort},
       {"hot-row", Workload::hot_row},
       {"job-queue", Workload::job_queue},
       {"tpcc", Workload::tpcc}},
      "The full mix, scans alone or in blocks, increments of one row, a job queue, or order entry")
      ->required();
  auto* servers = app.add_option_group("Servers");
  servers->add_option("--directory", arguments.directory, "A cluster made by `quorate dev up`");
  servers->add_option("--endpoints", arguments.endpoints_file, "A JSON file that lists the nodes");
  servers->add_option("--node", arguments.nodes, "[NAME@SITE=]HOST:PORT, once per node")
      ->allow_extra_args(false)
      ->default_str("");
  servers->require_option(1);
  add_choice_option(app, "--protocol", options.protocol,
                    {{"postgres", Protocol::postgres}, {"mariadb", Protocol::mariadb}},
                    "The servers' client protocol")
      ->default_str("postgres");
  app.add_option("--user", options.user);
  app.add_option("--database", options.database);
  app.add_option("--rate", options.writes_per_second, "Writing transactions per second")
      ->check(CLI::Range(1, 10'000'000));
  app.add_option("--burst-factor", options.burst_factor, "Multiplies the rate during the burst")
      ->check(CLI::Range(1, 1000));
  add_seconds_option(app, "--burst-duration", options.burst_duration, 1,
                     "Seconds of burst, from the start of the measurement");
  app.add_flag("--closed-loop", options.is_closed_loop,
               "Saturate: every connection starts a transaction as soon as it is idle");
  app.add_option("--connections", options.connection_count, "Spread evenly over the nodes")
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--threads", options.thread_count, "Event loops; 0 derives them from the rate")
      ->check(CLI::Range(0, 256));
  add_seconds_option(app, "--duration", options.duration, 1, "Measured seconds");
  add_seconds_option(app, "--warmup", options.warmup, 0, "Seconds of load before the measurement");
  add_seconds_option(app, "--transaction-timeout", options.transaction_timeout, 1,
                     "Seconds after which a transaction is no longer attempted or awaited");
  app.add_option_function<int>(
         "--queue-timeout",
         [&options](int value) { options.queue_timeout = std::chrono::milliseconds(value); },
         "Milliseconds after which an arrival that has found no idle connection fails")
      ->check(CLI::PositiveNumber);
  app.add_option_function<int>(
         "--poll-interval", [&options](int value) { options.poll_interval = Duration(value); },
         "Least microseconds between iterations of an event loop")
      ->check(CLI::Range(0, 100'000))
      ->default_str(std::to_string(options.poll_interval.count()));
  app.add_flag_callback(
      "--no-failover", [&options] { options.has_failover = false; },
      "Clients wait for their own node instead of using another");
  app.add_option("--parcels", options.parcel_count)->check(CLI::Range(1, 2'000'000'000));
  app.add_option("--parcel-exponent", options.parcel_exponent,
                 "Of the Zipf distribution of parcels; with --mixed, the default is 0.8")
      ->check(CLI::Range(0.0, 2.0));
  app.add_flag("--mixed", options.is_mixed,
               "Add triggers, clerks, backlog uploads and reports to evening-sort; drops the table "
               "status_reports");
  app.add_flag("--external-details", options.has_external_details,
               "Load the parcels' details with SET STORAGE EXTERNAL");
  app.add_option("--trailers", options.trailer_count,
                 "For trailer-sort, which drops the table trailers")
      ->check(CLI::Range(1, 100'000));
  app.add_option("--warehouses", options.warehouse_count,
                 "For tpcc, which drops the nine tables of that benchmark")
      ->check(CLI::Range(1, 100'000));
  app.add_option("--events-per-parcel", options.events_per_parcel,
                 "Events to load first; --retention then defaults to the time in which as many "
                 "arrive at --rate")
      ->check(CLI::Range(0, 1000));
  add_seconds_option(app, "--retention", options.retention, 2, "Seconds for which events are kept");
  add_choice_option(app, "--retention-mode", options.retention_mode,
                    {{"delete", RetentionMode::batched_delete},
                     {"expiry", RetentionMode::row_expiry},
                     {"none", RetentionMode::none}},
                    "Batched DELETE statements, Quorate's row expiry, or keep every event")
      ->default_str("delete");
  options.seed = std::random_device()();
  app.add_option("--seed", options.seed)->default_str("random");
  app.add_flag("--skip-load", arguments.skips_load, "Use the tables of an earlier run");
  app.add_flag("--skip-check", arguments.skips_check, "Omit the final data check");
  app.add_flag("--json", arguments.prints_json, "Print the report as JSON");
  define_client_group_arguments(app, arguments);
}

void select_home_nodes(const std::vector<std::string>& names, Options& options) {
  const auto endpoints = std::span(options.endpoints).first(options.count_active_nodes());
  for (Endpoint& endpoint : endpoints) {
    endpoint.is_home = names.empty();
  }
  for (const std::string& name : names) {
    const auto endpoint = std::ranges::find(endpoints, name, &Endpoint::name);
    if (endpoint == endpoints.end()) {
      throw std::invalid_argument(fmt::format("--home-node={} is not one of the nodes", name));
    }
    endpoint->is_home = true;
  }
}

void complete_options(const CLI::App& app, Arguments& arguments) {
  Options& options = arguments.options;
  if (options.events_per_parcel > 0 && app.count("--retention") == 0) {
    const auto event_count = static_cast<double>(options.events_per_parcel * options.parcel_count);
    options.retention = std::chrono::seconds(
        std::max(std::llround(event_count / scan_share / options.writes_per_second), 2LL));
  }
  if (options.workload == Workload::job_queue && app.count("--connections") == 0) {
    options.connection_count = 30;
  }
  if (options.workload == Workload::tpcc && app.count("--connections") == 0) {
    options.connection_count = std::size_t{10} * options.warehouse_count;
  }
  if (arguments.nodes.empty()) {
    read_endpoints_file(arguments.directory.empty() ? arguments.endpoints_file
                                                    : arguments.directory + "/endpoints.json",
                        options);
  }
  for (const std::string& node : arguments.nodes) {
    options.endpoints.push_back(parse_endpoint(node));
  }
  if (options.is_mixed &&
      (options.workload != Workload::evening_sort || options.protocol != Protocol::postgres)) {
    throw std::invalid_argument("--mixed needs the workload evening-sort and --protocol=postgres");
  }
  if (options.has_external_details && options.protocol != Protocol::postgres) {
    throw std::invalid_argument("--external-details needs --protocol=postgres");
  }
  if (options.is_mixed && app.count("--parcel-exponent") == 0) {
    options.parcel_exponent = mixed_parcel_exponent;
  }
  if (options.parcel_exponent == 1) {
    throw std::invalid_argument("--parcel-exponent=1 is not supported; use 0.99 or 1.01");
  }
  const std::size_t node_count = options.count_active_nodes();
  if (node_count == 0 ||
      (options.connection_count < node_count && options.workload != Workload::job_queue)) {
    throw std::invalid_argument(fmt::format("--connections={} must cover each of {} nodes",
                                            options.connection_count, node_count));
  }
  select_home_nodes(arguments.home_nodes, options);
  if (options.client_count > 1 && options.coordinator_address.empty()) {
    throw std::invalid_argument(
        fmt::format("--clients={} needs --coordinator", options.client_count));
  }
  if (options.thread_count == 0) {
    const std::size_t limit = std::max(std::thread::hardware_concurrency() / 3, 1U);
    // A write costs about 45 us here, and a loop that is over half busy adds to the measured waits.
    const auto needed = static_cast<std::size_t>(
        std::ceil(options.writes_per_second * options.compute_home_share() / 8000));
    options.thread_count = options.is_closed_loop ? limit : std::min(needed, limit);
  }
  options.thread_count = std::min(options.thread_count, options.connection_count / node_count);

  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  if (options.connection_count + 100 > limit.rlim_max) {
    throw std::invalid_argument(fmt::format("--connections={} exceeds the open-file limit of {}",
                                            options.connection_count, limit.rlim_max));
  }
}

int run_benchmark(Arguments& arguments) {
  ClientGroup clients(arguments.options);
  const Options& options = arguments.options;
  const bool is_coordinator = options.client_index == 0;
  const std::unique_ptr<Backend> backend = options.protocol == Protocol::mariadb
                                               ? make_mariadb_backend(options)
                                               : make_postgres_backend(options);
  const ReportFormat format = arguments.prints_json ? ReportFormat::json : ReportFormat::table;
  if (options.workload == Workload::job_queue) {
    return run_job_queue(options, *backend, format) ? 0 : 1;
  }
  if (options.workload == Workload::tpcc) {
    return tpcc::run_workload(options, arguments.skips_load, arguments.skips_check, format) ? 0 : 1;
  }
  Ledger ledger(options);
  if (is_coordinator && !arguments.skips_load) {
    load_tables(options, *backend);
  } else if (is_coordinator && !arguments.skips_check) {
    read_initial_counters(options, *backend, ledger);
  }
  clients.wait_for_clients();
  RunResult run =
      run_workload(options, *backend, ledger, [&clients] { return clients.agree_on_start_time(); });
  clients.gather_results(run, ledger);
  if (!is_coordinator) {
    return 0;
  }
  std::vector<NodeCheck> checks;
  try {
    if (!arguments.skips_check) {
      checks = check_nodes(options, *backend, run.schedule, ledger);
    }
  } catch (const std::runtime_error& error) {
    ledger.record_violation(fmt::format("the check did not finish: {}", error.what()));
  }
  fmt::print("{}", format_report(options, run, checks, ledger, format));
  return ledger.get_violation_count() == 0 ? 0 : 1;
}

}  // namespace
}  // namespace quorate::bench

int main(int argument_count, char** argument_values) {
  CLI::App app("Loads a database, measures a workload and checks the resulting data.",
               "quorate-bench");
  quorate::bench::Arguments arguments;
  quorate::bench::define_arguments(app, arguments);
  CLI11_PARSE(app, argument_count, argument_values);
  std::signal(SIGPIPE, SIG_IGN);
  try {
    quorate::bench::complete_options(app, arguments);
    return quorate::bench::run_benchmark(arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "quorate-bench: {}\n", error.what());
    return 2;
  }
}

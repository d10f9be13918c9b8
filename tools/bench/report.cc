#include "bench/report.h"

#include <numeric>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

namespace quorate::bench {
namespace {

using Json = nlohmann::ordered_json;
using NodeFilter = absl::FunctionRef<bool(const Endpoint&)>;

// An infinite latency is null.
Json to_milliseconds(std::optional<Duration> latency) {
  return latency ? Json(static_cast<double>(latency->count()) / 1000) : Json();
}

Json describe_statistics(const TransactionStatistics& statistics) {
  const LatencyHistogram& latencies = statistics.latencies;
  return {{"count", latencies.get_finite_count()},
          {"p50_ms", to_milliseconds(latencies.compute_quantile(0.5))},
          {"p99_ms", to_milliseconds(latencies.compute_quantile(0.99))},
          {"p999_ms", to_milliseconds(latencies.compute_quantile(0.999))},
          {"max_ms", to_milliseconds(latencies.compute_quantile(1))},
          {"within_one_second_count", latencies.count_at_most(std::chrono::seconds(1))},
          {"abort_count", statistics.abort_count},
          {"refusal_count", statistics.refusal_count},
          {"unknown_count", statistics.unknown_count},
          {"failure_count", latencies.get_infinite_count()}};
}

Json describe_nodes(const Options& options, const RunResult& run, NodeFilter is_included) {
  RunStatistics::ByType by_type;
  std::vector<std::uint32_t> commits(run.commits_per_millisecond[0].size());
  for (std::size_t node_index = 0; node_index < run.statistics.by_node.size(); ++node_index) {
    if (is_included(options.endpoints[node_index])) {
      for (std::size_t type_index = 0; type_index < by_type.size(); ++type_index) {
        by_type[type_index].merge_from(run.statistics.by_node[node_index][type_index]);
      }
      std::ranges::transform(commits, run.commits_per_millisecond[node_index], commits.begin(),
                             std::plus());
    }
  }
  TransactionStatistics writes;
  Json types = Json::object();
  for (std::size_t type_index = 0; type_index < by_type.size(); ++type_index) {
    const TransactionStatistics& statistics = by_type[type_index];
    if (is_counted_write(static_cast<TransactionType>(type_index))) {
      writes.merge_from(statistics);
    }
    if (statistics.latencies.get_finite_count() + statistics.latencies.get_infinite_count() > 0) {
      types[std::string(transaction_type_names[type_index])] = describe_statistics(statistics);
    }
  }
  std::vector<std::uint32_t> commits_per_100_ms((commits.size() + 99) / 100);
  for (std::size_t index = 0; index < commits.size(); ++index) {
    commits_per_100_ms[index / 100] += commits[index];
  }
  return {{"writes", describe_statistics(writes)},
          {"types", std::move(types)},
          {"longest_commit_gap_ms", to_milliseconds(find_longest_gap(commits))},
          {"commits_per_100_ms", commits_per_100_ms}};
}

Json describe_cpu(const CpuUsage& cpu, std::uint64_t write_count) {
  const auto per_write = [write_count](Duration time) {
    return static_cast<double>(time.count()) /
           static_cast<double>(std::max<std::uint64_t>(write_count, 1));
  };
  Json nodes = Json::object();
  Duration total{};
  for (const auto& [name, time] : cpu.servers) {
    nodes[name] = per_write(time);
    total += time;
  }
  return {{"servers", cpu.servers.empty() ? Json() : Json(per_write(total))},
          {"client", per_write(cpu.client)},
          {"machine", per_write(cpu.machine)},
          {"nodes", std::move(nodes)}};
}

Json build_document(const Options& options, const RunResult& run,
                    const std::vector<NodeCheck>& checks, const Ledger& ledger) {
  // The rate counts what ended within the measured period, so overload cannot inflate it.
  std::uint64_t completed_count = 0;
  Duration steal_time{};
  Json seconds = Json::array();
  for (const SecondSummary& second : run.seconds) {
    completed_count += second.completed_count;
    steal_time += second.steal_time;
    seconds.push_back({{"count", second.completed_count},
                       {"failure_count", second.failure_count},
                       {"p50_ms", to_milliseconds(second.p50)},
                       {"p99_ms", to_milliseconds(second.p99)},
                       {"steal_ms", to_milliseconds(second.steal_time)}});
  }
  const double duration_seconds = std::chrono::duration<double>(options.duration).count();
  const WallTime start_time = run.schedule.to_wall_time(run.schedule.measurement_start);
  Json document = {
      {"seed", options.seed},
      {"parcel_count", options.parcel_count},
      {"parcel_exponent", options.parcel_exponent},
      {"is_mixed", options.is_mixed},
      {"connection_count", options.connection_count},
      {"start_unix_seconds", std::chrono::duration<double>(start_time.time_since_epoch()).count()},
      {"duration_seconds", duration_seconds},
      {"offered_writes_per_second",
       options.is_closed_loop ? Json() : Json(options.writes_per_second)},
      {"writes_per_second", static_cast<double>(completed_count) / duration_seconds},
      {"deleted_event_count", run.statistics.deleted_event_count},
      {"lost_connection_count", run.statistics.lost_connection_count},
      {"failure_reasons", run.statistics.failure_reasons},
      {"steal_ms_per_second",
       std::chrono::duration<double, std::milli>(steal_time).count() / duration_seconds},
      {"cpu_microseconds_per_write", describe_cpu(run.cpu, completed_count)}};
  document.update(describe_nodes(options, run, [](const Endpoint&) { return true; }));
  for (const Endpoint& endpoint : options.endpoints) {
    if (!endpoint.is_standby) {
      document["sites"][endpoint.site] = describe_nodes(
          options, run, [&](const Endpoint& other) { return other.site == endpoint.site; });
      document["nodes"][endpoint.name] =
          describe_nodes(options, run, [&](const Endpoint& other) { return &other == &endpoint; });
    }
  }
  document["seconds"] = std::move(seconds);
  Json& check = document["check"];
  check["status"] = ledger.get_violation_count() > 0 ? "failed"
                    : checks.empty()                 ? "skipped"
                                                     : "passed";
  check["violation_count"] = ledger.get_violation_count();
  check["violations"] = ledger.get_first_violations();
  check["nodes"] = Json::object();
  for (std::size_t index = 0; index < checks.size(); ++index) {
    check["nodes"][options.endpoints[index].name] = {
        {"row_count", checks[index].row_count},
        {"checksum", fmt::format("{:016x}", checks[index].checksum)},
        {"overdue_event_count", checks[index].overdue_event_count}};
  }
  return document;
}

std::string format_number(const Json& number) {
  return number.is_null() ? "inf" : fmt::format("{:.1f}", number.get<double>());
}

constexpr std::string_view row_format = "{:<24}{:>10}{:>9}{:>9}{:>10}{:>8}{:>9}{:>9}{:>9}\n";

std::string format_row(std::string_view label, const Json& statistics) {
  return fmt::format(row_format, label, statistics["count"].dump(),
                     format_number(statistics["p50_ms"]), format_number(statistics["p99_ms"]),
                     format_number(statistics["p999_ms"]), statistics["abort_count"].dump(),
                     statistics["refusal_count"].dump(), statistics["unknown_count"].dump(),
                     statistics["failure_count"].dump());
}

std::string format_table(const Json& document) {
  std::string text = fmt::format(row_format, "\n", "count", "p50 ms", "p99 ms", "p99.9 ms",
                                 "aborts", "refused", "unknown", "failed")
                         .insert(1, " ");
  text += format_row("all writes", document["writes"]);
  for (const auto& [name, statistics] : document["types"].items()) {
    text += format_row("  " + name, statistics);
  }
  for (const auto& [name, site] : document["sites"].items()) {
    text += format_row("writes in " + name, site["writes"]);
  }
  text += fmt::format("\nWrites per second: {}\nLongest commit gap: {} ms\nSeed: {}\n",
                      format_number(document["writes_per_second"]),
                      format_number(document["longest_commit_gap_ms"]), document["seed"].dump());
  const Json& cpu = document["cpu_microseconds_per_write"];
  text += fmt::format("CPU per write: servers {}, client {} us, whole machine {} us\n",
                      cpu["servers"].is_null() ? "unknown" : format_number(cpu["servers"]) + " us",
                      format_number(cpu["client"]), format_number(cpu["machine"]));
  text +=
      fmt::format("Steal time: {} ms per second\n", format_number(document["steal_ms_per_second"]));
  for (const auto& [reason, count] : document["failure_reasons"].items()) {
    text += fmt::format("Failures: {} x {}\n", count.dump(), reason);
  }
  const Json& check = document["check"];
  text += fmt::format("Data check: {} ({} violations)\n", check["status"].get<std::string>(),
                      check["violation_count"].dump());
  for (const auto& [name, node] : check["nodes"].items()) {
    text += fmt::format("  {:<12} {} rows, checksum {}\n", name, node["row_count"].dump(),
                        node["checksum"].get<std::string>());
  }
  for (const Json& violation : check["violations"]) {
    text += fmt::format("  {}\n", violation.get<std::string>());
  }
  return text;
}

}  // namespace

std::string format_report(const Options& options, const RunResult& run,
                          const std::vector<NodeCheck>& checks, const Ledger& ledger,
                          ReportFormat format) {
  const Json document = build_document(options, run, checks, ledger);
  return format == ReportFormat::json
             ? document.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n"
             : format_table(document);
}

std::string format_milliseconds(std::optional<Duration> latency) {
  return format_number(to_milliseconds(latency));
}

}  // namespace quorate::bench

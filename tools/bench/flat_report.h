#pragma once

// The reports of the workloads that run a thread per connection.

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "bench/histogram.h"
#include "bench/report.h"

namespace quorate::bench {

// Null if the quantile is infinite.
inline nlohmann::ordered_json compute_quantile_ms(const LatencyHistogram& latencies,
                                                  double fraction) {
  if (const std::optional<Duration> latency = latencies.compute_quantile(fraction)) {
    return std::chrono::duration<double, std::milli>(*latency).count();
  }
  return nullptr;
}

inline void print_flat_report(const nlohmann::ordered_json& report, ReportFormat format) {
  if (format == ReportFormat::json) {
    fmt::print("{}\n", report.dump(2));
    return;
  }
  for (const auto& item : report.items()) {
    fmt::print("{:24}{}\n", item.key(), item.value().dump());
  }
}

}  // namespace quorate::bench

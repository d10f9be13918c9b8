#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/checker.h"
#include "bench/runner.h"

namespace quorate::bench {

enum class ReportFormat : std::uint8_t { table, json };

// `checks` is empty if the final check was skipped.
std::string format_report(const Options& options, const RunResult& run,
                          const std::vector<NodeCheck>& checks, const Ledger& ledger,
                          ReportFormat format);

// Formats nullopt as "inf".
std::string format_milliseconds(std::optional<Duration> latency);

}  // namespace quorate::bench

#pragma once

// A workload derived from the TPC-C specification, without its keying and think times. Its results
// are not comparable with published TPC-C results.

#include "bench/report.h"

namespace quorate::bench::tpcc {

// Runs one terminal per connection, checks every node and prints the report. Returns whether the
// check passed.
bool run_workload(const Options& options, bool skips_load, bool skips_check, ReportFormat format);

}  // namespace quorate::bench::tpcc

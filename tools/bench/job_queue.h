#pragma once

#include "bench/backend.h"
#include "bench/report.h"

namespace quorate::bench {

// Loads, runs and checks the job-queue workload, with one worker per connection, and prints its
// report. Returns whether every node holds exactly the acknowledged work.
bool run_job_queue(const Options& options, const Backend& backend, ReportFormat format);

}  // namespace quorate::bench

#pragma once

#include <span>

#include <absl/functional/function_ref.h>

#include "bench/backend.h"

namespace quorate::bench {

// Runs job(connection, job_index) for every index below job_count, on `connection_count` threads
// spread over `endpoints`. A job that fails with a transient DatabaseError is run again on a new
// connection to the next endpoint, for up to two minutes. Rethrows the first other exception.
void run_bulk_jobs(const Backend& backend, std::span<const Endpoint> endpoints,
                   std::size_t connection_count, std::size_t job_count,
                   absl::FunctionRef<void(BlockingConnection&, std::size_t job_index)> job);

// Returns once every node shows all transactions that were acknowledged before the call.
void wait_for_replication(const Options& options, const Backend& backend);

}  // namespace quorate::bench

#pragma once

#include <memory>

#include "bench/runner.h"

namespace quorate::bench {

// The benchmark processes of one run. The one with client_index 0 is the coordinator: it loads the
// tables, starts the others, and checks and reports the results of all. The connections between
// them are not authenticated. Methods throw std::runtime_error if another client fails.
class ClientGroup {
 public:
  // Blocks until all `options.client_count` clients have connected. Then assigns `client_index`
  // and the coordinator's seed to `options`.
  explicit ClientGroup(Options& options);
  ~ClientGroup();

  // Blocks until every client has called it.
  void wait_for_clients();
  // Like wait_for_clients(), and returns the same wall time, about now, on every client.
  WallTime agree_on_start_time();
  // Adds every other client's arguments to those of the coordinator.
  void gather_results(RunResult& run, Ledger& ledger);

 private:
  struct Channels;

  const Options& options_;
  std::unique_ptr<Channels> channels_;
};

}  // namespace quorate::bench

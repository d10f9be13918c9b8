#pragma once

#include <deque>
#include <vector>

#include "cluster_operator.h"
#include "simulation.h"
#include "trace_scope.h"

namespace quorate::simulation {

// A cluster with default options, on the production transport, whose commit latency is recorded.
// Its sites have the benchmark's round trips and packet loss. The model checks it as usual.
class MeasuredCluster {
 public:
  // Every node submits one entry  per submission_interval on average.
  static constexpr Duration submission_interval = std::chrono::milliseconds(50);

  // Node i is in site i % 3: central, east or west. Returns once the sequencer is in central.
  MeasuredCluster(std::uint64_t seed, std::size_t node_count, std::size_t entry_size,
                  const SimulationOptions& options);

  Scheduler& get_scheduler() { return scheduler_; }
  SimulatedNetwork& get_network() { return network_; }
  SimulatedNode& get_node(std::size_t index) { return *nodes_[index]; }
  [[nodiscard]] NodeSet get_nodes() const { return parameters_.configuration.nodes; }
  [[nodiscard]] NodeSet get_site_nodes(std::size_t site_index) const;
  // Precondition: a node has the role.
  [[nodiscard]] std::size_t find_sequencer() const {
    return operator_.find_sequencer()->get_index();
  }
  [[nodiscard]] bool has_sequencer_in(std::size_t site_index) const;
  // Like `quorate sequencer move`. Has no effect during an epoch change.
  void move_sequencer(std::size_t node_index);
  // The sorted latencies of the submissions on one node between two times. That of one which has
  // failed or is pending is Duration::max().
  [[nodiscard]] std::vector<Duration> list_latencies(std::size_t node_index, Duration start_time,
                                                     Duration end_time) const;
  // When the first of the submissions since `start_time` committed, or Duration::max().
  [[nodiscard]] Duration find_first_commit_time(Duration start_time) const;
  [[nodiscard]] SimulationResult get_result() const;

 private:
  struct Submission {
    std::size_t node_index = 0;
    Duration start_time{0};
    Duration latency = Duration::max();
  };

  void submit_entries(std::size_t node_index);

  std::size_t entry_size_;
  Scheduler scheduler_;
  TraceScope trace_scope_;
  Parameters parameters_;
  SimulatedNetwork network_;
  Model model_{scheduler_};
  Environment environment_{scheduler_, parameters_, network_, model_};
  std::deque<Submission> submissions_;
  NodeList nodes_;
  ClusterOperator operator_{environment_, nodes_};
};

}  // namespace quorate::simulation

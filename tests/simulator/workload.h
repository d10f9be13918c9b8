#pragma once

#include <array>
#include <map>

#include "simulated_node.h"
#include "transaction/hot_key_table.h"
#include "transactions.h"

namespace quorate::simulation {

// Clients on every node: direct, staged and replayed commits, markers, linearizable reads
// and prefix reads. Checks each reply, and that nodes without a quorum refuse in time.
class Workload {
 public:
  Workload(const Environment& environment, const NodeList& nodes)
      : environment_(environment), nodes_(nodes) {}

  void start();
  // Submits only probes from now on.
  void stop_load() { has_load_ = false; }
  // Submits no more requests.
  void stop() { is_stopped_ = true; }

  // Submits one write, so that get_last_commit_time() can advance.
  void submit_probe(SimulatedNode& node);
  // Submits an entry that no certification rejects, so that the model sees every repetition.
  void submit_marker(SimulatedNode& node);
  // Submits one linearizable read.
  void submit_barrier(SimulatedNode& node);
  // When the latest acknowledged write through that node was submitted.
  [[nodiscard]] Duration get_last_commit_time(std::size_t node_index) const {
    return last_commit_times_[node_index];
  }
  // Call before connectivity may decrease, so that even a brief quorum restarts the P3 deadline.
  void record_connectivity();
  // Nodes whose current process has not answered a request.
  [[nodiscard]] NodeSet find_nodes_with_pending_requests() const;

 private:
  struct PendingRequest {
    std::size_t node_index = 0;
    std::uint64_t generation = 0;
    Duration submission_time{0};
  };

  void submit_requests();
  CommandPlan draw_command();
  // Adds the transaction to the model.
  TransactionPlan draw_transaction(SequenceNumber snapshot_sequence_number);
  void start_transaction(SimulatedNode& node, Duration think_time, ReplayPolicy replay_policy,
                         bool is_staged);
  OutcomeCallback track_request(SimulatedNode& node, OutcomeCallback callback);
  OutcomeCallback make_outcome_recorder(SimulatedNode& node, std::uint64_t transaction_id);
  void check_refusal_deadline();
  void check_read_staleness();
  [[nodiscard]] NodeSet find_component(std::size_t node_index) const;

  Environment environment_;
  const NodeList& nodes_;
  // One serves all nodes, because its answers may be wrong.
  std::unique_ptr<HotKeyTable> hot_keys_ = std::make_unique<HotKeyTable>();
  bool has_load_ = true;
  bool is_stopped_ = false;
  std::uint64_t next_request_id_ = 0;
  std::map<std::uint64_t, PendingRequest> pending_requests_;
  std::array<Duration, max_node_count> last_commit_times_{};
  // When each node was last seen paused, down, or in a component that could form a quorum.
  std::array<Duration, max_node_count> last_exempt_times_{};
};

}  // namespace quorate::simulation

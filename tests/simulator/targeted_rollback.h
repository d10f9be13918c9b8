#pragma once

#include "fault_injector.h"

namespace quorate::simulation {

// The worst case for one rolled-back disk, which random faults rarely produce: its node decides
// with one side of a partition, forgets that, and then meets only the other side.
class TargetedRollback {
 public:
  TargetedRollback(const Environment& environment, const NodeList& nodes,
                   ClusterOperator& cluster_operator, Workload& workload,
                   FaultInjector& fault_injector)
      : environment_(environment),
        nodes_(nodes),
        operator_(cluster_operator),
        workload_(workload),
        fault_injector_(fault_injector) {}

  // Runs the scheduler, and leaves the partition in place. Precondition: every node is synced.
  void run_faults();

 private:
  // The decision that a sole voter forgets is the cluster's growth.
  void roll_back_sole_voter();
  // Returns nodes that are a bare quorum together with node_index.
  [[nodiscard]] NodeSet draw_stale_nodes(std::size_t node_index) const;
  void set_partition(NodeSet side);
  void set_paused(NodeSet nodes, bool is_paused);
  void run_until_view_is_synced(Duration timeout);

  Environment environment_;
  const NodeList& nodes_;
  ClusterOperator& operator_;
  Workload& workload_;
  FaultInjector& fault_injector_;
};

}  // namespace quorate::simulation

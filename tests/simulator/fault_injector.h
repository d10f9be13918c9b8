#pragma once

#include <array>
#include <optional>

#include "cluster_operator.h"
#include "workload.h"

namespace quorate::simulation {

// Starts overlapping faults at random times. Each one ends by itself, until freeze().
class FaultInjector {
 public:
  FaultInjector(const Environment& environment, const NodeList& nodes,
                ClusterOperator& cluster_operator, Workload& workload, bool loses_any_disk)
      : environment_(environment),
        nodes_(nodes),
        operator_(cluster_operator),
        workload_(workload),
        loses_any_disk_(loses_any_disk) {}

  void start();
  // Starts no more faults, and makes the current ones permanent.
  void freeze();
  // Ends the faults of `nodes` and of the links among them.
  void repair_nodes(NodeSet nodes);
  void back_up_disk(const SimulatedNode& node);
  // Restores that backup in place. Precondition: the node is not running.
  void roll_back_disk(SimulatedNode& node);
  // The same, optionally as a copy, without telling the operator.
  void restore_backup(SimulatedNode& node, bool keeps_identity);
  // Both stop every node. The second puts back what the first has copied.
  void back_up_all_disks();
  void restore_all_disks(bool keeps_identity, NodeSet skipped_nodes = {});
  // The last entry of the node's log.
  [[nodiscard]] LogPosition read_last_position(std::size_t node_index) const;

 private:
  struct Backup {
    SimulatedFileSystem::Contents log_files;
    std::unique_ptr<MemoryStorage> storage;
  };

  void schedule_next_fault();
  void inject_fault(SimulatedNode& node);
  void schedule_unless_frozen(Duration delay, Task task);
  Duration draw_fault_duration();
  SimulatedNode& draw_node();
  // A minority or a bare majority that includes `node`.
  NodeSet draw_side(const SimulatedNode& node);

  void submit_on_nodes(NodeSet nodes, void (Workload::*submit)(SimulatedNode&));
  void isolate_sequencer();
  void delay_submissions_past_election();
  void request_disjoint_configuration();
  void crash_node(SimulatedNode& node, bool loses_power);
  void restart_gracefully(SimulatedNode& node);
  void set_temporarily(SimulatedNode& node, void (SimulatedNode::*set_fault)(bool));
  void lose_disk(SimulatedNode& node, FaultKind kind);
  void damage_storage(SimulatedNode& node);
  void lose_storage(SimulatedNode& node);
  void copy_all_disks();
  void damage_log(SimulatedNode& node);
  void cut_links(NodeSet senders, NodeSet receivers, bool is_symmetric, Duration duration);
  void flap_links(NodeSet side, std::uint64_t remaining_count);
  void degrade_network();
  void set_wrong_clock();
  void set_all_clocks_wrong();
  void advance_monotonic_clock();

  Environment environment_;
  const NodeList& nodes_;
  ClusterOperator& operator_;
  Workload& workload_;
  bool loses_any_disk_;
  bool is_frozen_ = false;
  std::array<std::optional<Backup>, max_node_count> backups_;
  SimulatedNode* wrong_clock_node_ = nullptr;
  bool has_set_all_clocks_ = false;
};

}  // namespace quorate::simulation

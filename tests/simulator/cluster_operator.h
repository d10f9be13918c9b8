#pragma once

#include <array>
#include <optional>
#include <set>

#include "simulated_node.h"

namespace quorate::simulation {

// What an operator and a service manager do: create the cluster, restart exited processes, change
// the configuration, and replace disks only while a quorum keeps its data.
class ClusterOperator {
 public:
  ClusterOperator(const Environment& environment, const NodeList& nodes);

  // Starts the nodes, and keeps restarting them. Repeats `init` until it has taken effect.
  void start();
  // The node is not restarted before that time.
  void set_restart_time(std::size_t node_index, Duration time) {
    restart_times_[node_index] = time;
  }
  // Asks the sequencer for one random change of nodes or weights.
  void change_configuration();
  void request_configuration(const Configuration& changed);
  // Restarts the nodes whose configuration file lacks a configured node.
  void update_configuration_files();

  // Call when the node's disk may have forgotten something.
  void record_disk_loss(std::size_t node_index);
  // The same if the disk was rolled back in place, which nothing on the node may reveal.
  void record_rollback(std::size_t node_index) {
    record_disk_loss(node_index);
    rolled_back_nodes_.set(node_index);
  }
  [[nodiscard]] NodeSet get_rolled_back_nodes() const { return rolled_back_nodes_; }
  // The node may find out at any later time that this disk is damaged or rolled back, so it does
  // not count as recovered while it has this incarnation.
  void record_faulty_incarnation(Incarnation incarnation) {
    faulty_incarnations_.insert(incarnation);
  }
  // True if `nodes`, without those that are recovering from a disk loss, are a quorum of every
  // configuration that may take effect.
  [[nodiscard]] bool is_voting_quorum(NodeSet nodes, NodeSet unconfirmed_nodes = {}) const;
  [[nodiscard]] bool is_any_node_recovering(NodeSet nodes = NodeSet().set()) const;
  [[nodiscard]] NodeSet get_configured_nodes() const;
  [[nodiscard]] NodeSet get_recovering_nodes() const { return recovering_nodes_; }
  // The nodes that have ever been started.
  [[nodiscard]] NodeSet get_provisioned_nodes() const { return provisioned_nodes_; }
  // Prefers the highest epoch if several nodes claim the role.
  [[nodiscard]] SimulatedNode* find_sequencer() const;

 private:
  void supervise_nodes();
  [[nodiscard]] Configuration make_configuration_file(std::size_t node_index) const;
  [[nodiscard]] std::optional<Configuration> draw_changed_configuration(Configuration current);

  Environment environment_;
  const NodeList& nodes_;
  NodeSet provisioned_nodes_;
  // Until a node is a voter, and synced, on its current disk.
  NodeSet recovering_nodes_;
  // Until a node is synced.
  NodeSet rolled_back_nodes_;
  std::set<Incarnation> faulty_incarnations_;
  std::array<Duration, max_node_count> restart_times_{};
  Duration next_initialization_time_{0};
};

}  // namespace quorate::simulation

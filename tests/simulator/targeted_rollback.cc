#include "targeted_rollback.h"

namespace quorate::simulation {

using namespace std::chrono_literals;

void TargetedRollback::run_faults() {
  Scheduler& scheduler = environment_.scheduler;
  Random& random = scheduler.get_random();
  Configuration configuration = Configuration::from_view(environment_.model.get_decided_view());
  if (configuration.nodes.count() == 1) {
    roll_back_sole_voter();
    return;
  }
  // An exposed rollback costs the node its vote, so the others must be a quorum.
  std::vector<std::size_t> indexes = list_node_indexes(configuration.nodes);
  std::erase_if(indexes,
                [&](std::size_t index) { return !configuration.is_quorum(~NodeSet().set(index)); });
  SimulatedNode& node = *nodes_[random.draw_element(indexes)];
  const NodeSet stale_nodes = draw_stale_nodes(node.get_index());
  fault_injector_.back_up_disk(node);
  // Peers that have seen a later state expose the rollback even after a false attestation.
  const bool is_falsely_confirmed = random.draw_percent(10);
  if (is_falsely_confirmed) {
    scheduler.run_for(5s);
  }

  set_partition(stale_nodes);
  // A paused sequencer does not notice that it is deposed.
  set_paused(stale_nodes, random.draw_percent(50));
  if (!configuration.is_quorum(~stale_nodes)) {
    const auto stale_indexes = list_node_indexes(stale_nodes);
    const std::size_t removed_index = random.draw_element(stale_indexes);
    configuration.nodes.reset(removed_index);
    configuration.weights[removed_index] = 0;
    if (configuration.is_quorum(~NodeSet().set(node.get_index()))) {
      operator_.request_configuration(configuration);
    }
  }
  if (random.draw_percent(15)) {
    node.fail_runtime_directory();
  }
  if (random.draw_percent(30)) {
    run_until_view_is_synced(3s);
  } else {
    scheduler.run_for(draw_duration(random, 100ms, 3s));
  }

  node.crash(random.draw_percent(60));
  fault_injector_.roll_back_disk(node);
  set_partition(NodeSet(stale_nodes).set(node.get_index()));
  scheduler.run_for(300ms);
  if (is_falsely_confirmed) {
    node.confirm_process();
  } else if (random.draw_percent(30)) {
    workload_.record_connectivity();
    node.crash(false);
    scheduler.run_for(150ms);
  }
  set_paused(stale_nodes, false);
  scheduler.run_for(4s);
}

void TargetedRollback::roll_back_sole_voter() {
  Scheduler& scheduler = environment_.scheduler;
  Random& random = scheduler.get_random();
  SimulatedNode& node = *nodes_.front();
  Configuration configuration = environment_.parameters.configuration;
  const auto change_weight = [&](std::size_t node_index, std::uint32_t weight) {
    configuration.nodes.set(node_index);
    configuration.weights[node_index] = weight;
    operator_.request_configuration(configuration);
    scheduler.run_for(2s);
  };
  fault_injector_.back_up_disk(node);
  change_weight(1, 0);
  if (random.draw_percent(50)) {
    fault_injector_.back_up_disk(node);
  }
  change_weight(1, 1);
  change_weight(2, 1);
  const NodeSet other_nodes = NodeSet(configuration.nodes).reset(0);
  if (!operator_.is_voting_quorum(other_nodes)) {
    return;
  }
  const bool restores_file = environment_.parameters.restores_configuration_file;
  set_partition(restores_file ? NodeSet() : other_nodes);
  node.crash(random.draw_percent(60));
  if (random.draw_percent(50)) {
    fault_injector_.roll_back_disk(node);
  } else {
    operator_.record_disk_loss(0);
    fault_injector_.restore_backup(node, false);
  }
  if (restores_file) {
    node.start(environment_.parameters.configuration);
  }
  scheduler.run_for(4s);
}

NodeSet TargetedRollback::draw_stale_nodes(std::size_t node_index) const {
  const auto configuration = Configuration::from_view(environment_.model.get_decided_view());
  const auto indexes = list_node_indexes(configuration.nodes);
  NodeSet quorum = NodeSet().set(node_index);
  while (!configuration.is_quorum(quorum)) {
    quorum.set(environment_.scheduler.get_random().draw_element(indexes));
  }
  return quorum.reset(node_index);
}

void TargetedRollback::set_partition(NodeSet side) {
  spdlog::info("simulator: partition nodes={}", fmt::join(list_node_indexes(side), ","));
  workload_.record_connectivity();
  SimulatedNetwork& network = environment_.network;
  network.set_links_cut(NodeSet().set(), NodeSet().set(), false);
  network.set_links_cut(side, ~side, true);
  network.set_links_cut(~side, side, true);
}

void TargetedRollback::set_paused(NodeSet nodes, bool is_paused) {
  for (const std::size_t index : list_node_indexes(nodes)) {
    nodes_[index]->set_paused(is_paused);
  }
}

// A voter may then have promised the view's epoch without holding any of its entries.
void TargetedRollback::run_until_view_is_synced(Duration timeout) {
  Scheduler& scheduler = environment_.scheduler;
  Duration end_time = scheduler.get_time() + timeout;
  environment_.model.set_transition_observer([&](std::size_t) { end_time = scheduler.get_time(); });
  while (scheduler.get_time() < end_time) {
    scheduler.run_for(200us);
  }
  environment_.model.set_transition_observer([](std::size_t) {});
}

}  // namespace quorate::simulation

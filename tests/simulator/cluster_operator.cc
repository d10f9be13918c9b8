#include "cluster_operator.h"

#include <algorithm>

#include "common/assert.h"
#include "replication/recovery/offline_recovery.h"

namespace quorate::simulation {

using namespace std::chrono_literals;

ClusterOperator::ClusterOperator(const Environment& environment, const NodeList& nodes)
    : environment_(environment),
      nodes_(nodes),
      provisioned_nodes_(environment.parameters.configuration.nodes),
      recovering_nodes_(NodeSet().set()) {}

void ClusterOperator::start() {
  next_initialization_time_ = 300ms;
  if (environment_.parameters.is_seeded) {
    const Disk& disk = nodes_.front()->get_disk();
    const absl::Status status =
        seed_cluster(environment_.parameters.configuration.make_descriptors(), ClusterId{1},
                     *Log::open(*disk.log_directory).value(), *disk.storage);
    QUORATE_ASSERT(status.ok(), "seed_cluster failed: {}", status.ToString());
    environment_.model.record_seed(disk.storage->get_applied_state().position);
    next_initialization_time_ = Duration::max();
  }
  supervise_nodes();
}

void ClusterOperator::supervise_nodes() {
  Scheduler& scheduler = environment_.scheduler;
  const View& view = environment_.model.get_decided_view();
  for (const std::size_t index : list_node_indexes(provisioned_nodes_)) {
    SimulatedNode& node = *nodes_[index];
    rolled_back_nodes_[index] = rolled_back_nodes_[index] && !node.is_synced();
    if (!node.is_running() && scheduler.get_time() >= restart_times_[index]) {
      node.start(make_configuration_file(index));
    } else if (recovering_nodes_[index] && node.is_synced()) {
      const ViewNode* entry = view.find_node(make_node_id(get_node_name(index)));
      const ReplicaStatus status = node.get_replica().get_status();
      const bool may_be_removed = std::ranges::any_of(
          environment_.model.list_possible_configurations(),
          [&](const Configuration& configuration) { return !configuration.nodes[index]; });
      recovering_nodes_[index] =
          may_be_removed || faulty_incarnations_.contains(status.incarnation) || entry == nullptr ||
          !entry->is_voter || entry->incarnation != status.incarnation ||
          status.applied_sequence_number < view.sequence_number;
    }
  }
  if (view.nodes.empty() && scheduler.get_time() >= next_initialization_time_) {
    next_initialization_time_ = scheduler.get_time() + 1s;
    const auto indexes = list_node_indexes(provisioned_nodes_);
    SimulatedNode& node = *nodes_[scheduler.get_random().draw_element(indexes)];
    if (node.is_running()) {
      node.get_replica().initialize_cluster([](const absl::Status& status) {
        spdlog::info("simulator: initialize_cluster status={}", status.ToString());
      });
    }
  }
  scheduler.schedule(draw_duration(scheduler.get_random(), 1ms, 120ms),
                     [this] { supervise_nodes(); });
}

Configuration ClusterOperator::make_configuration_file(std::size_t node_index) const {
  const View& view = environment_.model.get_decided_view();
  Configuration file =
      view.nodes.empty() ? environment_.parameters.configuration : Configuration::from_view(view);
  file.nodes.set(node_index);
  return file;
}

NodeSet ClusterOperator::get_configured_nodes() const {
  const View& view = environment_.model.get_decided_view();
  return view.nodes.empty() ? environment_.parameters.configuration.nodes
                            : Configuration::from_view(view).nodes;
}

void ClusterOperator::update_configuration_files() {
  const NodeSet configured = get_configured_nodes();
  for (const std::size_t index : list_node_indexes(configured)) {
    SimulatedNode& node = *nodes_[index];
    if (node.is_running() && !node.is_synced() &&
        (configured & ~node.get_configuration_file().nodes).any()) {
      node.crash(false);
    }
  }
}

void ClusterOperator::record_disk_loss(std::size_t node_index) {
  recovering_nodes_.set(node_index);
}

bool ClusterOperator::is_any_node_recovering(NodeSet nodes) const {
  return std::ranges::any_of(environment_.model.list_possible_configurations(),
                             [&](const Configuration& configuration) {
                               return (configuration.nodes & recovering_nodes_ & nodes).any();
                             });
}

bool ClusterOperator::is_voting_quorum(NodeSet nodes, NodeSet unconfirmed_nodes) const {
  const auto configurations = environment_.model.list_possible_configurations();
  return !configurations.empty() &&
         std::ranges::all_of(configurations, [&](const Configuration& configuration) {
           return configuration.is_quorum(nodes & ~recovering_nodes_, unconfirmed_nodes);
         });
}

SimulatedNode* ClusterOperator::find_sequencer() const {
  SimulatedNode* sequencer = nullptr;
  Epoch highest_epoch;
  for (const auto& node : nodes_) {
    if (node->is_running()) {
      const ReplicaStatus status = node->get_replica().get_status();
      if (status.is_sequencer && status.promised_epoch > highest_epoch) {
        highest_epoch = status.promised_epoch;
        sequencer = node.get();
      }
    }
  }
  return sequencer;
}

std::optional<Configuration> ClusterOperator::draw_changed_configuration(Configuration current) {
  Random& random = environment_.scheduler.get_random();
  // Sometimes several changes at once, whose quorums the cluster may have to refuse as disjoint.
  for (int count = random.draw_percent(25) ? 3 : 1; count > 0; --count) {
    const auto indexes = list_node_indexes(current.nodes);
    const std::uint64_t choice = random.draw_below(100);
    if (indexes.empty()) {
      return std::nullopt;
    }
    const std::size_t index = random.draw_element(indexes);
    if (choice < 25) {
      const std::size_t added_index =
          random.draw_below(std::min(max_node_count, indexes.size() + 2));
      current.nodes.set(added_index);
    } else if (choice < 45) {
      current.nodes.reset(index);
      current.weights[index] = 0;
    } else if (choice < 80 || current.weights[index] == 0) {
      ++current.weights[index];
    } else {
      --current.weights[index];
    }
  }
  return current.is_quorum(~recovering_nodes_) ? std::optional(current) : std::nullopt;
}

void ClusterOperator::change_configuration() {
  SimulatedNode* sequencer = find_sequencer();
  if (sequencer == nullptr) {
    return;
  }
  const auto changed = draw_changed_configuration(
      Configuration::from_view(sequencer->get_replica().get_status().view));
  if (changed) {
    request_configuration(*changed);
  }
}

void ClusterOperator::request_configuration(const Configuration& changed) {
  SimulatedNode* sequencer = find_sequencer();
  if (sequencer == nullptr) {
    return;
  }
  spdlog::info("simulator: change_configuration node=n{} nodes={} weights={}",
               sequencer->get_index(), fmt::join(list_node_indexes(changed.nodes), ","),
               fmt::join(changed.weights, ","));
  provisioned_nodes_ |= changed.nodes;
  // A removed node is no longer a voter when it is added again.
  recovering_nodes_ |= ~changed.nodes;
  const std::uint64_t request_id = environment_.model.add_configuration_request(
      changed, sequencer->get_replica().get_status().promised_epoch);
  sequencer->get_replica().change_configuration(
      [descriptors = changed.make_descriptors()](auto& nodes) { nodes = descriptors; },
      [this, request_id](const absl::Status& status) {
        spdlog::info("simulator: change_configuration status={}", status.ToString());
        if (!absl::IsDeadlineExceeded(status)) {
          environment_.model.remove_configuration_request(request_id);
        }
      });
}

}  // namespace quorate::simulation

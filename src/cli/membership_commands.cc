#include "cli/membership_commands.h"

#include "group/quorum.h"
#include "server/errors.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

const NodeStatus* find_cluster_node(const NodeStatus& status, const std::string& node_name) {
  for (const NodeStatus& node : status["nodes"]) {
    if (node["name"] == node_name) {
      return &node;
    }
  }
  return nullptr;
}

bool is_registered_replica(const NodeStatus& status, const std::string& node_name) {
  return std::ranges::any_of(status.value("replicas", NodeStatus::array()),
                             [&](const NodeStatus& node) { return node["name"] == node_name; });
}

// A status shows the latest view, which an interrupted command may have left uncommitted.
NodeStatus fetch_committed_status(ClusterClient& client) {
  NodeStatus status;
  const auto is_committed = [&] {
    const NodeStatus earlier_status = client.find_synced_node();
    const bool has_barrier = client.call_node(earlier_status["name"], BarrierRequest{}).ok();
    status = client.fetch_status(earlier_status["name"]);
    return has_barrier && status["epoch"] == earlier_status["epoch"] &&
           status["view_id"] == earlier_status["view_id"];
  };
  if (!wait_until(30s, is_committed)) {
    throw OperationError("the cluster's latest view is not committed; repeat this command");
  }
  return status;
}

void require_cluster_node(const NodeStatus& status, const std::string& node_name) {
  if (find_cluster_node(status, node_name) == nullptr) {
    throw OperationError("--node={:?} is not part of the cluster", node_name);
  }
}

// The other nodes would ignore such a node for ever.
void require_supported_release(const NodeStatus& status, const NodeStatus& cluster_status) {
  const std::string release = status.value("version", "");
  const int cluster_version = cluster_status.value("cluster_version", 1);
  // Release 0.2 reports itself as 0.1.0.
  if (release == "0.1.0" || (release == "0.3.0" && cluster_version > 3) ||
      (release == "0.4.0" && cluster_version > 4) || (release == "0.5.0" && cluster_version > 5)) {
    throw OperationError("the release of node {} does not support cluster_version={}; upgrade it",
                         status.value("name", ""), cluster_version);
  }
}

// A change that leaves the synced nodes without a quorum would stop all writes, and could not be
// undone until more nodes return.
void require_quorum_after_change(const NodeStatus& status, const ChangeNodeRequest& request) {
  std::vector<NodeDescriptor> descriptors;
  for (const NodeStatus& node : status["nodes"]) {
    if (node["name"] != request.node.name) {
      descriptors.push_back({.name = node["name"], .weight = node["weight"]});
    }
  }
  if (!request.is_removal) {
    descriptors.push_back(request.node);
  }
  const auto is_synced = [&](const ViewNode& node) {
    const NodeStatus* current = find_cluster_node(status, node.descriptor.name);
    return current != nullptr && (*current)["state"] == "synced";
  };
  if (!Quorum::from_selection(make_seed_view(ClusterId{1}, descriptors), is_synced).is_complete()) {
    throw OperationError("after this change of node {}, the synced nodes would not be a quorum",
                         request.node.name);
  }
}

void apply_change(ClusterClient& client, const ChangeNodeRequest& request) {
  absl::Status result;
  wait_until(30s, [&] {
    NodeStatus sequencer;
    try {
      sequencer = client.find_synced_node();
    } catch (const OperationError& error) {
      result = absl::UnavailableError(error.what());
      return false;
    }
    require_quorum_after_change(sequencer, request);
    result = client.call_node(sequencer["name"], request).status();
    return !absl::IsUnavailable(result);
  });
  require_ok(result);
}

// Waits until the voter has read its registry as of the change, so that later commands see it.
void apply_replica_change(ClusterClient& client, const ChangeReplicaRequest& request) {
  require_ok(change_replica(client, request).status());
  wait_until(5s, [&] {
    for (const NodeStatus& node :
         client.find_synced_node().value("replicas", NodeStatus::array())) {
      if (node["name"] == request.node.name) {
        return !request.is_removal && node["is_read_only"] == request.is_read_only;
      }
    }
    return request.is_removal;
  });
}

void add_replica(const Configuration& configuration, const NodeDescriptor& descriptor) {
  ClusterClient client(configuration);
  const auto fetch_replica_status = [&](Duration start_timeout) {
    NodeStatus status;
    wait_until(start_timeout, [&] {
      status = client.fetch_status(descriptor.name);
      return !status.contains("error");
    });
    if (status.contains("error")) {
      throw OperationError("{}; start it and repeat this command", status.value("error", ""));
    }
    if (!is_replica_status(status)) {
      throw OperationError(R"(node {} was started without kind = "replica"; restart it)",
                           descriptor.name);
    }
    if (status["tree"]["has_diverged"] == true) {
      throw OperationError("replica {}: {}", descriptor.name, status["tree"].value("refusal", ""));
    }
    return status;
  };
  fetch_replica_status(Duration::zero());
  apply_replica_change(client, make_registration(configuration, descriptor.name));
  fmt::print("Added replica {} to cluster {}; waiting for it to catch up\n", descriptor.name,
             configuration.cluster_name);
  // A running replica restarts if it gets another index than before its removal.
  wait_until(Duration::max(), [&] { return fetch_replica_status(60s)["state"] == "synced"; });
  fmt::print("Replica {} is synced\n", descriptor.name);
}

}  // namespace

ChangeReplicaRequest make_registration(const Configuration& configuration,
                                       const std::string& replica_name) {
  const NodeConfiguration& node = configuration.get_node(replica_name);
  return {.node = node.to_descriptor(), .is_read_only = node.is_read_only};
}

absl::StatusOr<SequenceNumber> change_replica(ClusterClient& client,
                                              const ChangeReplicaRequest& request) {
  absl::StatusOr<SequenceNumber> result;
  wait_until(30s, [&] {
    try {
      result = client.call_node(client.find_synced_node()["name"], request);
    } catch (const OperationError& error) {
      result = absl::UnavailableError(error.what());
    }
    return !absl::IsUnavailable(result.status());
  });
  return result;
}

void add_node(const Configuration& configuration, const std::string& node_name) {
  if (const NodeConfiguration& node = configuration.get_node(node_name); node.is_replica) {
    add_replica(configuration, node.to_descriptor());
    return;
  }
  const NodeDescriptor descriptor = configuration.get_node(node_name).to_descriptor();
  ClusterClient client(configuration);
  const NodeStatus cluster_status = fetch_committed_status(client);
  const NodeStatus* existing = find_cluster_node(cluster_status, node_name);
  if (existing != nullptr && (*existing)["weight"] != 0) {
    throw OperationError("--node={} is already part of the cluster; use `quorate node update`",
                         node_name);
  }
  if (is_registered_replica(cluster_status, node_name)) {
    throw OperationError(
        "--node={} is a replica of the cluster; remove it before adding it as a voter", node_name);
  }
  const NodeStatus new_status = client.fetch_status(node_name);
  if (new_status.contains("error")) {
    throw OperationError("start the new node first: {}", new_status.value("error", ""));
  }
  require_supported_release(new_status, cluster_status);
  NodeDescriptor learner = descriptor;
  learner.weight = 0;
  apply_change(client, {.node = learner});
  fmt::print("Added node {} to cluster {} with weight 0; waiting for it to catch up\n", node_name,
             configuration.cluster_name);
  // A snapshot of a large database may take hours.
  wait_until(Duration::max(), [&] {
    const NodeStatus status = client.fetch_status(node_name);
    if (status.contains("error")) {
      throw OperationError("{}; start it and repeat this command", status.value("error", ""));
    }
    const NodeStatus sequencer = client.find_synced_node();
    const NodeStatus* added = find_cluster_node(sequencer, node_name);
    return added != nullptr && (*added)["state"] == "synced";
  });
  apply_change(client, {.node = descriptor});
  fmt::print("Node {} is synced and has weight {}\n", node_name, descriptor.weight);
}

void update_node(const Configuration& configuration, const std::string& node_name) {
  const NodeDescriptor descriptor = configuration.get_node(node_name).to_descriptor();
  ClusterClient client(configuration);
  const NodeStatus status = fetch_committed_status(client);
  const bool is_replica = is_registered_replica(status, node_name);
  if (!is_replica) {
    require_cluster_node(status, node_name);
  }
  if (is_replica != configuration.get_node(node_name).is_replica) {
    throw OperationError("--node={} has another kind in the cluster; remove it and add it again",
                         node_name);
  }
  if (is_replica) {
    apply_replica_change(client, make_registration(configuration, node_name));
  } else {
    apply_change(client, {.node = descriptor});
  }
  fmt::print("Node {} of cluster {} has site {}, weight {} and peer_address {}\n", node_name,
             configuration.cluster_name, descriptor.site, descriptor.weight,
             descriptor.peer_address);
}

void confirm_node(const Configuration& configuration, const std::string& node_name) {
  const bool was_confirmed =
      require_value(ClusterClient(configuration)
                        .call_node(configuration.get_node(node_name).name, ConfirmNodeRequest{}));
  fmt::print("Node {} of cluster {} {} confirmed\n", node_name, configuration.cluster_name,
             was_confirmed ? "was already" : "is now");
}

void remove_node(const Configuration& configuration, const std::string& node_name) {
  ClusterClient client(configuration);
  if (const NodeStatus status = fetch_committed_status(client);
      is_registered_replica(status, node_name)) {
    apply_replica_change(client, {.node = {.name = node_name}, .is_removal = true});
  } else {
    require_cluster_node(status, node_name);
    apply_change(client, {.node = {.name = node_name}, .is_removal = true});
  }
  fmt::print(
      "Removed node {} from cluster {}. Stop it, and delete its [[nodes]] table from the file.\n",
      node_name, configuration.cluster_name);
}

}  // namespace quorate

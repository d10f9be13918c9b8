#pragma once

// Commands that change how the nodes count in a quorum. All can be repeated after an
// interruption. They throw OperationError.

#include <string>

#include "server/cluster_client.h"

namespace quorate {

// Adds a running node from the file with weight 0, and gives it its weight once it is synced.
void add_node(const Configuration& configuration, const std::string& node_name);
// Applies the file's weight, site and peer_address of a node that the cluster already has.
void update_node(const Configuration& configuration, const std::string& node_name);
// Attests to the running node that its disk was not restored.
void confirm_node(const Configuration& configuration, const std::string& node_name);
// The node need not be running, nor be in the file.
void remove_node(const Configuration& configuration, const std::string& node_name);

[[nodiscard]] ChangeReplicaRequest make_registration(const Configuration& configuration,
                                                     const std::string& replica_name);
// Repeats the request on a synced voter while the cluster is unavailable, for a limited time.
absl::StatusOr<SequenceNumber> change_replica(ClusterClient& client,
                                              const ChangeReplicaRequest& request);

}  // namespace quorate

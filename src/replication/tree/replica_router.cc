#include "replication/tree/replica_router.h"

#include "replication/ordering/replica_leases.h"

namespace quorate {
namespace {

// Two gateways and the sequencer, and one voter with an outdated route.
constexpr std::uint8_t max_hop_count = 4;

bool may_replica_send(const RoutedMessage& message) {
  if (message.destination) {
    return std::holds_alternative<DirectMessage>(message.body);
  }
  return std::holds_alternative<LeaseRequest>(message.body) ||
         std::holds_alternative<SubmissionBatch>(message.body);
}

}  // namespace

std::optional<RoutedMessage> ReplicaRouter::handle_replica_message(NodeId sender, BootId boot,
                                                                   RoutedMessage message) {
  const std::vector<ViewNode>& voters = parts_.group.get_log().get_latest_view().nodes;
  if (parts_.context.find_registered_replica(sender) == nullptr || !may_replica_send(message) ||
      !boot || std::ranges::count(voters, boot, &ViewNode::member_boot) != 0) {
    return std::nullopt;
  }
  routes_[sender] = {sender, parts_.thread.current_time};
  return route_message({message.destination, std::move(message.body), sender, boot});
}

std::optional<RoutedMessage> ReplicaRouter::handle_voter_message(NodeId sender,
                                                                 RoutedMessage message) {
  if (parts_.context.find_registered_replica(message.source) != nullptr) {
    routes_[message.source] = {sender, parts_.thread.current_time};
  }
  return route_message(std::move(message));
}

void ReplicaRouter::send_message(NodeId destination, RoutedMessage::Body body) {
  const GroupIdentity& identity = parts_.group.get_identity();
  std::ignore = route_message({destination, std::move(body), identity.node, identity.boot});
}

std::optional<RoutedMessage> ReplicaRouter::route_message(RoutedMessage message) {
  const NodeId local_node = parts_.group.get_identity().node;
  const NodeId sequencer = parts_.group.get_sequencer();
  NodeId next_hop = message.destination ? message.destination : sequencer;
  if (next_hop == local_node) {
    return message;
  }
  if (++message.hop_count > max_hop_count) {
    return std::nullopt;
  }
  if (parts_.context.find_registered_replica(next_hop) != nullptr) {
    const Route& route = routes_[next_hop];
    const bool is_current = route.next_hop && parts_.thread.current_time - route.time <=
                                                  ReplicaLeases::membership_timeout;
    if (is_current && route.next_hop == next_hop) {
      tree_sender_.send_message(next_hop, std::move(message));
      return std::nullopt;
    }
    next_hop = is_current ? route.next_hop : sequencer;
  }
  if (parts_.group.get_peers().contains(next_hop)) {
    parts_.voter_sender.send_message(next_hop, std::move(message));
  }
  return std::nullopt;
}

}  // namespace quorate

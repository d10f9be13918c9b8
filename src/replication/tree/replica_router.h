#pragma once

#include <map>
#include <optional>

#include "group/group_member.h"
#include "replication/message_sender.h"
#include "replication/tree/tree_context.h"

namespace quorate {

// Carries RoutedMessages on a voter. A replica hands them to one voter, its gateway, which knows
// the sender from its certificate. No other replica relays them, so none can submit in another's
// name. A reply takes the way of the replica's last message, or else goes through the sequencer,
// which hears from all replicas. It holds no message, so a failure only loses some.
class ReplicaRouter {
 public:
  struct Dependencies {
    const ProtocolThread& thread;
    const GroupMember& group;
    const TreeContext& context;
    const MessageSender& voter_sender;
    Network& tree_network;
  };

  explicit ReplicaRouter(const Dependencies& dependencies) : parts_(dependencies) {}

  // Both return the message if it is for this node.
  [[nodiscard]] std::optional<RoutedMessage> handle_replica_message(NodeId sender, BootId boot,
                                                                    RoutedMessage message);
  [[nodiscard]] std::optional<RoutedMessage> handle_voter_message(NodeId sender,
                                                                  RoutedMessage message);
  void send_message(NodeId destination, RoutedMessage::Body body);

 private:
  struct Route {
    // The replica itself, or a voter.
    NodeId next_hop;
    MonotonicTime time;
  };

  [[nodiscard]] std::optional<RoutedMessage> route_message(RoutedMessage message);

  Dependencies parts_;
  MessageSender tree_sender_{parts_.tree_network, parts_.group.get_identity().boot};
  // By replica.
  std::map<NodeId, Route> routes_;
};

}  // namespace quorate

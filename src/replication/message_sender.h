#pragma once

#include <span>

#include "replication/messages.h"
#include "transport/network.h"

namespace quorate {

// Encodes this process's messages, and sends each on its channel.
class MessageSender {
 public:
  MessageSender(Network& network, BootId boot) : network_(network), boot_(boot) {}

  void send_message(std::span<const NodeId> destinations, PeerMessage message) const;
  void send_message(NodeId destination, PeerMessage message) const {
    send_message({&destination, 1}, std::move(message));
  }

 private:
  Network& network_;
  BootId boot_;
};

}  // namespace quorate

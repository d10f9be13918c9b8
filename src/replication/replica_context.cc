#include "replication/replica_context.h"

#include "common/codec.h"
#include "transport/network.h"

namespace quorate {
namespace {

Channel select_channel(const PeerMessage& message) {
  if (const auto* group_message = std::get_if<GroupMessage>(&message)) {
    return std::holds_alternative<LiveBatch>(*group_message) ? Channel::stream : Channel::control;
  }
  if (std::holds_alternative<SubmissionBatch>(message) ||
      std::holds_alternative<SubmissionGap>(message)) {
    return Channel::stream;
  }
  return Channel::transfer;
}

}  // namespace

void ReplicaContext::send(std::span<const NodeId> destinations, PeerMessage message) const {
  if (destinations.empty()) {
    return;
  }
  const Channel channel = select_channel(message);
  const Envelope envelope{.sender_boot = group.get_identity().boot, .message = std::move(message)};
  environment.network.send(destinations, channel, SharedBytes(encode(envelope)));
}

}  // namespace quorate

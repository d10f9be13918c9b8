#include "replication/message_sender.h"

#include "replication/message_codec.h"

namespace quorate {
namespace {

Channel select_channel(const PeerMessage& message) {
  if (const auto* group_message = std::get_if<GroupMessage>(&message)) {
    return std::holds_alternative<LiveBatch>(*group_message) ? Channel::stream : Channel::control;
  }
  if (std::holds_alternative<FetchNotice>(message) ||
      std::holds_alternative<GrantNotice>(message) ||
      std::holds_alternative<PositionRequest>(message) ||
      std::holds_alternative<PositionReply>(message)) {
    return Channel::control;
  }
  if (const auto* direct = std::get_if<DirectMessage>(&message)) {
    // A large one would delay the commits.
    constexpr std::size_t max_stream_payload_size = std::size_t{64} << 10U;
    return direct->payload.size() <= max_stream_payload_size ? Channel::stream : Channel::transfer;
  }
  if (std::holds_alternative<SubmissionBatch>(message) ||
      std::holds_alternative<SubmissionGap>(message) ||
      std::holds_alternative<RelayedBatch>(message)) {
    return Channel::stream;
  }
  return Channel::transfer;
}

}  // namespace

void MessageSender::send_message(std::span<const NodeId> destinations, PeerMessage message) const {
  if (destinations.empty()) {
    return;
  }
  const Channel channel = select_channel(message);
  network_.send(destinations, channel, encode_message(boot_, std::move(message)));
}

}  // namespace quorate

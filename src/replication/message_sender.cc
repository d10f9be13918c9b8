#include "replication/message_sender.h"

#include "replication/message_codec.h"

namespace quorate {
namespace {

template <typename Type, typename... Types>
constexpr bool is_any_of = (std::is_same_v<Type, Types> || ...);

template <typename Message>
Channel select_channel(const Message& message) {
  if constexpr (is_any_of<Message, PeerMessage, RoutedMessage::Body>) {
    return std::visit([](const auto& alternative) { return select_channel(alternative); }, message);
  } else if constexpr (std::is_same_v<Message, RoutedMessage>) {
    return select_channel(message.body);
  } else if constexpr (std::is_same_v<Message, GroupMessage>) {
    return std::holds_alternative<LiveBatch>(message) ? Channel::stream : Channel::control;
  } else if constexpr (is_any_of<Message, FetchNotice, GrantNotice, PositionRequest, PositionReply,
                                 FollowRequest, LeaseRequest, LeaseReply, ConnectedReplicas>) {
    return Channel::control;
  } else if constexpr (std::is_same_v<Message, StreamUpdate>) {
    return message.verdict == FollowVerdict::sending ? Channel::control : Channel::transfer;
  } else if constexpr (std::is_same_v<Message, DirectMessage>) {
    // A large one would delay the commits.
    constexpr std::size_t max_stream_payload_size = std::size_t{64} << 10U;
    return message.payload.size() <= max_stream_payload_size ? Channel::stream : Channel::transfer;
  } else {
    return is_any_of<Message, SubmissionBatch, SubmissionGap, RelayedBatch> ? Channel::stream
                                                                            : Channel::transfer;
  }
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

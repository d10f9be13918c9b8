#include "replication/message_sender.h"

#include <algorithm>

#include "replication/message_codec.h"

namespace quorate {
namespace {

Channel select_channel(const PeerMessage& message) {
  if (const auto* group_message = std::get_if<GroupMessage>(&message)) {
    return std::holds_alternative<LiveBatch>(*group_message) ? Channel::stream : Channel::control;
  }
  if (std::holds_alternative<FetchNotice>(message)) {
    return Channel::control;
  }
  if (std::holds_alternative<SubmissionBatch>(message) ||
      std::holds_alternative<SubmissionGap>(message) ||
      std::holds_alternative<RelayedBatch>(message) ||
      std::holds_alternative<PayloadReceipt>(message)) {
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
  const bool may_contain_payloads =
      channel == Channel::stream && (std::holds_alternative<GroupMessage>(message) ||
                                     std::holds_alternative<SubmissionBatch>(message));
  SharedBytes bytes = encode_message(boot_, std::move(message));
  std::optional<PayloadCache::Deduplication> deduplication =
      may_contain_payloads ? payloads_.deduplicate_message(bytes, destinations) : std::nullopt;
  if (!deduplication) {
    network_.send_message(destinations, channel, std::move(bytes));
    return;
  }
  network_.send_message(deduplication->destinations, channel,
                        encode_message(boot_, std::move(deduplication->message)));
  std::vector<NodeId> other_destinations;
  std::ranges::copy_if(destinations, std::back_inserter(other_destinations), [&](NodeId node) {
    return std::ranges::count(deduplication->destinations, node) == 0;
  });
  if (!other_destinations.empty()) {
    network_.send_message(other_destinations, channel, std::move(bytes));
  }
}

}  // namespace quorate

#include "replication/replica_context.h"

#include <algorithm>

#include "replication/message_codec.h"
#include "transport/network.h"

namespace quorate {
namespace {

// Compressing this much holds up other messages for about 3 ms.
constexpr std::size_t max_compressed_stream_message_size = std::size_t{1} << 20U;

Channel select_channel(const PeerMessage& message) {
  if (std::holds_alternative<GroupMessage>(message) ||
      std::holds_alternative<FetchNotice>(message)) {
    return Channel::control;
  }
  if (std::holds_alternative<SubmissionBatch>(message) ||
      std::holds_alternative<SubmissionGap>(message) ||
      std::holds_alternative<RelayedBatch>(message)) {
    return Channel::stream;
  }
  return Channel::transfer;
}

}  // namespace

bool ReplicaContext::has_latest_message_version(NodeId peer) const {
  return environment.network.get_message_version(peer) >= compressed_message_version;
}

std::string_view ReplicaContext::find_site(NodeId node) const {
  const ViewNode* view_node = group.get_log().get_latest_view().find_node(node);
  return view_node != nullptr ? view_node->descriptor.site : std::string_view();
}

bool ReplicaContext::should_compress(std::span<const NodeId> destinations) const {
  const std::string_view own_site = find_site(group.get_identity().node);
  return !std::ranges::all_of(destinations, [&](NodeId peer) {
    return find_site(peer) == own_site;
  }) && std::ranges::all_of(destinations, [&](NodeId peer) {
    return has_latest_message_version(peer);
  });
}

bool ReplicaContext::should_compress_stream_message(std::span<const NodeId> destinations,
                                                    std::size_t size) const {
  return size >= options.min_compressed_message_size &&
         size <= max_compressed_stream_message_size && should_compress(destinations);
}

void ReplicaContext::send(std::span<const NodeId> destinations, PeerMessage message) const {
  if (destinations.empty()) {
    return;
  }
  const Channel channel = select_channel(message);
  const bool has_submissions = std::holds_alternative<SubmissionBatch>(message);
  SharedBytes bytes = encode_message(group.get_identity().boot, std::move(message));
  if (has_submissions && should_compress_stream_message(destinations, bytes.size())) {
    bytes = compress_message(std::move(bytes));
  }
  environment.network.send(destinations, channel, std::move(bytes));
}

}  // namespace quorate

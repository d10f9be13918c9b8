#include "replication/batch_broadcaster.h"

#include "common/codec.h"
#include "replication/message_codec.h"
#include "transport/network.h"

namespace quorate {

void BatchBroadcaster::send_batch(std::vector<NodeId> nodes, const LiveBatch& batch) {
  nodes_ = std::move(nodes);
  if (nodes_.empty()) {
    return;
  }
  send_along_routes(
      router_.route_batch(context_.find_site(context_.group.get_identity().node),
                          describe_destinations(),
                          Batch::parse_prefix(batch.bytes).value().get_last_position(), batch.bytes,
                          context_.current_time),
      batch);
}

// The sequencer's protocol thread limits the cluster's rate, so the network's thread compresses.
void BatchBroadcaster::send_along_routes(StreamRouter::Routes routes, LiveBatch batch) const {
  const bool is_compressed = context_.should_compress_stream_message(nodes_, batch.bytes.size());
  Network& network = context_.environment.network;
  network.post_send_task([&network, identity = context_.group.get_identity(), is_compressed,
                          routes = std::move(routes), batch = std::move(batch)]() mutable {
    SharedBytes message = encode_message(identity.boot, std::move(batch));
    if (is_compressed) {
      message = compress_message(std::move(message));
    }
    for (auto& [relay, nodes] : routes.nodes_by_relay) {
      network.send(
          {&relay, 1}, Channel::stream,
          encode_message(identity.boot, RelayedBatch{identity.node, std::move(nodes), message}));
    }
    network.send(routes.direct_nodes, Channel::stream, std::move(message));
  });
}

void BatchBroadcaster::handle_relayed_batch(const RelayedBatch& batch) {
  context_.send(batch.destinations, RelayedBatch{batch.sequencer, {}, batch.message});
  const Envelope envelope = decode_message(batch.message);
  const auto* group_message = std::get_if<GroupMessage>(&envelope.message);
  if (group_message == nullptr || !std::holds_alternative<LiveBatch>(*group_message)) {
    throw DecodeError("a relayed message is not a live batch");
  }
  context_.group.handle_message(batch.sequencer, envelope.sender_boot, *group_message);
}

void BatchBroadcaster::handle_tick() {
  router_.record_retransmissions(context_.environment.network.count_retransmitted_packets());
  if (!router_.has_relayed_batches()) {
    return;
  }
  const GroupMember& group = context_.group;
  for (const auto& [node, bytes] :
       router_.check_relays(describe_destinations(),
                            {group.get_promised_epoch(), group.get_stable_sequence_number()},
                            context_.current_time)) {
    send_along_routes({.direct_nodes = {node}}, {bytes});
  }
}

std::vector<StreamRouter::Destination> BatchBroadcaster::describe_destinations() const {
  std::vector<StreamRouter::Destination> destinations;
  destinations.reserve(nodes_.size());
  for (const NodeId node : nodes_) {
    const Peer& peer = context_.group.get_peers().at(node);
    destinations.push_back({.node = node,
                            .site = context_.find_site(node),
                            .is_eligible = peer.get_status().service.is_synced &&
                                           context_.has_latest_message_version(node),
                            .round_trip_time = peer.get_round_trip_time(),
                            .acknowledged_position = peer.get_acknowledgement().position});
  }
  return destinations;
}

}  // namespace quorate

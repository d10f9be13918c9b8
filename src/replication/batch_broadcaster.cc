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
  const NodeId own_node = context_.group.get_identity().node;
  const SharedBytes message = context_.encode_stream_message(nodes_, batch);
  StreamRouter::Routes routes = router_.route_batch(
      context_.find_site(own_node), describe_destinations(),
      Batch::parse_prefix(batch.bytes).value().get_last_position(), message, context_.current_time);
  for (auto& [relay, relayed_nodes] : routes.nodes_by_relay) {
    context_.send(relay, RelayedBatch{own_node, std::move(relayed_nodes), message});
  }
  context_.environment.network.send(routes.direct_nodes, Channel::stream, message);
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
  if (!router_.has_relayed_batches()) {
    return;
  }
  const GroupMember& group = context_.group;
  for (const auto& [node, message] :
       router_.check_relays(describe_destinations(),
                            {group.get_promised_epoch(), group.get_stable_sequence_number()},
                            context_.current_time)) {
    context_.environment.network.send({&node, 1}, Channel::stream, message);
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

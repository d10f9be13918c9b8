// What a voter does with the messages of replicas.

#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "replication/message_codec.h"
#include "replication/replica_implementation.h"

namespace quorate {
namespace {

constexpr Duration announcement_interval = std::chrono::milliseconds(250);

}  // namespace

// Nothing that a replica sends reaches the group, so it can neither vote nor acknowledge.
void Voter::handle_child_message(NodeId sender, const SharedBytes& bytes) {
  try {
    Envelope envelope = decode_message(bytes);
    if (auto* message = std::get_if<RoutedMessage>(&envelope.message)) {
      handle_routed_message(router_.value().handle_replica_message(sender, envelope.sender_boot,
                                                                   std::move(*message)));
    } else {
      stream_server_.value().handle_message(sender, envelope);
    }
  } catch (const DecodeError& error) {
    spdlog::error("dropping a malformed message: sender={} error={:?}",
                  tree_context_.get_node_name(sender), std::string_view(error.what()));
  }
}

void Voter::handle_routed_message(std::optional<RoutedMessage> message) {
  if (!message) {
    return;
  }
  auto& [destination, body, source, boot, hop_count] = *message;
  if (const auto* connected = std::get_if<ConnectedReplicas>(&body)) {
    tree_context_.record_connected_replicas(*connected);
  }
  const RegisteredReplica* replica = tree_context_.find_registered_replica(source);
  if (replica == nullptr) {
    return;
  }
  if (const auto* direct = std::get_if<DirectMessage>(&body);
      direct != nullptr && hooks_.handle_direct_message) {
    hooks_.handle_direct_message(source, direct->payload);
  }
  update_sequencer();
  if (!sequencer_) {
    return;
  }
  if (const auto* request = std::get_if<LeaseRequest>(&body)) {
    LeaseReply reply = sequencer_->renew_lease(*replica, boot, *request);
    reply.load = cluster_load_;
    router_.value().send_message(source, std::move(reply));
  } else if (auto* batch = std::get_if<SubmissionBatch>(&body)) {
    if (const auto gap = sequencer_->accept_replica_batch(*replica, boot, std::move(*batch))) {
      router_.value().send_message(source, *gap);
    }
  }
}

// A replica exists only from cluster version 6 on, so every peer can decode this.
void Voter::announce_connected_replicas() {
  if (const auto& registry = tree_context_.get_registry();
      !sequencer_ || !registry || registry->empty()) {
    return;
  }
  const ReplicaLeases& leases = sequencer_->get_leases();
  if (std::exchange(announced_lease_version_, leases.get_version()) == leases.get_version() &&
      thread_.current_time < next_announcement_time_) {
    return;
  }
  next_announcement_time_ = thread_.current_time + announcement_interval;
  const ConnectedReplicas connected = leases.list_connected_replicas();
  tree_context_.record_connected_replicas(connected);
  for (const auto& [node, peer] : group_.get_peers()) {
    router_.value().send_message(node, connected);
  }
}

}  // namespace quorate

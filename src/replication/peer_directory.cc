#include "replication/peer_directory.h"

#include <algorithm>
#include <utility>
#include <vector>

#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "transport/packet.h"

namespace quorate {

void PeerDirectory::update_peers(const View& applied_view, bool is_current) {
  const View& view = parts_.group.get_log().get_latest_view();
  parts_.network.set_cluster_version(
      std::max(applied_view.cluster_version, min_member_cluster_version));
  const bool is_first_call = peer_addresses_.empty();
  const auto enforced_configuration =
      is_current ? std::optional(applied_view.configuration_sequence_number) : std::nullopt;
  const bool has_discovered_peers = discover_peers();
  if (!is_first_call && !has_discovered_peers &&
      enforced_configuration == enforced_configuration_ &&
      view.configuration_sequence_number == addressed_view_.configuration_sequence_number &&
      view.nodes.size() == addressed_view_.nodes.size()) {
    return;
  }
  const auto set_address = [&](const NodeDescriptor& descriptor) {
    add_peer(
        {make_node_id(descriptor.name), descriptor.name, descriptor.site, descriptor.peer_address});
  };
  // A node that replays old views must not go back to the addresses in them.
  for (const ViewNode& node : view.nodes) {
    const ViewNode* previous_node = addressed_view_.find_node(node.id);
    if (!peer_addresses_.contains(node.id) ||
        (previous_node != nullptr && previous_node->descriptor != node.descriptor) ||
        (previous_node == nullptr && is_current)) {
      set_address(node.descriptor);
    }
  }
  for (const ViewNode& node : view.previous_nodes) {
    if (!peer_addresses_.contains(node.id)) {
      set_address(node.descriptor);
    }
  }
  if (is_first_call) {
    std::ranges::for_each(parts_.options.nodes, set_address);
  }
  addressed_view_ = view;
  enforced_configuration_ = enforced_configuration;
  forget_removed_peers(applied_view);
  std::vector<PeerAddress> addresses;
  addresses.reserve(peer_addresses_.size());
  for (const auto& [id, address] : peer_addresses_) {
    // Only a synced node refuses removed nodes: an outdated view may lack one that a quorum needs.
    if (!is_current || view.has_replica(id) || applied_view.has_replica(id)) {
      addresses.push_back(address);
    }
  }
  parts_.network.set_peers(std::move(addresses));
}

void PeerDirectory::exchange_committed_views() {
  const View& view = parts_.group.get_log().get_stable_view();
  if (!view.epoch_history.empty() &&
      std::exchange(shown_view_sequence_number_, view.sequence_number) != view.sequence_number) {
    parts_.network.set_handshake_payload(
        encode(CommittedView{view.cluster_id, view.sequence_number, view.epoch_history.back()}));
  }
  for (const auto& [sender, payload] : parts_.network.take_handshake_payloads()) {
    try {
      // A node whose directory is empty withdraws what it has shown.
      parts_.group.handle_committed_view(
          sender, payload.empty() ? CommittedView{} : decode<CommittedView>(payload));
    } catch (const DecodeError& error) {
      spdlog::error("ignoring a malformed handshake payload: sender={} error=\"{}\"",
                    parts_.group.get_node_name(sender), error.what());
    }
  }
}

bool PeerDirectory::discover_peers() {
  const GroupMember& group = parts_.group;
  // An empty node has missed no change: its file is the operator's latest word.
  const bool is_enabled =
      !group.is_primary() && !group.get_log().get_latest_view().nodes.empty() &&
      parts_.thread.current_time - start_time_ > parts_.options.group.quorum_loss_timeout;
  parts_.network.set_discovery_enabled(is_enabled);
  if (!is_enabled) {
    return false;
  }
  const std::size_t previous_count = peer_addresses_.size();
  for (const PeerAddress& address : parts_.network.take_discovered_peers()) {
    if (!peer_addresses_.contains(address.id)) {
      spdlog::info("admitting a node that may have been added meanwhile: peer={:?} address={:?}",
                   address.name, address.address);
      add_peer(address);
    }
  }
  return peer_addresses_.size() > previous_count;
}

void PeerDirectory::add_peer(const PeerAddress& address) {
  if (peer_addresses_.insert_or_assign(address.id, address).second) {
    peer_order_.push_back(address.id);
  }
  parts_.group.add_peer(address.name);
}

void PeerDirectory::forget_removed_peers(const View& applied_view) {
  for (const auto& [id, address] : peer_addresses_) {
    const bool is_configured =
        addressed_view_.has_replica(id) || applied_view.has_replica(id) ||
        std::ranges::count(parts_.options.nodes, address.name, &NodeDescriptor::name) > 0;
    if (is_configured) {
      std::erase(peer_order_, id);
      peer_order_.push_back(id);
    }
  }
  for (; peer_order_.size() > max_peer_count; peer_order_.erase(peer_order_.begin())) {
    peer_addresses_.erase(peer_order_.front());
  }
}

}  // namespace quorate

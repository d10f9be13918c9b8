// GroupMember as a TransferContext.

#include "group/group_member.h"
#include "group/quorum.h"

namespace quorate {

std::optional<TransferPeer> GroupMember::find_transfer_peer(NodeId node) const {
  const auto peer = get_peers().find(node);
  if (peer == get_peers().end()) {
    return std::nullopt;
  }
  const ServiceStatus& service = peer->second.get_status().service;
  return TransferPeer{peer->second.get_boot(), peer->second.is_reachable(), service.is_synced,
                      service.applied_sequence_number};
}

RecipientKind GroupMember::classify_recipient(NodeId node) const {
  const View& view = get_log().get_latest_view();
  return view.nodes.empty() || view.has_replica(node) ? RecipientKind::view_node
                                                      : RecipientKind::removed;
}

bool GroupMember::is_in_local_site(NodeId node) const {
  const View& view = get_log().get_latest_view();
  const ViewNode* local_node = view.find_node(get_identity().node);
  const ViewNode* other_node = view.find_node(node);
  return local_node != nullptr && other_node != nullptr &&
         local_node->descriptor.site == other_node->descriptor.site;
}

bool GroupMember::is_needed_for_quorum(NodeId node) const {
  const View& view = get_log().get_latest_view();
  const auto is_other_synced_node = [&](const ViewNode& other) {
    if (other.id == get_identity().node) {
      return other.id != node && get_service_status().is_synced && !is_disk_stalled();
    }
    const auto peer = get_peers().find(other.id);
    return other.id != node && peer != get_peers().end() && peer->second.is_reachable() &&
           peer->second.get_status().service.is_synced &&
           !peer->second.get_status().is_disk_stalled;
  };
  return view.nodes.empty() ? !has_quorum()
                            : !Quorum::from_selection(view, is_other_synced_node).is_complete();
}

}  // namespace quorate

#include "transport/route_table.h"

#include <algorithm>

namespace quorate {
namespace {

// A link that was down for some time must stay up as long, up to this limit, before it is used.
constexpr Duration max_hold_down_time = std::chrono::milliseconds(500);

}  // namespace

void RouteTable::set_peers(const std::vector<PeerAddress>& peers) {
  std::map<NodeId, Link> links;
  for (const PeerAddress& peer : peers) {
    Link& link = links[peer.id] = std::move(links_[peer.id]);
    link.site = peer.site;
  }
  links_ = std::move(links);
}

void RouteTable::record_direct_packet(NodeId peer, MonotonicTime now) {
  links_.at(peer).receiving_expiry_time = now + link_timeout;
}

void RouteTable::record_link_state(NodeId peer, LinkState link_state, MonotonicTime now) {
  Link& link = links_.at(peer);
  link.advertisement = std::move(link_state);
  link.advertisement_expiry_time = now + link_timeout;
}

void RouteTable::record_stalled_route(NodeId peer, MonotonicTime now) {
  Link& link = links_.at(peer);
  link.direct_stall_end_time = now + stalled_route_hold_down_time;
  if (link.next_hop != peer) {
    link.relay_stall_end_time = link.direct_stall_end_time;
  }
}

bool RouteTable::update_routes(MonotonicTime now) {
  bool has_changed = false;
  const auto update_value = [&](auto& variable, auto value) {
    has_changed = std::exchange(variable, value) != value || has_changed;
  };
  for (auto& [peer, link] : links_) {
    update_value(link.is_receiving, now < link.receiving_expiry_time);
    update_value(link.is_neighbor,
                 now < link.advertisement_expiry_time && link.advertisement.is_receiving_directly);
  }
  for (auto& [peer, link] : links_) {
    if (!link.next_hop) {
      link.reachable_time = now;
    }
    if (!link.next_hop || link.next_hop == peer) {
      link.relay_start_time = now;
    }
    if (!link.is_neighbor) {
      link.neighbor_start_time = now;
      link.hold_down_end_time = now + std::min(now - link.relay_start_time, max_hold_down_time);
    }
    update_value(link.next_hop, choose_next_hop(peer, link, now));
  }
  return has_changed;
}

LinkState RouteTable::get_link_state(NodeId peer) const {
  LinkState link_state{.is_receiving_directly = links_.at(peer).is_receiving};
  for (const auto& [node, link] : links_) {
    if (link.is_neighbor) {
      link_state.neighbors.push_back(node);
    }
  }
  return link_state;
}

bool RouteTable::has_advertised_neighbor(NodeId peer, NodeId node, MonotonicTime now) const {
  const Link& link = links_.at(peer);
  return now < link.advertisement_expiry_time &&
         std::ranges::count(link.advertisement.neighbors, node) > 0;
}

bool RouteTable::can_relay(NodeId relay, NodeId peer, MonotonicTime now) const {
  return relay != peer && has_peer(relay) && is_neighbor(relay) &&
         has_advertised_neighbor(relay, peer, now);
}

NodeId RouteTable::choose_next_hop(NodeId peer, const Link& link, MonotonicTime now) const {
  if (now < link.relay_stall_end_time) {
    return {};
  }
  const bool is_direct_usable = link.is_neighbor && now >= link.direct_stall_end_time;
  if (is_direct_usable && now >= link.hold_down_end_time) {
    return peer;
  }
  if (can_relay(link.next_hop, peer, now)) {
    return link.next_hop;
  }
  if (is_direct_usable) {
    return peer;
  }
  // A node in either end's site probably shares the failed link and has not noticed yet.
  NodeId relay;
  for (const auto& [candidate, candidate_link] : links_) {
    // When this node's own links come back, near peers confirm them before distant ones do.
    if (now >= candidate_link.neighbor_start_time + link_timeout &&
        can_relay(candidate, peer, now)) {
      relay = candidate;
      if (candidate_link.site != local_site_ && candidate_link.site != link.site) {
        break;
      }
    }
  }
  return relay;
}

}  // namespace quorate

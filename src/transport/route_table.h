#pragma once

#include <map>
#include <string>
#include <vector>

#include "transport/packet.h"

namespace quorate {

// Chooses the next hop to each peer from the link states that peers advertise. Each direction of a
// link is judged separately, and a route has at most one relay. Every `peer` must be in
// set_peers().
class RouteTable {
 public:
  // A link or a report that is silent for this long is stale. It covers three idle reports.
  static constexpr Duration link_timeout = std::chrono::milliseconds(65);
  // Longer than a node takes to notice that it has lost its quorum.
  static constexpr Duration stalled_route_hold_down_time = std::chrono::seconds(3);

  explicit RouteTable(std::string local_site) : local_site_(std::move(local_site)) {}

  void set_peers(const std::vector<PeerAddress>& peers);
  void record_direct_packet(NodeId peer, MonotonicTime now);
  void record_link_state(NodeId peer, LinkState link_state, MonotonicTime now);
  // The current route to `peer` carries reports but no blocks. A direct route is then replaced by a
  // relay, and a relay by none, for stalled_route_hold_down_time.
  void record_stalled_route(NodeId peer, MonotonicTime now);
  // Returns whether any peer's link state or next hop changed.
  bool update_routes(MonotonicTime now);

  [[nodiscard]] bool has_peer(NodeId node) const { return links_.contains(node); }
  [[nodiscard]] const std::string& get_local_site() const { return local_site_; }
  [[nodiscard]] const std::string& get_site(NodeId peer) const { return links_.at(peer).site; }
  // Since when the peer has had a next hop without interruption.
  [[nodiscard]] MonotonicTime get_reachable_time(NodeId peer) const {
    return links_.at(peer).reachable_time;
  }
  // Whether `peer` currently reports that it can send directly to `node`.
  [[nodiscard]] bool has_advertised_neighbor(NodeId peer, NodeId node, MonotonicTime now) const;
  // The peer itself, a relay, or none if the peer is unreachable.
  [[nodiscard]] NodeId get_next_hop(NodeId peer) const { return links_.at(peer).next_hop; }
  // Whether the peer confirms that packets sent directly to it arrive.
  [[nodiscard]] bool is_neighbor(NodeId peer) const { return links_.at(peer).is_neighbor; }
  // True if a stall is why `peer` has no next hop.
  [[nodiscard]] bool has_only_stalled_routes(NodeId peer, MonotonicTime now) const {
    const Link& link = links_.at(peer);
    return !link.next_hop && now < link.direct_stall_end_time;
  }
  [[nodiscard]] LinkState get_link_state(NodeId peer) const;

 private:
  struct Link {
    std::string site;
    MonotonicTime receiving_expiry_time;
    MonotonicTime advertisement_expiry_time;
    LinkState advertisement;
    bool is_receiving = false;
    bool is_neighbor = false;
    MonotonicTime neighbor_start_time;
    NodeId next_hop;
    MonotonicTime reachable_time;
    MonotonicTime relay_start_time;
    // While relayed: when the route may become direct again, if the link stays up.
    MonotonicTime hold_down_end_time;
    MonotonicTime direct_stall_end_time;
    MonotonicTime relay_stall_end_time;
  };

  [[nodiscard]] bool can_relay(NodeId relay, NodeId peer, MonotonicTime now) const;
  [[nodiscard]] NodeId choose_next_hop(NodeId peer, const Link& link, MonotonicTime now) const;

  std::string local_site_;
  std::map<NodeId, Link> links_;
};

}  // namespace quorate

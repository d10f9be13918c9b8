#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "transport/packet.h"

namespace quorate {

// Chooses the route with the lowest delay to each peer, from the link states and delays that peers
// advertise. Each direction of a link is judged separately, and a route has at most one relay.
// Every `peer` must be in set_peers().
class RouteTable {
 public:
  // A link or a report that is silent for this long is stale. It covers three idle reports.
  static constexpr Duration link_timeout = std::chrono::milliseconds(65);
  // Longer than a node takes to notice that it has lost its quorum.
  static constexpr Duration stalled_route_hold_down_time = std::chrono::seconds(3);
  // A working route is replaced by one that has been faster by min_relay_gain for this long.
  static constexpr Duration comparison_duration = std::chrono::seconds(1);
  // A relay loads a third node and two links. Below half of this gain, the route is direct again.
  static constexpr Duration min_relay_gain = std::chrono::milliseconds(10);
  // A slow route may be fast without its load, so it is first tried again after this long.
  static constexpr Duration congested_route_retry_interval = std::chrono::seconds(30);

  explicit RouteTable(const PeerAddress& local_node)
      : local_node_(local_node.id), local_site_(local_node.site) {}

  void set_peers(const std::vector<PeerAddress>& peers);
  void record_direct_packet(NodeId peer, MonotonicTime now);
  // A direct packet's arrival time minus its send time on the peer's clock.
  void record_transit(NodeId peer, Duration delay) { links_.at(peer).transit.record_sample(delay); }
  void record_link_state(NodeId peer, LinkState link_state, MonotonicTime now);
  void record_announcement(NodeId peer, DelayAnnouncement announcement);
  // Of the current route.
  void set_queue_delay(NodeId peer, Duration delay, bool has_bulk_traffic) {
    links_.at(peer).queue_delay = delay;
    links_.at(peer).has_bulk_traffic = has_bulk_traffic;
  }
  // Call it once per delay_interval, before update_routes().
  void compare_routes(MonotonicTime now);
  // The current route to `peer` carries reports but no blocks. A direct route is then replaced by a
  // relay, and a relay by none, for stalled_route_hold_down_time. Later it counts as congested.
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
  [[nodiscard]] std::vector<InboundDelay> list_inbound_delays(Duration host_delay) const;
  [[nodiscard]] const std::optional<HostTail>& get_host_tail(NodeId peer) const {
    return links_.at(peer).announcement.host_tail;
  }
  // How much later a message reaches `peer` if `forwarder` passes it on. Zero if that is unknown.
  [[nodiscard]] Duration estimate_forwarding_delay(NodeId forwarder, NodeId peer) const;
  // What the pauses of `intermediary` add to the tail of the messages that it passes to `peer`.
  [[nodiscard]] Duration estimate_pause_delay(NodeId intermediary, NodeId peer) const;

 private:
  // The estimate of a route at the time when it was abandoned.
  struct RetainedDelay {
    Duration delay{0};
    RetryBackoff backoff{congested_route_retry_interval};
  };
  struct Link {
    std::string site;
    MonotonicTime receiving_expiry_time;
    MonotonicTime advertisement_expiry_time;
    LinkState advertisement;
    bool is_receiving = false;
    bool is_neighbor = false;
    MonotonicTime neighbor_start_time;
    NodeId next_hop;
    MonotonicTime route_start_time;
    // Consecutive uses of the direct link that ended within comparison_duration.
    int brief_use_count = 0;
    MonotonicTime reachable_time;
    MonotonicTime relay_start_time;
    // While relayed: when the route may become direct again, if the link stays up.
    MonotonicTime hold_down_end_time;
    MonotonicTime direct_stall_end_time;
    MonotonicTime relay_stall_end_time;
    DelayFilter transit;
    DelayAnnouncement announcement;
    // False while it may describe the direct link before its last outage.
    bool has_announced_as_neighbor = false;
    Duration queue_delay{0};
    bool has_bulk_traffic = false;
    // By get_path_site().
    std::map<std::string, RetainedDelay> retained_delays;
    // For how long the route through each next hop has been faster than the current one.
    std::map<NodeId, GainCounter> gain_counters;
    // Set by compare_routes() for the next update_routes().
    NodeId faster_next_hop;
  };

  [[nodiscard]] bool can_relay(NodeId relay, NodeId peer, MonotonicTime now) const;
  // Routes with the same result cross the same links between sites, so they share their capacity.
  [[nodiscard]] const std::string& get_path_site(NodeId peer, NodeId next_hop) const;
  [[nodiscard]] const InboundDelay* find_link_delay(NodeId source, NodeId destination) const;
  // These two include the offset of the peer's clock. Empty if a link has not been measured.
  [[nodiscard]] std::optional<Duration> estimate_transit(NodeId peer, NodeId next_hop) const;
  [[nodiscard]] std::optional<Duration> estimate_delay(NodeId peer, NodeId next_hop,
                                                       MonotonicTime now) const;
  // By how much the direct link to `peer` was slower when it was abandoned than it is now.
  [[nodiscard]] Duration estimate_retained_queue(NodeId peer, MonotonicTime now) const;
  // Whether `next_hop` should replace the current one. Empty if either route is unmeasured.
  [[nodiscard]] std::optional<bool> is_preferable(NodeId peer, NodeId next_hop,
                                                  MonotonicTime now) const;
  void record_route_change(NodeId peer, NodeId next_hop, MonotonicTime now);
  void retain_current_delay(NodeId peer, Duration extra_delay, MonotonicTime now);
  void find_faster_next_hop(NodeId peer, Link& link, MonotonicTime now);
  [[nodiscard]] NodeId choose_next_hop(NodeId peer, const Link& link, MonotonicTime now) const;

  NodeId local_node_;
  std::string local_site_;
  std::map<NodeId, Link> links_;
};

}  // namespace quorate

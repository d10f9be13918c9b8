#include "transport/route_table.h"

#include <algorithm>
#include <tuple>

#include "transport/delay_meters.h"

namespace quorate {
namespace {

// A link that was down for some time must stay up as long, up to this limit, before it is used.
constexpr Duration max_hold_down_time = std::chrono::milliseconds(500);
// Congestion control lets bulk traffic fill a link's buffer this far, on any route.
constexpr Duration max_bulk_buffer_delay = std::chrono::milliseconds(50);
// A link that fails this often as soon as it is used is too small even to show a queue.
constexpr int max_brief_use_count = 2;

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
  Link& link = links_.at(peer);
  // A link that returns may take another path.
  if (now > link.receiving_expiry_time) {
    link.transit = {};
  }
  link.receiving_expiry_time = now + link_timeout;
}

void RouteTable::record_link_state(NodeId peer, LinkState link_state, MonotonicTime now) {
  Link& link = links_.at(peer);
  link.advertisement = std::move(link_state);
  link.advertisement_expiry_time = now + link_timeout;
}

void RouteTable::record_announcement(NodeId peer, DelayAnnouncement announcement) {
  Link& link = links_.at(peer);
  link.announcement = std::move(announcement);
  link.has_announced_as_neighbor = link.is_neighbor;
}

void RouteTable::record_stalled_route(NodeId peer, MonotonicTime now) {
  Link& link = links_.at(peer);
  retain_current_delay(peer, QueueDelayMeter::max_delay - link.queue_delay, now);
  link.direct_stall_end_time = now + stalled_route_hold_down_time;
  if (link.next_hop != peer) {
    link.relay_stall_end_time = link.direct_stall_end_time;
  }
}

void RouteTable::compare_routes(MonotonicTime now) {
  for (auto& [peer, link] : links_) {
    link.transit.finish_interval();
    find_faster_next_hop(peer, link, now);
  }
}

void RouteTable::find_faster_next_hop(NodeId peer, Link& link, MonotonicTime now) {
  std::erase_if(link.gain_counters, [&](const auto& entry) { return !has_peer(entry.first); });
  for (const auto& [candidate, candidate_link] : links_) {
    const bool is_faster =
        candidate != link.next_hop && is_preferable(peer, candidate, now).value_or(false);
    GainCounter& counter = link.gain_counters[candidate];
    counter.update(is_faster, comparison_duration, now);
    if (counter.is_lasting() &&
        (candidate == peer ? link.is_neighbor : can_relay(candidate, peer, now)) &&
        (!link.faster_next_hop ||
         estimate_delay(peer, candidate, now) < estimate_delay(peer, link.faster_next_hop, now))) {
      link.faster_next_hop = candidate;
    }
  }
}

void RouteTable::retain_current_delay(NodeId peer, Duration extra_delay, MonotonicTime now) {
  Link& link = links_.at(peer);
  if (const std::optional<Duration> delay = estimate_delay(peer, link.next_hop, now)) {
    RetainedDelay& retained = link.retained_delays[get_path_site(peer, link.next_hop)];
    retained.delay = *delay + extra_delay;
    retained.backoff.start_period(now);
  }
}

void RouteTable::record_route_change(NodeId peer, NodeId next_hop, MonotonicTime now) {
  Link& link = links_.at(peer);
  const bool was_direct = link.next_hop == peer;
  const bool was_brief = now - std::exchange(link.route_start_time, now) < comparison_duration;
  // Without any route, the cause is the peer or this node, and not the link.
  if (!next_hop || was_direct) {
    link.brief_use_count = next_hop && was_brief ? link.brief_use_count + 1 : 0;
  }
  if (was_direct && link.brief_use_count >= max_brief_use_count) {
    retain_current_delay(peer, QueueDelayMeter::max_delay - link.queue_delay, now);
  } else if (link.faster_next_hop || (was_direct && link.queue_delay > Duration::zero())) {
    // A queue on a relay that is left for a returning link is the backlog of that link's outage.
    retain_current_delay(peer, Duration::zero(), now);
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
      link.has_announced_as_neighbor = false;
      link.hold_down_end_time = now + std::min(now - link.relay_start_time, max_hold_down_time);
    }
    const NodeId next_hop = choose_next_hop(peer, link, now);
    if (next_hop != link.next_hop) {
      record_route_change(peer, next_hop, now);
    }
    link.faster_next_hop = {};
    update_value(link.next_hop, next_hop);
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

std::vector<InboundDelay> RouteTable::list_inbound_delays(Duration host_delay) const {
  std::vector<InboundDelay> delays;
  for (const auto& [peer, link] : links_) {
    if (const std::optional<Duration> transit = link.transit.get_delay()) {
      delays.push_back({peer, *transit + host_delay, link.queue_delay > Duration::zero()});
    }
  }
  return delays;
}

const std::string& RouteTable::get_path_site(NodeId peer, NodeId next_hop) const {
  return get_site(has_peer(next_hop) && get_site(next_hop) != local_site_ ? next_hop : peer);
}

const InboundDelay* RouteTable::find_link_delay(NodeId source, NodeId destination) const {
  const auto link = links_.find(destination);
  if (link == links_.end()) {
    return nullptr;
  }
  const std::vector<InboundDelay>& delays = link->second.announcement.inbound_delays;
  const auto inbound = std::ranges::find(delays, source, &InboundDelay::source);
  return inbound != delays.end() ? &*inbound : nullptr;
}

// A peer that pauses about as long itself gains little from another intermediary.
Duration RouteTable::estimate_pause_delay(NodeId intermediary, NodeId peer) const {
  const auto get_tail = [&](NodeId node) {
    return get_host_tail(node).value_or(HostTail()).recurring;
  };
  return get_tail(intermediary) > 2 * get_tail(peer) ? get_tail(intermediary) : Duration::zero();
}

std::optional<Duration> RouteTable::estimate_transit(NodeId peer, NodeId next_hop) const {
  const InboundDelay* first = find_link_delay(local_node_, next_hop);
  const InboundDelay* last = next_hop == peer ? first : find_link_delay(next_hop, peer);
  if (first == nullptr || last == nullptr) {
    return std::nullopt;
  }
  return last == first ? first->delay
                       : first->delay + estimate_pause_delay(next_hop, peer) + last->delay;
}

Duration RouteTable::estimate_retained_queue(NodeId peer, MonotonicTime now) const {
  const Link& link = links_.at(peer);
  const auto retained = link.retained_delays.find(link.site);
  const std::optional<Duration> transit = estimate_transit(peer, peer);
  return transit && retained != link.retained_delays.end() &&
                 retained->second.backoff.is_active(now)
             ? std::min(retained->second.delay - *transit, QueueDelayMeter::max_delay)
             : Duration::zero();
}

std::optional<Duration> RouteTable::estimate_delay(NodeId peer, NodeId next_hop,
                                                   MonotonicTime now) const {
  const std::optional<Duration> transit = estimate_transit(peer, next_hop);
  if (!transit) {
    return std::nullopt;
  }
  const Link& link = links_.at(peer);
  const std::string& path_site = get_path_site(peer, next_hop);
  if (path_site == get_path_site(peer, link.next_hop)) {
    return *transit + link.queue_delay;
  }
  // The messages would join those that wait for the same link, whatever their destination.
  Duration queue_delay{0};
  for (const auto& [other_peer, other_link] : links_) {
    if (other_link.next_hop && get_path_site(other_peer, other_link.next_hop) == path_site) {
      queue_delay = std::max(queue_delay, other_link.queue_delay);
    }
    if (other_link.site == path_site && link.site == path_site && path_site != local_site_) {
      queue_delay = std::max(queue_delay, estimate_retained_queue(other_peer, now));
    }
  }
  const auto retained = link.retained_delays.find(path_site);
  return retained != link.retained_delays.end() && retained->second.backoff.is_active(now)
             ? std::max(*transit + queue_delay, retained->second.delay)
             : *transit + queue_delay;
}

std::optional<bool> RouteTable::is_preferable(NodeId peer, NodeId next_hop,
                                              MonotonicTime now) const {
  const std::optional<Duration> current = estimate_delay(peer, get_next_hop(peer), now);
  const std::optional<Duration> proposed = estimate_delay(peer, next_hop, now);
  if (!current || !proposed) {
    return std::nullopt;
  }
  const Duration own_delay =
      links_.at(peer).has_bulk_traffic ? max_bulk_buffer_delay : Duration::zero();
  return *current - own_delay - *proposed >
         (next_hop == peer ? -min_relay_gain / 2 : min_relay_gain);
}

Duration RouteTable::estimate_forwarding_delay(NodeId forwarder, NodeId peer) const {
  if (const InboundDelay* reverse = find_link_delay(peer, forwarder);
      reverse != nullptr && reverse->has_outbound_queue) {
    return QueueDelayMeter::max_delay;
  }
  const std::optional<Duration> first = estimate_transit(forwarder, get_next_hop(forwarder));
  const InboundDelay* second = find_link_delay(forwarder, peer);
  const std::optional<Duration> unforwarded = estimate_transit(peer, get_next_hop(peer));
  return first && second != nullptr && unforwarded ? *first + second->delay - *unforwarded
                                                   : Duration::zero();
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
  if (link.faster_next_hop && (link.faster_next_hop != peer || is_direct_usable)) {
    return link.faster_next_hop;
  }
  if (can_relay(link.next_hop, peer, now)) {
    // A link that has just returned need not prove its gain for comparison_duration.
    const bool has_returned =
        is_direct_usable && link.has_announced_as_neighbor && now >= link.hold_down_end_time;
    const std::optional<bool> is_faster = has_returned ? is_preferable(peer, peer, now) : false;
    const bool is_recent = now < link.hold_down_end_time + comparison_duration;
    return !is_faster.has_value() || (*is_faster && is_recent) ? peer : link.next_hop;
  }
  if (is_direct_usable) {
    return peer;
  }
  std::optional<std::tuple<bool, Duration, NodeId>> best_rank;
  for (const auto& [candidate, candidate_link] : links_) {
    // When this node's own links come back, near peers confirm them before distant ones do.
    if (now >= candidate_link.neighbor_start_time + link_timeout &&
        can_relay(candidate, peer, now)) {
      // A node in either end's site probably shares the failed link and has not noticed yet.
      const std::tuple rank(get_path_site(peer, candidate) == link.site,
                            estimate_delay(peer, candidate, now).value_or(Duration::max()),
                            candidate);
      best_rank = std::min(best_rank.value_or(rank), rank);
    }
  }
  return best_rank ? std::get<NodeId>(*best_rank) : NodeId{};
}

}  // namespace quorate

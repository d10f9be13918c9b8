#include "transport/datagram_protocol.h"

#include <algorithm>

namespace quorate {
namespace {

// Links between sites carry parity before any loss has been measured on them.
constexpr double min_inter_site_loss_probability = 0.001;
constexpr std::size_t max_full_queue_count = 4;

}  // namespace

DatagramProtocol::DatagramProtocol(PeerAddress local_node, BootId local_boot_id,
                                   ProtocolOutput& output, std::size_t queue_byte_limit)
    : local_node_(std::move(local_node)),
      last_session_id_{local_boot_id.value},
      output_(output),
      queue_byte_limit_(queue_byte_limit),
      routes_(local_node_) {}

void DatagramProtocol::set_peers(const std::vector<PeerAddress>& peers, MonotonicTime now) {
  routes_.set_peers(peers);
  std::erase_if(sessions_, [&](const auto& entry) {
    return std::ranges::find(peers, entry.first, &PeerAddress::id) == peers.end();
  });
  for (const PeerAddress& peer : peers) {
    last_session_id_ = last_session_id_ + 1;
    PeerSession& session =
        sessions_.try_emplace(peer.id, local_node_.id, last_session_id_, peer.id, now, output_)
            .first->second;
    session.set_queue_byte_limit(queue_byte_limit_ * max_full_queue_count /
                                 std::max(peers.size(), max_full_queue_count));
    session.set_min_loss_probability(
        peer.site == local_node_.site ? 0 : min_inter_site_loss_probability);
  }
}

void DatagramProtocol::enqueue_message(NodeId destination, Channel channel, SharedBytes message,
                                       MonotonicTime now) {
  host_meter_.record_work(message.size());
  // Heartbeats must not make a peer appear reachable while blocks cannot reach it.
  if (const auto position = sessions_.find(destination);
      position != sessions_.end() && !routes_.has_only_stalled_routes(destination, now)) {
    position->second.enqueue_message(channel, std::move(message), now);
  }
}

void DatagramProtocol::handle_packet(NodeId previous_hop, std::string_view packet,
                                     MonotonicTime arrival_time, MonotonicTime now) {
  Decoder decoder(packet);
  const PacketHeader header = read_packet_header(decoder);
  if (!sessions_.contains(previous_hop)) {
    return;
  }
  routes_.record_direct_packet(previous_hop, now);
  host_meter_.record_work(packet.size());
  if (header.source == previous_hop && header.type != PacketType::shard) {
    routes_.record_transit(previous_hop, arrival_time - header.send_time);
    host_meter_.record_packet(arrival_time, now);
  }
  if (header.destination != local_node_.id) {
    if (header.source == previous_hop && sessions_.contains(header.destination)) {
      output_.send_packet(header.destination, packet, {});
    }
    return;
  }
  const auto position = sessions_.find(header.source);
  if (position == sessions_.end()) {
    return;
  }
  if (header.type == PacketType::probe) {
    if (auto announcement = position->second.handle_probe(header, decoder)) {
      routes_.record_announcement(header.source, *std::move(announcement));
    }
    return;
  }
  if (std::optional<LinkState> link_state =
          position->second.handle_packet(header, decoder, arrival_time, now)) {
    routes_.record_link_state(header.source, *std::move(link_state), now);
  }
}

MonotonicTime DatagramProtocol::transmit_packets(MonotonicTime now) {
  for (const auto& [peer, session] : sessions_) {
    if (session.is_stalled(now)) {
      routes_.record_stalled_route(peer, now);
    }
  }
  host_meter_.finish_cycle(now);
  std::optional<std::vector<InboundDelay>> announced_delays;
  if (now >= next_announcement_time_) {
    next_announcement_time_ = now + delay_interval;
    finish_delay_interval(now);
    announced_delays = routes_.list_inbound_delays(host_meter_.get_delay());
  }
  const bool has_topology_changed = routes_.update_routes(now);
  MonotonicTime deadline = MonotonicTime::max();
  for (auto& [peer, session] : sessions_) {
    session.set_next_hop(routes_.get_next_hop(peer), now);
    session.transmit_blocks(now);
    if (has_topology_changed || now >= session.get_report_deadline()) {
      session.send_report(routes_.get_link_state(peer), now);
    }
    if (announced_delays) {
      session.send_announcement(*announced_delays, host_meter_.get_tail(), now);
    }
    deadline = std::min({deadline, session.get_report_deadline(), session.get_transmit_deadline()});
  }
  return deadline;
}

void DatagramProtocol::finish_delay_interval(MonotonicTime now) {
  host_meter_.finish_interval(now);
  for (auto& [peer, session] : sessions_) {
    session.finish_delay_interval(
        host_meter_.get_delay(),
        host_meter_.get_tail().recent + routes_.get_host_tail(peer).value_or(HostTail()).recent);
    routes_.set_queue_delay(peer, session.get_queue_delay(), session.has_bulk_traffic());
  }
  routes_.compare_routes(now);
}

NodeDelays DatagramProtocol::get_delays(MonotonicTime now) const {
  NodeDelays delays{.host_delay = host_meter_.get_delay(),
                    .host_tails = {{local_node_.id, host_meter_.get_tail()}}};
  for (const auto& [peer, session] : sessions_) {
    if (const std::optional<HostTail>& tail = routes_.get_host_tail(peer)) {
      delays.host_tails[peer] = *tail;
    }
    if (const std::optional<RouteDelay> route = session.get_route_delay();
        route && !session.has_lost_contact(now)) {
      delays.routes.push_back(*route);
    }
  }
  return delays;
}

std::uint64_t DatagramProtocol::count_retransmitted_packets() const {
  std::uint64_t packet_count = 0;
  for (const auto& [peer, session] : sessions_) {
    packet_count += session.get_counters().retransmitted_packet_count;
  }
  return packet_count;
}

}  // namespace quorate

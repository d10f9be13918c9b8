#include "transport/datagram_protocol.h"

#include <algorithm>

namespace quorate {
namespace {

// Links between sites carry parity before any loss has been measured on them.
constexpr double min_inter_site_loss_probability = 0.001;

}  // namespace

DatagramProtocol::DatagramProtocol(PeerAddress local_node, BootId local_boot_id,
                                   ProtocolOutput& output)
    : local_node_(std::move(local_node)),
      last_session_id_{local_boot_id.value},
      output_(output),
      routes_(local_node_.site) {}

void DatagramProtocol::set_peers(const std::vector<PeerAddress>& peers, MonotonicTime now) {
  routes_.set_peers(peers);
  std::erase_if(sessions_, [&](const auto& entry) {
    return std::ranges::find(peers, entry.first, &PeerAddress::id) == peers.end();
  });
  for (const PeerAddress& peer : peers) {
    last_session_id_ = last_session_id_ + 1;
    sessions_.try_emplace(peer.id, local_node_.id, last_session_id_, peer.id, now, output_)
        .first->second.set_min_loss_probability(
            peer.site == local_node_.site ? 0 : min_inter_site_loss_probability);
  }
}

void DatagramProtocol::enqueue_message(NodeId destination, Channel channel, SharedBytes message,
                                       MonotonicTime now) {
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
    position->second.handle_probe(header, decoder);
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
  const bool has_topology_changed = routes_.update_routes(now);
  MonotonicTime deadline = MonotonicTime::max();
  for (auto& [peer, session] : sessions_) {
    session.set_next_hop(routes_.get_next_hop(peer), now);
    session.transmit_blocks(now);
    if (has_topology_changed || now >= session.get_report_deadline()) {
      session.send_report(routes_.get_link_state(peer), now);
    }
    deadline = std::min({deadline, session.get_report_deadline(), session.get_transmit_deadline()});
  }
  return deadline;
}

std::uint64_t DatagramProtocol::count_retransmitted_packets() const {
  std::uint64_t packet_count = 0;
  for (const auto& [peer, session] : sessions_) {
    packet_count += session.get_counters().retransmitted_packet_count;
  }
  return packet_count;
}

Duration DatagramProtocol::get_majority_round_trip_time() const {
  std::vector<Duration> round_trip_times{Duration::zero()};
  for (const auto& [peer, session] : sessions_) {
    round_trip_times.push_back(session.get_path().get_round_trip_time().value_or(Duration::zero()));
  }
  std::ranges::sort(round_trip_times);
  return round_trip_times[round_trip_times.size() / 2];
}

}  // namespace quorate

#include "simulated_transport.h"

#include <string>
#include <utility>

namespace quorate::simulation {

using namespace std::chrono_literals;

SimulatedTransport::SimulatedTransport(Scheduler& scheduler, Executor& executor,
                                       PeerAddress local_node, PacketSender send_packet)
    : scheduler_(scheduler),
      executor_(executor),
      send_packet_(std::move(send_packet)),
      clock_origin_(draw_duration(scheduler.get_random(), 1s, 1000h)),
      protocol_(std::move(local_node), BootId{scheduler.get_random().draw_bits()}, *this) {}

void SimulatedTransport::handle_packet(NodeId previous_hop, std::string_view packet,
                                       Duration arrival_time) {
  protocol_.handle_packet(previous_hop, packet, clock_origin_ + arrival_time, get_time());
  schedule_transmission(get_time());
}

void SimulatedTransport::send_message(std::span<const NodeId> destinations, Channel channel,
                                      SharedBytes message) {
  router_.send_message(destinations, channel, std::move(message), get_time());
  schedule_transmission(get_time());
}

void SimulatedTransport::set_peers(std::vector<PeerAddress> peers) {
  std::erase_if(peers,
                [&](const PeerAddress& peer) { return peer.id == protocol_.get_local_node(); });
  protocol_.set_peers(peers, get_time());
  peers_ = std::move(peers);
  schedule_transmission(get_time());
}

bool SimulatedTransport::is_peer_silent(NodeId peer) const {
  return protocol_.get_routes().has_peer(peer) &&
         protocol_.get_session(peer).get_silence_detector().is_silent();
}

void SimulatedTransport::send_packet(NodeId next_hop, std::string_view header,
                                     std::string_view body) {
  send_packet_(next_hop, SharedBytes(std::string(header).append(body)));
}

void SimulatedTransport::deliver_message(NodeId sender, Channel channel, SharedBytes message) {
  executor_.post([this, original = router_.unwrap_message(sender, channel, std::move(message))] {
    receiver_(original.sender, original.bytes);
  });
}

void SimulatedTransport::trace_routes() {
  for (const PeerAddress& peer : peers_) {
    const NodeId next_hop = protocol_.get_routes().get_next_hop(peer.id);
    if (std::exchange(traced_next_hops_[peer.id], next_hop) != next_hop) {
      const auto hop = std::ranges::find(peers_, next_hop, &PeerAddress::id);
      spdlog::info("route changed: peer={} next_hop={} queue_delay_us={}", peer.name,
                   hop != peers_.end() ? hop->name : "none",
                   protocol_.get_session(peer.id).get_queue_delay().count());
    }
  }
}

void SimulatedTransport::schedule_transmission(MonotonicTime time) {
  if (time >= transmission_time_) {
    return;
  }
  transmission_time_ = time;
  executor_.post_after(time - get_time(), [this, time] {
    // Like the real thread, it first handles the packets that have arrived during a pause.
    executor_.post_after(Duration::zero(), [this, time] {
      if (time == transmission_time_) {
        transmission_time_ = MonotonicTime::max();
        router_.forward_messages(get_time());
        schedule_transmission(protocol_.transmit_packets(get_time()));
        trace_routes();
      }
    });
  });
}

}  // namespace quorate::simulation

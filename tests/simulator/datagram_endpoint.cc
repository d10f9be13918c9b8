#include "datagram_endpoint.h"

#include <algorithm>
#include <string>
#include <utility>

#include "transport/message_router.h"

namespace quorate::simulation {
namespace {

class DatagramEndpoint final : public Network, ProtocolOutput {
 public:
  DatagramEndpoint(Network& packet_network, Executor& executor, const Clock& clock,
                   PeerAddress local_node, BootId boot_id)
      : packet_network_(packet_network),
        executor_(executor),
        clock_(clock),
        protocol_(std::move(local_node), boot_id, *this) {
    packet_network_.set_receiver([this](NodeId previous_hop, const SharedBytes& packet) {
      const MonotonicTime now = clock_.get_monotonic_time();
      protocol_.handle_packet(previous_hop, packet.get_view(), now, now);
      schedule_transmission(now);
    });
  }

  void send_message(std::span<const NodeId> destinations, Channel channel,
                    SharedBytes message) override {
    const MonotonicTime now = clock_.get_monotonic_time();
    router_.send_message(destinations, channel, std::move(message), now);
    schedule_transmission(now);
  }

  void set_peers(std::vector<PeerAddress> peers) override {
    std::erase_if(peers,
                  [&](const PeerAddress& peer) { return peer.id == protocol_.get_local_node(); });
    const MonotonicTime now = clock_.get_monotonic_time();
    protocol_.set_peers(peers, now);
    packet_network_.set_peers(std::move(peers));
    schedule_transmission(now);
  }

  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }

  [[nodiscard]] bool is_peer_silent(NodeId peer) const override {
    return protocol_.get_routes().has_peer(peer) &&
           protocol_.get_session(peer).get_silence_detector().is_silent();
  }

  [[nodiscard]] std::uint32_t get_message_version(NodeId peer) const override {
    return protocol_.get_routes().has_peer(peer) ? protocol_.get_session(peer).get_message_version()
                                                 : base_message_version;
  }

 private:
  // The control channel, like a datagram, is unordered.
  void send_packet(NodeId next_hop, std::string_view header, std::string_view body) override {
    packet_network_.send_message({&next_hop, 1}, Channel::control,
                                 SharedBytes(std::string(header).append(body)));
  }

  bool can_accept_messages(Channel /*channel*/) override { return true; }

  void deliver_message(NodeId sender, Channel channel, SharedBytes message) override {
    executor_.post([this, original = router_.unwrap_message(sender, channel, std::move(message))] {
      if (receiver_) {
        receiver_(original.sender, original.bytes);
      }
    });
  }

  void schedule_transmission(MonotonicTime time) {
    if (time >= transmission_time_) {
      return;
    }
    transmission_time_ = time;
    executor_.post_after(std::max(time - clock_.get_monotonic_time(), Duration(0)), [this, time] {
      if (time == transmission_time_) {
        transmission_time_ = MonotonicTime::max();
        const MonotonicTime now = clock_.get_monotonic_time();
        router_.forward_messages(now);
        schedule_transmission(protocol_.transmit_packets(now));
      }
    });
  }

  Network& packet_network_;
  Executor& executor_;
  const Clock& clock_;
  DatagramProtocol protocol_;
  MessageRouter router_{protocol_};
  Receiver receiver_;
  MonotonicTime transmission_time_ = MonotonicTime::max();
};

}  // namespace

std::unique_ptr<Network> make_datagram_endpoint(Network& packet_network, Executor& executor,
                                                const Clock& clock, PeerAddress local_node,
                                                BootId boot_id) {
  return std::make_unique<DatagramEndpoint>(packet_network, executor, clock, std::move(local_node),
                                            boot_id);
}

}  // namespace quorate::simulation

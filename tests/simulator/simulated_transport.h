#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "scheduler.h"
#include "transport/message_router.h"

namespace quorate::simulation {

// The production transport without its sockets and keys: parity, retransmission, congestion
// control, relays, forwarders, compression, and the measurement of silence and delays.
class SimulatedTransport final : ProtocolOutput {
 public:
  using PacketSender = absl::AnyInvocable<void(NodeId next_hop, SharedBytes packet)>;

  // The references must outlive the transport, and `executor` must be stopped before that ends.
  SimulatedTransport(Scheduler& scheduler, Executor& executor, PeerAddress local_node,
                     PacketSender send_packet);

  // Call it on the executor. `arrival_time` is on the scheduler's clock.
  void handle_packet(NodeId previous_hop, std::string_view packet, Duration arrival_time);

  // These implement the methods of Network.
  void send_message(std::span<const NodeId> destinations, Channel channel, SharedBytes message);
  void set_peers(std::vector<PeerAddress> peers);
  void set_receiver(Network::Receiver receiver) { receiver_ = std::move(receiver); }
  [[nodiscard]] bool is_peer_silent(NodeId peer) const;
  [[nodiscard]] NodeDelays get_delays() const { return protocol_.get_delays(get_time()); }

 private:
  void send_packet(NodeId next_hop, std::string_view header, std::string_view body) override;
  bool can_accept_messages(Channel /*channel*/) override { return true; }
  void deliver_message(NodeId sender, Channel channel, SharedBytes message) override;

  [[nodiscard]] MonotonicTime get_time() const { return clock_origin_ + scheduler_.get_time(); }
  void trace_routes();
  void schedule_transmission(MonotonicTime time);

  Scheduler& scheduler_;
  Executor& executor_;
  PacketSender send_packet_;
  MonotonicTime clock_origin_;
  DatagramProtocol protocol_;
  MessageRouter router_{protocol_};
  Network::Receiver receiver_;
  std::vector<PeerAddress> peers_;
  std::map<NodeId, NodeId> traced_next_hops_;
  MonotonicTime transmission_time_ = MonotonicTime::max();
};

}  // namespace quorate::simulation

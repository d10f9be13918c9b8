#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "transport/peer_session.h"
#include "transport/route_table.h"

namespace quorate {

// Turns messages into plaintext packets and back, for all peers, and relays packets between them.
// Performs no I/O and reads no clock. Not thread-safe.
class DatagramProtocol {
 public:
  // `output` must outlive the protocol. `queue_byte_limit` applies to each peer and channel; more
  // than four peers share four times as much.
  DatagramProtocol(PeerAddress local_node, BootId local_boot_id, ProtocolOutput& output,
                   std::size_t queue_byte_limit = max_queue_byte_count);

  // Precondition: `peers` excludes the local node and has at most max_peer_count elements.
  void set_peers(const std::vector<PeerAddress>& peers, MonotonicTime now);
  // Queues the message for the next transmit_packets(). Ignores an unknown destination.
  void enqueue_message(NodeId destination, Channel channel, SharedBytes message, MonotonicTime now);
  // `previous_hop` is the authenticated sender of the datagram. Delays are measured to
  // `arrival_time`, so a backlog in the socket does not count as congestion. Throws DecodeError.
  void handle_packet(NodeId previous_hop, std::string_view packet, MonotonicTime arrival_time,
                     MonotonicTime now);
  // Call after each burst of the calls above, and at the time that it returns.
  MonotonicTime transmit_packets(MonotonicTime now);

  [[nodiscard]] NodeDelays get_delays(MonotonicTime now) const;
  [[nodiscard]] std::uint64_t count_retransmitted_packets() const;
  [[nodiscard]] NodeId get_local_node() const { return local_node_.id; }
  [[nodiscard]] const PeerSession& get_session(NodeId peer) const { return sessions_.at(peer); }
  [[nodiscard]] const RouteTable& get_routes() const { return routes_; }

 private:
  void finish_delay_interval(MonotonicTime now);

  PeerAddress local_node_;
  SessionId last_session_id_;
  ProtocolOutput& output_;
  std::size_t queue_byte_limit_;
  RouteTable routes_;
  std::map<NodeId, PeerSession> sessions_;
  HostDelayMeter host_meter_;
  MonotonicTime next_announcement_time_;
};

}  // namespace quorate

#pragma once

#include <deque>
#include <map>
#include <span>
#include <vector>

#include "transport/datagram_protocol.h"

namespace quorate {

// Reduces the packets that cross sites. It compresses a stream message once for all destinations.
// While the messages with several destinations exceed a rate, one node of each other site forwards
// them to the rest of that site, and a node of the local site forwards them to the farthest node if
// that is alone in its site. Performs no I/O and reads no clock. Not thread-safe. See
// journal/sequencer-bandwidth.md.
class MessageRouter {
 public:
  // Forwarding halves the sequencer's packets, and adds a hop within a site to some nodes' latency.
  static constexpr std::uint64_t min_forwarded_bytes_per_second = std::uint64_t{18} << 20U;
  // For this long, half of that rate suffices after a burst of loss, and any rate for a site whose
  // route has had a queue.
  static constexpr Duration loss_memory_duration = std::chrono::minutes(15);
  // A node forwards only once it has been reachable for this long.
  static constexpr Duration min_route_age = std::chrono::seconds(1);
  // A forwarder that adds more than this, always or by its pauses, is bypassed. It is selected only
  // below half of it.
  static constexpr Duration max_forwarding_delay = std::chrono::milliseconds(20);

  struct Message {
    NodeId sender;
    SharedBytes bytes;
  };

  // `protocol` must outlive the router.
  explicit MessageRouter(DatagramProtocol& protocol)
      : protocol_(protocol), routes_(protocol.get_routes()) {}

  // Ignores unknown destinations.
  void send_message(std::span<const NodeId> destinations, Channel channel, SharedBytes message,
                    MonotonicTime now);
  // Returns the original of a message that the protocol delivers. Does not call the protocol.
  // Throws DecodeError.
  [[nodiscard]] Message unwrap_message(NodeId sender, Channel channel, SharedBytes message);
  // Call it before DatagramProtocol::transmit_packets(). Also bypasses forwarders that have failed.
  void forward_messages(MonotonicTime now);
  // True if a stream message has had several destinations since about `time`.
  [[nodiscard]] bool has_broadcast_since(MonotonicTime time) const {
    return period_start_time_ >= time;
  }

 private:
  struct RetainedMessage {
    MonotonicTime send_time;
    std::vector<NodeId> destinations;
    SharedBytes bytes;
  };

  void send_through_forwarders(std::span<const NodeId> destinations, const SharedBytes& message,
                               MonotonicTime now);
  void update_rate(std::span<const NodeId> destinations, std::size_t byte_count, MonotonicTime now);
  [[nodiscard]] NodeId select_forwarder(NodeId target, std::span<const NodeId> destinations,
                                        MonotonicTime now) const;
  [[nodiscard]] bool is_forwarding_needed(NodeId target, MonotonicTime now) const;
  [[nodiscard]] bool can_forward(NodeId forwarder, NodeId target, MonotonicTime now) const;

  DatagramProtocol& protocol_;
  const RouteTable& routes_;
  std::map<NodeId, NodeId> forwarders_by_target_;
  // What a forwarder may have lost by the time that its failure is detected.
  std::deque<RetainedMessage> recent_messages_;
  // What this node has received as a forwarder.
  std::vector<RetainedMessage> unforwarded_messages_;
  MonotonicTime period_start_time_;
  std::uint64_t period_byte_count_ = 0;
  std::uint64_t period_start_retransmission_count_ = 0;
  MonotonicTime loss_expiry_time_;
  // A forwarder that was slow may be fast only as long as it forwards nothing.
  std::map<NodeId, RetryBackoff> slow_forwarders_;
  std::map<std::string, MonotonicTime> queue_expiry_times_by_site_;
  // When the route to each node last had a queue.
  std::map<NodeId, MonotonicTime> queue_times_by_node_;
  bool is_rate_high_ = false;
};

}  // namespace quorate

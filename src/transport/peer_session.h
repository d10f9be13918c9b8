#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <random>
#include <string>

#include "transport/channel_receiver.h"
#include "transport/channel_sender.h"
#include "transport/delay_meters.h"
#include "transport/path_estimator.h"
#include "transport/path_mtu.h"
#include "transport/silence_detector.h"

namespace quorate {

// The effects of the datagram protocol. No method may call back into the protocol.
class ProtocolOutput {
 public:
  virtual ~ProtocolOutput() = default;
  // Sends the concatenation of `header` and `body` as one packet. It may be lost.
  virtual void send_packet(NodeId next_hop, std::string_view header, std::string_view body) = 0;
  // While false, arriving shards of `channel` are dropped, which slows their senders.
  virtual bool can_accept_messages(Channel channel) = 0;
  virtual void deliver_message(NodeId sender, Channel channel, SharedBytes message) = 0;
};

struct SessionCounters {
  std::uint64_t sent_byte_count = 0;
  std::uint64_t received_byte_count = 0;
  std::uint64_t dropped_message_count = 0;
  std::uint64_t retransmitted_packet_count = 0;
};

// The end-to-end state for one peer: three channels in each direction, and the reports that
// acknowledge them. It is independent of keys and routes, so neither change loses a message.
class PeerSession {
 public:
  // Messages for a peer that stays unreachable for this long are dropped.
  static constexpr Duration unreachable_timeout = std::chrono::seconds(1);

  PeerSession(NodeId local_node, SessionId local_session_id, NodeId peer, MonotonicTime now,
              ProtocolOutput& output);

  void enqueue_message(Channel channel, SharedBytes message, MonotonicTime now);
  // Handles a shard or a report, and returns a current report's link state. Throws DecodeError.
  std::optional<LinkState> handle_packet(const PacketHeader& header, Decoder& body,
                                         MonotonicTime arrival_time, MonotonicTime now);
  // Throws DecodeError.
  std::optional<DelayAnnouncement> handle_probe(const PacketHeader& header, Decoder& body);
  // `next_hop` is none while the peer is unreachable.
  void set_next_hop(NodeId next_hop, MonotonicTime now);
  // Parity is sized for at least this probability of packet loss.
  void set_min_loss_probability(double probability) { min_loss_probability_ = probability; }

  void set_queue_byte_limit(std::size_t byte_count);

  void transmit_blocks(MonotonicTime now);
  void send_report(LinkState link_state, MonotonicTime now);
  // Call these two once per delay_interval.
  void finish_delay_interval(Duration host_delay, Duration tail_sum);
  void send_announcement(const std::vector<InboundDelay>& delays, const HostTail& host_tail,
                         MonotonicTime now);

  // True if reports pass on the current route, but blocks have not for unreachable_timeout.
  [[nodiscard]] bool is_stalled(MonotonicTime now) const;
  [[nodiscard]] bool has_lost_contact(MonotonicTime now) const {
    return now >= last_contact_time_ + unreachable_timeout;
  }
  [[nodiscard]] MonotonicTime get_report_deadline() const;
  [[nodiscard]] MonotonicTime get_transmit_deadline() const;
  [[nodiscard]] std::size_t get_queued_byte_count(Channel channel) const;
  [[nodiscard]] const SessionCounters& get_counters() const { return counters_; }
  [[nodiscard]] std::size_t get_datagram_byte_count() const {
    return inbound_.path_mtu.get_datagram_byte_count();
  }
  [[nodiscard]] const SilenceDetector& get_silence_detector() const { return silence_detector_; }
  [[nodiscard]] const PathEstimator& get_path() const { return path_; }
  // Empty until the route has been measured.
  [[nodiscard]] std::optional<RouteDelay> get_route_delay() const;
  [[nodiscard]] Duration get_queue_delay() const { return queue_meter_.get_delay(); }
  [[nodiscard]] bool has_bulk_traffic() const { return queue_meter_.has_bulk_traffic(); }

 private:
  // Everything that is known about one session of the peer.
  struct Inbound {
    Feedback feedback;
    ControlReceiver control_receiver;
    std::array<ReliableReceiver, reliable_channels.size()> receivers;
    std::uint64_t shard_count = 0;
    std::size_t unreported_byte_count = 0;
    bool has_outstanding_blocks = false;
    MonotonicTime latest_report_time;
    PathMtu path_mtu;
  };

  void handle_shard(Decoder& body);
  void handle_feedback(const Feedback& feedback, MonotonicTime report_time,
                       MonotonicTime arrival_time, MonotonicTime now);
  void restart_path(MonotonicTime now);
  void transmit_block(Channel channel, const OutboundBlock& block, MonotonicTime now);

  Encoder begin_header(PacketType type, MonotonicTime now);
  void send_packet(NodeId next_hop, std::string_view body);
  [[nodiscard]] bool has_outstanding_blocks() const;

  NodeId local_node_;
  SessionId local_session_id_;
  NodeId peer_;
  ProtocolOutput& output_;
  NodeId next_hop_;
  NodeId measured_next_hop_;    // The route that path_ and the congestion windows describe.
  MonotonicTime discard_time_;  // Applies while there is no next hop.
  MonotonicTime last_contact_time_;
  MonotonicTime last_report_time_;

  MonotonicTime last_control_time_;
  double min_loss_probability_ = 0;
  PathEstimator path_;
  DelayFilter round_trip_filter_;
  QueueDelayMeter queue_meter_;
  SilenceDetector silence_detector_;
  ControlSender control_sender_;
  std::array<ReliableSender, reliable_channels.size()> senders_;
  std::uint64_t sent_shard_count_ = 0;
  Inbound inbound_;
  SessionCounters counters_;
  std::minstd_rand random_{local_session_id_.value};
  std::string header_buffer_;
  std::string parity_buffer_;
};

}  // namespace quorate

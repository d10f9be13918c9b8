#include "transport/peer_session.h"

#include <algorithm>

namespace quorate {
namespace {

using namespace std::chrono_literals;

constexpr Duration idle_report_interval = 20ms;
constexpr Duration active_report_interval = 5ms;
constexpr std::size_t probe_overhead_byte_count =
    cipher_overhead_byte_count + packet_header_byte_count;
// Control messages are cumulative, so at this rate the next block repairs a loss as well as parity.
constexpr Duration frequent_control_interval = 3ms;
// This many received bytes are acknowledged without waiting for the interval.
constexpr std::size_t max_unreported_byte_count = std::size_t{256} << 10U;
constexpr Duration min_reordering_allowance = 1ms;
// Beyond this, loss is congestion or an outage, and more parity would only add to it.
constexpr double max_repaired_loss_probability = 0.05;

// A new sequencer must carry the whole stream at once, so its window starts large.
constexpr CongestionOptions stream_congestion{.initial_byte_count = std::size_t{2} << 20U,
                                              .max_queue_delay = 20ms,
                                              .max_loss_reduction_factor = 0.9};
constexpr CongestionOptions transfer_congestion{.initial_byte_count = std::size_t{32} << 10U,
                                                .max_queue_delay = 3ms,
                                                .fast_growth_factor = 1.25,
                                                .pacing_gain = 1,
                                                .max_burst_duration = 3ms,
                                                .is_bulk = true};

std::size_t get_reliable_index(Channel channel) {
  return channel == Channel::stream ? 0 : 1;
}

}  // namespace

PeerSession::PeerSession(NodeId local_node, SessionId local_session_id, NodeId peer,
                         MonotonicTime now, ProtocolOutput& output)
    : local_node_(local_node),
      local_session_id_(local_session_id),
      peer_(peer),
      output_(output),
      discard_time_(now + unreachable_timeout),
      last_contact_time_(now),
      silence_detector_(now),
      senders_{ReliableSender(stream_congestion), ReliableSender(transfer_congestion)} {}

void PeerSession::enqueue_message(Channel channel, SharedBytes message, MonotonicTime now) {
  bool is_queued = false;
  if (channel == Channel::control) {
    is_queued = message.size() <= max_control_message_byte_count &&
                control_sender_.get_queue().push_message(std::move(message), now);
  } else if (next_hop_ || !has_lost_contact(now)) {
    if (channel == Channel::stream) {
      queue_meter_.record_message(message.size(), now);
    }
    is_queued =
        message.size() <= max_message_byte_count &&
        senders_[get_reliable_index(channel)].get_queue().push_message(std::move(message), now);
  }
  counters_.dropped_message_count += is_queued ? 0 : 1;
}

std::optional<LinkState> PeerSession::handle_packet(const PacketHeader& header, Decoder& body,
                                                    MonotonicTime arrival_time, MonotonicTime now) {
  counters_.received_byte_count +=
      cipher_overhead_byte_count + packet_header_byte_count + body.get_remaining().size();
  if (!next_hop_ && has_lost_contact(now)) {
    discard_time_ = now + unreachable_timeout;
  }
  last_contact_time_ = now;
  const bool is_new_session = header.session_id != inbound_.feedback.session_id;
  silence_detector_.record_packet(arrival_time, is_new_session);
  if (is_new_session) {
    inbound_ = {.feedback = {.session_id = header.session_id}};
    restart_path(now);
  }
  if (header.send_time > inbound_.feedback.latest_send_time) {
    inbound_.feedback.latest_send_time = header.send_time;
    inbound_.feedback.latest_arrival_time = arrival_time;
  }
  if (header.type == PacketType::shard) {
    handle_shard(body);
    return std::nullopt;
  }
  Report report = read_report(body);
  if (header.send_time <= inbound_.latest_report_time) {
    return std::nullopt;
  }
  inbound_.latest_report_time = header.send_time;
  inbound_.has_outstanding_blocks = report.has_outstanding_blocks;
  inbound_.feedback.expected_shard_count = report.sent_shard_count;
  inbound_.feedback.received_shard_count = inbound_.shard_count;
  if (report.feedback.session_id == local_session_id_) {
    handle_feedback(report.feedback, header.send_time, arrival_time, now);
  }
  return std::move(report.link_state);
}

std::optional<DelayAnnouncement> PeerSession::handle_probe(const PacketHeader& header,
                                                           Decoder& body) {
  if (body.is_at_end() || header.session_id != inbound_.feedback.session_id) {
    return std::nullopt;
  }
  const std::size_t byte_count = probe_overhead_byte_count + body.get_remaining().size();
  std::ignore = body.read_varint();  // The message version.
  if (body.is_at_end()) {
    return std::nullopt;
  }
  inbound_.path_mtu.record_confirmation(body.read_varint());
  if (byte_count >= min_datagram_byte_count) {
    inbound_.path_mtu.record_probe(byte_count);
    return std::nullopt;
  }
  inbound_.path_mtu.record_announcement();
  // Later versions may append fields.
  return read_delay_announcement(body);
}

void PeerSession::handle_shard(Decoder& body) {
  const ShardHeader header = read_shard_header(body);
  if (!output_.can_accept_messages(header.channel)) {
    return;
  }
  ++inbound_.shard_count;
  const std::string_view shard = body.get_remaining();
  const auto deliver_message = [&](SharedBytes message) {
    output_.deliver_message(peer_, header.channel, std::move(message));
  };
  if (header.channel == Channel::control) {
    inbound_.control_receiver.handle_shard(header, shard, deliver_message);
  } else {
    inbound_.unreported_byte_count += shard.size();
    inbound_.receivers[get_reliable_index(header.channel)].handle_shard(header, shard,
                                                                        deliver_message);
  }
}

void PeerSession::handle_feedback(const Feedback& feedback, MonotonicTime report_time,
                                  MonotonicTime arrival_time, MonotonicTime now) {
  const std::optional<PathSample> sample =
      path_.handle_feedback(feedback, report_time, arrival_time);
  const Duration round_trip_time = path_.get_round_trip_time().value_or(Duration::zero());
  // Reports follow the shards, so the loss of the last block shows without a timer of its own.
  const MonotonicTime loss_time =
      feedback.latest_send_time - std::max(min_reordering_allowance, round_trip_time / 8);
  ReliableSender& stream = senders_[get_reliable_index(Channel::stream)];
  const MonotonicTime oldest_time = stream.get_oldest_enqueue_time(arrival_time);
  for (std::size_t index = 0; index < senders_.size(); ++index) {
    if (sample) {
      senders_[index].handle_sample(*sample, round_trip_time, now);
    }
    senders_[index].handle_acknowledgement(feedback.acknowledgements[index], loss_time);
  }
  if (sample) {
    // Parity against the loss of a full buffer would only add to it.
    if (!stream.get_window().is_long_queue(sample->one_way_delay)) {
      path_.record_random_loss(*sample);
    }
    round_trip_filter_.record_sample(sample->round_trip_time);
    queue_meter_.record_report(
        oldest_time, stream.get_oldest_enqueue_time(arrival_time) != oldest_time,
        round_trip_filter_.get_delay().value_or(sample->round_trip_time) + active_report_interval,
        arrival_time);
  }
}

void PeerSession::set_next_hop(NodeId next_hop, MonotonicTime now) {
  if (next_hop == next_hop_) {
    return;
  }
  // Blocks on a failed route are resent at once, a round trip before feedback would ask for them.
  if (next_hop && next_hop != peer_) {
    std::ranges::for_each(senders_, &ReliableSender::mark_in_flight_blocks_lost);
  }
  std::ranges::for_each(senders_, &ReliableSender::reset_loss_count);
  next_hop_ = next_hop;
  discard_time_ = now + unreachable_timeout;
  path_.exclude_outage(now);
  if (next_hop && std::exchange(measured_next_hop_, next_hop) != next_hop) {
    restart_path(now);
  }
}

void PeerSession::set_queue_byte_limit(std::size_t byte_count) {
  control_sender_.get_queue().set_byte_limit(byte_count);
  for (ReliableSender& sender : senders_) {
    sender.get_queue().set_byte_limit(byte_count);
  }
}

void PeerSession::restart_path(MonotonicTime now) {
  path_.restart(now);
  for (ReliableSender& sender : senders_) {
    sender.get_window().restart(now);
  }
}

void PeerSession::transmit_blocks(MonotonicTime now) {
  silence_detector_.update(now);
  const std::size_t datagram_byte_count = get_datagram_byte_count();
  control_sender_.transmit_blocks(datagram_byte_count, [&](const OutboundBlock& block) {
    transmit_block(Channel::control, block, now);
  });
  if (next_hop_) {
    for (const Channel channel : reliable_channels) {
      ReliableSender& sender = senders_[get_reliable_index(channel)];
      sender.discard_oversized_blocks(datagram_byte_count);
      sender.transmit_blocks(now, datagram_byte_count, [&](const OutboundBlock& block) {
        transmit_block(channel, block, now);
      });
    }
  } else if (now >= discard_time_) {
    discard_time_ = now + unreachable_timeout;
    for (ReliableSender& sender : senders_) {
      counters_.dropped_message_count += sender.get_queue().get_message_count();
      sender.discard_messages();
    }
  }
}

void PeerSession::transmit_block(Channel channel, const OutboundBlock& block, MonotonicTime now) {
  const std::size_t data_shard_count = block.data_shard_count;
  const std::size_t shard_byte_count = block.bytes.size() / data_shard_count;
  const bool is_frequent_control_block =
      channel == Channel::control &&
      now - std::exchange(last_control_time_, now) < frequent_control_interval;
  const std::size_t parity_shard_count =
      is_frequent_control_block || !block.has_parity
          ? 0
          : choose_parity_shard_count(
                data_shard_count, std::clamp(path_.get_loss_probability(), min_loss_probability_,
                                             max_repaired_loss_probability));
  compute_parity(block.bytes, data_shard_count, parity_shard_count, parity_buffer_);

  Encoder encoder = begin_header(PacketType::shard, now);
  write_shard_header(encoder, {.channel = channel,
                               .block_number = block.block_number,
                               .retained_block_count = block.retained_block_count,
                               .data_shard_count = static_cast<std::uint8_t>(data_shard_count)});
  const std::size_t shard_count = data_shard_count + parity_shard_count;
  // A buffer that is smaller than the block would drop the same shards of every attempt.
  const std::size_t first_index = block.is_retransmission ? random_() % shard_count : 0;
  for (std::size_t count = 0; count < shard_count; ++count) {
    const std::size_t index = (first_index + count) % shard_count;
    const bool is_parity = index >= data_shard_count;
    const std::string_view shards = is_parity ? parity_buffer_ : block.bytes;
    const std::size_t offset = (is_parity ? index - data_shard_count : index) * shard_byte_count;
    header_buffer_.back() = static_cast<char>(index);  // shard_index is the header's last byte.
    send_packet(next_hop_ ? next_hop_ : peer_, shards.substr(offset, shard_byte_count));
  }
  sent_shard_count_ += shard_count;
  counters_.retransmitted_packet_count += block.is_retransmission ? shard_count : 0;
}

void PeerSession::send_report(LinkState link_state, MonotonicTime now) {
  Report report{.link_state = std::move(link_state),
                .sent_shard_count = sent_shard_count_,
                .has_outstanding_blocks = has_outstanding_blocks(),
                .feedback = inbound_.feedback};
  for (std::size_t index = 0; index < inbound_.receivers.size(); ++index) {
    report.feedback.acknowledgements[index] = inbound_.receivers[index].get_acknowledgement();
  }
  begin_header(PacketType::report, now);
  send_packet(next_hop_ ? next_hop_ : peer_, encode(report));
  if (next_hop_ && next_hop_ != peer_) {
    begin_header(PacketType::probe, now);
    send_packet(peer_, {});
  }
  last_report_time_ = now;
  inbound_.unreported_byte_count = 0;
}

void PeerSession::finish_delay_interval(Duration host_delay, Duration tail_sum) {
  round_trip_filter_.finish_interval();
  queue_meter_.finish_interval(host_delay, tail_sum);
}

std::optional<RouteDelay> PeerSession::get_route_delay() const {
  const std::optional<Duration> round_trip_time = round_trip_filter_.get_delay();
  return round_trip_time ? std::optional(RouteDelay{peer_, *round_trip_time, get_queue_delay()})
                         : std::nullopt;
}

void PeerSession::send_announcement(const std::vector<InboundDelay>& delays,
                                    const HostTail& host_tail, MonotonicTime now) {
  begin_header(PacketType::probe, now);
  const NodeId next_hop = next_hop_ ? next_hop_ : peer_;
  // Release 0.5.0 withholds the messages of later versions than a peer has announced.
  constexpr std::uint32_t message_version = 4;
  std::string body =
      encode(message_version, inbound_.path_mtu.get_received_byte_count(), delays, host_tail);
  send_packet(next_hop, body);
  for (const std::size_t byte_count : inbound_.path_mtu.list_probe_byte_counts()) {
    body.resize(byte_count - probe_overhead_byte_count);
    send_packet(next_hop, body);
  }
}

Encoder PeerSession::begin_header(PacketType type, MonotonicTime now) {
  header_buffer_.clear();
  Encoder encoder(header_buffer_);
  write_packet_header(encoder, {type, local_node_, peer_, local_session_id_, now});
  return encoder;
}

void PeerSession::send_packet(NodeId next_hop, std::string_view body) {
  counters_.sent_byte_count += cipher_overhead_byte_count + header_buffer_.size() + body.size();
  output_.send_packet(next_hop, header_buffer_, body);
}

bool PeerSession::is_stalled(MonotonicTime now) const {
  return std::ranges::any_of(senders_, [&](const ReliableSender& sender) {
    return sender.is_stalled_since(now - unreachable_timeout);
  });
}

MonotonicTime PeerSession::get_report_deadline() const {
  if (inbound_.unreported_byte_count >= max_unreported_byte_count) {
    return last_report_time_;
  }
  const bool is_active =
      inbound_.unreported_byte_count > 0 ||
      (next_hop_ && (inbound_.has_outstanding_blocks || has_outstanding_blocks()));
  const Duration interval = is_active ? active_report_interval : idle_report_interval;
  // Multiples of the interval, so that one wake-up serves every peer.
  return last_report_time_ - last_report_time_.time_since_epoch() % interval + interval;
}

MonotonicTime PeerSession::get_transmit_deadline() const {
  const MonotonicTime deadline =
      silence_detector_.is_silent() ? MonotonicTime::max() : silence_detector_.get_deadline();
  return next_hop_ ? std::min({deadline, senders_[0].get_deadline(), senders_[1].get_deadline()})
                   : deadline;
}

std::size_t PeerSession::get_queued_byte_count(Channel channel) const {
  return channel == Channel::control
             ? 0
             : senders_[get_reliable_index(channel)].get_queue().get_byte_count();
}

bool PeerSession::has_outstanding_blocks() const {
  return std::ranges::any_of(senders_, &ReliableSender::has_outstanding_blocks);
}

}  // namespace quorate

#include "transport/packet.h"

namespace quorate {
namespace {

void require_range(std::string_view field_name, std::uint64_t value, std::uint64_t minimum,
                   std::uint64_t maximum) {
  if (value < minimum || value > maximum) [[unlikely]] {
    throw DecodeError(
        fmt::format("{} is {}, expected {} to {}", field_name, value, minimum, maximum));
  }
}

// The bound keeps sums and differences of times from overflowing.
constexpr std::uint64_t max_time = std::uint64_t{1} << 56U;

void require_valid_time(MonotonicTime time) {
  require_range("time", time.time_since_epoch().count(), 0, max_time);
}

}  // namespace

void BlockAcknowledgement::add_block(std::uint64_t block_number) {
  const std::uint64_t bit_index = block_number - next_block_number;
  bitmap.resize(std::max<std::size_t>(bitmap.size(), bit_index / 8 + 1));
  bitmap[bit_index / 8] = static_cast<char>(bitmap[bit_index / 8] | (1U << (bit_index % 8)));
}

bool BlockAcknowledgement::contains_block(std::uint64_t block_number) const {
  if (block_number < next_block_number) {
    return true;
  }
  const std::uint64_t bit_index = block_number - next_block_number;
  return bit_index / 8 < bitmap.size() && (bitmap[bit_index / 8] & (1U << (bit_index % 8))) != 0;
}

void write_packet_header(Encoder& encoder, const PacketHeader& header) {
  encoder.write_fixed(static_cast<std::uint8_t>(header.type));
  encoder.write_fixed(header.source.value);
  encoder.write_fixed(header.destination.value);
  encoder.write_fixed(header.session_id.value);
  encoder.write_fixed(header.send_time.time_since_epoch().count());
}

PacketHeader read_packet_header(Decoder& decoder) {
  const auto type = decoder.read_fixed<std::uint8_t>();
  require_range("packet type", type, 0, static_cast<std::uint8_t>(PacketType::probe));
  const PacketHeader header{
      .type = static_cast<PacketType>(type),
      .source = {decoder.read_fixed<std::uint64_t>()},
      .destination = {decoder.read_fixed<std::uint64_t>()},
      .session_id = {decoder.read_fixed<std::uint64_t>()},
      .send_time = MonotonicTime(Duration(decoder.read_fixed<std::int64_t>()))};
  require_valid_time(header.send_time);
  return header;
}

void write_shard_header(Encoder& encoder, const ShardHeader& header) {
  encoder.write_fixed(static_cast<std::uint8_t>(header.channel));
  encoder.write_fixed(header.block_number);
  encoder.write_fixed(header.retained_block_count);
  encoder.write_fixed(header.data_shard_count);
  encoder.write_fixed(header.shard_index);
}

ShardHeader read_shard_header(Decoder& decoder) {
  const auto channel = decoder.read_fixed<std::uint8_t>();
  require_range("channel", channel, 0, static_cast<std::uint8_t>(Channel::transfer));
  const ShardHeader header{.channel = static_cast<Channel>(channel),
                           .block_number = decoder.read_fixed<std::uint64_t>(),
                           .retained_block_count = decoder.read_fixed<std::uint16_t>(),
                           .data_shard_count = decoder.read_fixed<std::uint8_t>(),
                           .shard_index = decoder.read_fixed<std::uint8_t>()};
  require_range("block_number", header.block_number, header.retained_block_count, INT64_MAX);
  require_range("retained_block_count", header.retained_block_count, 0,
                max_outstanding_block_count - 1);
  require_range("data_shard_count", header.data_shard_count, 1, max_data_shard_count);
  require_range("shard_index", header.shard_index, 0,
                header.data_shard_count + max_parity_shard_count - 1);
  require_range("shard size", decoder.get_remaining().size(), 1, max_shard_byte_count);
  return header;
}

Report read_report(Decoder& decoder) {
  auto report = decode<Report>(decoder.get_remaining());
  require_valid_time(report.feedback.latest_send_time);
  require_valid_time(report.feedback.latest_arrival_time);
  require_range("neighbor count", report.link_state.neighbors.size(), 0, max_peer_count);
  return report;
}

DelayAnnouncement read_delay_announcement(Decoder& decoder) {
  DelayAnnouncement announcement;
  std::vector<InboundDelay>& delays = announcement.inbound_delays;
  decoder(delays);
  require_range("inbound delay count", delays.size(), 0, max_peer_count);
  for (const InboundDelay& inbound : delays) {
    const auto bits = static_cast<std::uint64_t>(inbound.delay.count());
    require_range("absolute inbound delay", std::min(bits, -bits), 0, max_time);
  }
  if (!decoder.is_at_end()) {
    HostTail& tail = announcement.host_tail.emplace();
    decoder(tail);
    require_range("recent host tail", tail.recent.count(), 0, max_time);
    require_range("recurring host tail", tail.recurring.count(), 0, max_time);
  }
  return announcement;
}

// The size is stored plus one, so that a zero byte marks the padding after the last fragment.
void write_fragment(Encoder& encoder, const Fragment& fragment) {
  encoder(fragment.message_byte_count + 1, fragment.offset, fragment.bytes);
}

std::optional<Fragment> read_fragment(Decoder& decoder) {
  const std::uint64_t stored_size = decoder.is_at_end() ? 0 : decoder.read_varint();
  if (stored_size == 0) {
    return std::nullopt;
  }
  Fragment fragment{.message_byte_count = stored_size - 1};
  decoder(fragment.offset, fragment.bytes);
  require_range("message size", fragment.message_byte_count, 0, max_message_byte_count);
  require_range("fragment offset", fragment.offset, 0, fragment.message_byte_count);
  require_range("fragment size", fragment.bytes.size(), 0,
                fragment.message_byte_count - fragment.offset);
  return fragment;
}

}  // namespace quorate

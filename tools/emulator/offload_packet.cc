#include "emulator/offload_packet.h"

#include <algorithm>
#include <cstring>

#include <arpa/inet.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>

namespace quorate::emulator {
namespace {

constexpr std::size_t ip_offset = sizeof(OffloadHeader);

template <typename T>
T load_value(std::string_view bytes, std::size_t offset) {
  T value;
  std::memcpy(&value, &bytes[offset], sizeof(T));
  return value;
}

void store_value(std::string& bytes, std::size_t offset, const auto& value) {
  std::memcpy(&bytes[offset], &value, sizeof(value));
}

// Replaces one word of a ones' complement sum (RFC 1624).
std::uint16_t replace_summand(std::uint16_t sum, std::uint16_t old_word, std::uint16_t new_word) {
  std::uint32_t result = std::uint32_t{sum} + static_cast<std::uint16_t>(~old_word) + new_word;
  result = (result & 0xFFFFU) + (result >> 16U);
  return static_cast<std::uint16_t>(result + (result >> 16U));
}

}  // namespace

std::optional<OffloadPacket> OffloadPacket::parse(std::string_view bytes) {
  if (bytes.size() < ip_offset + sizeof(iphdr) ||
      load_value<iphdr>(bytes, ip_offset).version != 4) {
    return std::nullopt;
  }
  OffloadPacket packet;
  packet.bytes_ = bytes;
  packet.offload_ = load_value<OffloadHeader>(bytes, 0);
  packet.transport_offset_ = ip_offset + 4 * load_value<iphdr>(bytes, ip_offset).ihl;
  packet.segment_byte_count_ = packet.offload_.segment_byte_count;
  if (packet.offload_.segmentation_type == OffloadHeader::tcp_segmentation) {
    packet.payload_offset_ =
        packet.transport_offset_ + 4 * load_value<tcphdr>(bytes, packet.transport_offset_).doff;
  } else if (packet.offload_.segmentation_type == OffloadHeader::udp_segmentation) {
    packet.payload_offset_ = packet.transport_offset_ + sizeof(udphdr);
  } else {
    packet.payload_offset_ = ip_offset;
    packet.segment_byte_count_ = bytes.size();
  }
  return packet;
}

std::uint32_t OffloadPacket::get_destination_address() const {
  return ntohl(load_value<iphdr>(bytes_, ip_offset).daddr);
}

std::size_t OffloadPacket::get_segment_count() const {
  return (bytes_.size() - payload_offset_ + segment_byte_count_ - 1) / segment_byte_count_;
}

std::size_t OffloadPacket::get_wire_byte_count(std::size_t begin_index,
                                               std::size_t end_index) const {
  return get_payload(begin_index, end_index).size() +
         (end_index - begin_index) * (payload_offset_ - ip_offset);
}

std::string_view OffloadPacket::get_payload(std::size_t begin_index, std::size_t end_index) const {
  return bytes_.substr(payload_offset_ + begin_index * segment_byte_count_,
                       (end_index - begin_index) * segment_byte_count_);
}

std::string OffloadPacket::copy_segments(std::size_t begin_index, std::size_t end_index) const {
  if (end_index - begin_index == get_segment_count()) {
    return std::string(bytes_);
  }
  std::string result(bytes_.substr(0, payload_offset_));
  result += get_payload(begin_index, end_index);
  OffloadHeader offload = offload_;
  offload.header_byte_count = static_cast<std::uint16_t>(payload_offset_ - ip_offset);
  if (end_index - begin_index == 1) {
    offload.segmentation_type = OffloadHeader::no_segmentation;
    offload.segment_byte_count = 0;
  }
  store_value(result, 0, offload);

  auto ip = load_value<iphdr>(result, ip_offset);
  const std::uint16_t total_length = htons(result.size() - ip_offset);
  ip.check = ~replace_summand(~ip.check, ip.tot_len, total_length);
  ip.tot_len = total_length;
  store_value(result, ip_offset, ip);

  // Under checksum offload, the field holds only the sum of the pseudo-header, length included.
  const std::uint16_t old_length = htons(bytes_.size() - transport_offset_);
  const std::uint16_t new_length = htons(result.size() - transport_offset_);
  if (offload_.segmentation_type == OffloadHeader::tcp_segmentation) {
    auto tcp = load_value<tcphdr>(result, transport_offset_);
    tcp.check = replace_summand(tcp.check, old_length, new_length);
    tcp.seq = htonl(ntohl(tcp.seq) + begin_index * segment_byte_count_);
    if (end_index != get_segment_count()) {
      tcp.fin = 0;
      tcp.psh = 0;
    }
    store_value(result, transport_offset_, tcp);
  } else {
    auto udp = load_value<udphdr>(result, transport_offset_);
    udp.check = replace_summand(udp.check, old_length, new_length);
    udp.len = new_length;
    store_value(result, transport_offset_, udp);
  }
  return result;
}

}  // namespace quorate::emulator

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace quorate::emulator {

// The kernel's virtio_net_hdr, whose own header does not compile as C++.
struct OffloadHeader {
  static constexpr std::uint8_t no_segmentation = 0;
  static constexpr std::uint8_t tcp_segmentation = 1;
  static constexpr std::uint8_t udp_segmentation = 5;

  std::uint8_t flags = 0;
  std::uint8_t segmentation_type = no_segmentation;
  std::uint16_t header_byte_count = 0;
  std::uint16_t segment_byte_count = 0;
  std::uint16_t checksum_start = 0;
  std::uint16_t checksum_offset = 0;
};

// A view of one read from a TUN device: an OffloadHeader, then an IPv4 packet that may stand for
// several TCP segments or UDP datagrams. On a real link each would be lost separately.
class OffloadPacket {
 public:
  // Empty for anything but IPv4.
  static std::optional<OffloadPacket> parse(std::string_view bytes);

  // In host byte order.
  [[nodiscard]] std::uint32_t get_destination_address() const;
  [[nodiscard]] std::size_t get_segment_count() const;
  // The size of the IP packets that segments [begin_index, end_index) would be on a link.
  [[nodiscard]] std::size_t get_wire_byte_count(std::size_t begin_index,
                                                std::size_t end_index) const;
  // Returns a packet in the same format with the non-empty range of segments.
  [[nodiscard]] std::string copy_segments(std::size_t begin_index, std::size_t end_index) const;

 private:
  [[nodiscard]] std::string_view get_payload(std::size_t begin_index, std::size_t end_index) const;

  std::string_view bytes_;
  OffloadHeader offload_;
  std::size_t transport_offset_ = 0;
  std::size_t payload_offset_ = 0;
  std::size_t segment_byte_count_ = 0;
};

}  // namespace quorate::emulator

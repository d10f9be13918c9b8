#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "transport/packet.h"

namespace quorate {

// Path MTU discovery for the two directions between a pair of nodes (RFC 8899). Each announcement
// is followed by probes that are padded to candidate sizes, and the peer's announcements name the
// largest size that keeps arriving. That finds black holes as well as larger paths, without ICMP.
// All sizes are of the UDP payload.
class PathMtu {
 public:
  // Over IPv6, these fit MTUs of 1,024, 1,200, 1,280, 1,360 and 1,420.
  static constexpr std::array<std::size_t, 5> candidate_byte_counts{
      min_datagram_byte_count, 1152, 1232, 1312, max_datagram_byte_count};

  // The direction from the peer.
  void record_announcement();
  void record_probe(std::size_t byte_count);
  // Zero if no probe arrives.
  [[nodiscard]] std::size_t get_received_byte_count() const;

  // The direction to the peer. `byte_count` is the peer's get_received_byte_count().
  void record_confirmation(std::size_t byte_count);
  [[nodiscard]] std::size_t get_datagram_byte_count() const {
    return candidate_byte_counts[confirmed_index_];
  }
  // The size in use and all larger ones.
  [[nodiscard]] std::span<const std::size_t> list_probe_byte_counts() const {
    return std::span(candidate_byte_counts).subspan(confirmed_index_);
  }

 private:
  // Per candidate: the announcements that may still arrive without a probe of at least that size.
  std::array<int, candidate_byte_counts.size()> remaining_announcement_counts_{};
  std::size_t confirmed_index_ = 0;
};

}  // namespace quorate

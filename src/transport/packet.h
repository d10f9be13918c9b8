#pragma once

// The plaintext of a datagram. See docs/formats/transport.md.

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/codec.h"
#include "common/delays.h"
#include "common/identifiers.h"
#include "common/time.h"
#include "transport/network.h"
#include "transport/packet_cipher.h"

namespace quorate {

// Fits an MTU of 1420, the usual one in a WireGuard tunnel, over IPv6.
inline constexpr std::size_t max_datagram_byte_count = 1372;
// Every path must carry this size.
inline constexpr std::size_t min_datagram_byte_count = 976;
inline constexpr std::size_t packet_header_byte_count = 33;
inline constexpr std::size_t shard_header_byte_count = 13;
inline constexpr std::size_t shard_overhead_byte_count =
    cipher_overhead_byte_count + packet_header_byte_count + shard_header_byte_count;
inline constexpr std::size_t max_shard_byte_count =
    max_datagram_byte_count - shard_overhead_byte_count;
inline constexpr std::size_t max_data_shard_count = 40;
inline constexpr std::size_t max_parity_shard_count = 8;
// Limit on the span of unacknowledged block numbers in one channel.
inline constexpr std::size_t max_outstanding_block_count = 2048;
// With this many, a report still fits one datagram.
inline constexpr std::size_t max_peer_count = 32;

inline constexpr std::array reliable_channels{Channel::stream, Channel::transfer};

// Names the state that a node keeps for one peer. It changes when the node restarts, and when the
// peer is removed and added again, which tells the peer that block numbers start over.
using SessionId = Identifier<struct SessionIdTag>;

enum class PacketType : std::uint8_t { shard, report, probe };

// Fixed-width, like ShardHeader, so that the datagrams of one block have equal sizes.
struct PacketHeader {
  PacketType type = PacketType::probe;
  NodeId source;
  NodeId destination;
  SessionId session_id;
  MonotonicTime send_time;  // On the source's clock.
};

// A block is a sequence of fragments, cut into equal data shards and followed by parity shards.
struct ShardHeader {
  Channel channel = Channel::control;
  std::uint64_t block_number = 0;
  // The sender will never again send a block below block_number - retained_block_count.
  std::uint16_t retained_block_count = 0;
  std::uint8_t data_shard_count = 0;
  std::uint8_t shard_index = 0;
};

// All or part of a message.
struct Fragment {
  std::size_t message_byte_count = 0;
  std::size_t offset = 0;
  std::string_view bytes;
};
inline constexpr std::size_t max_fragment_header_byte_count = 13;

// The complete blocks of one reliable channel.
struct BlockAcknowledgement {
  std::uint64_t next_block_number = 0;  // No earlier block is needed.
  std::string bitmap;                   // Bit i stands for block next_block_number + i.

  void add_block(std::uint64_t block_number);
  [[nodiscard]] bool contains_block(std::uint64_t block_number) const;
  void serialize(auto& archive) { archive(next_block_number, bitmap); }
};

// What the report's source has received from one session of its destination.
struct Feedback {
  SessionId session_id;
  // The latest send time seen, and when that packet arrived on the report source's clock.
  MonotonicTime latest_send_time;
  MonotonicTime latest_arrival_time;
  // sent_shard_count of the latest report received, and the shards received before that report.
  std::uint64_t expected_shard_count = 0;
  std::uint64_t received_shard_count = 0;
  std::array<BlockAcknowledgement, reliable_channels.size()> acknowledgements;

  void serialize(auto& archive) {
    archive(session_id, latest_send_time, latest_arrival_time, expected_shard_count,
            received_shard_count, acknowledgements[0], acknowledgements[1]);
  }
};

// The link state that a node advertises to one peer.
struct LinkState {
  // Packets from the peer arrive directly.
  bool is_receiving_directly = false;
  // The nodes that this one can send to directly.
  std::vector<NodeId> neighbors;

  void serialize(auto& archive) { archive(is_receiving_directly, neighbors); }
};

// A node announces this for each link on which it receives.
struct InboundDelay {
  NodeId source;
  // From the send time on the source's clock to the processing on the receiver's. In a sum over a
  // route, the relay's clock cancels out, so the routes between two nodes are comparable.
  Duration delay{};
  // The receiver's own stream to `source` has a queue delay.
  bool has_outbound_queue = false;

  void serialize(auto& archive) { archive(source, delay, has_outbound_queue); }
};

// What a node tells every peer once per delay_interval.
struct DelayAnnouncement {
  std::vector<InboundDelay> inbound_delays;
  // Release 0.5.0 neither sends nor reads it.
  std::optional<HostTail> host_tail;
};

// Sent periodically to every peer, along the same route as the shards.
struct Report {
  LinkState link_state;
  std::uint64_t sent_shard_count = 0;
  bool has_outstanding_blocks = false;
  Feedback feedback;

  void serialize(auto& archive) {
    archive(link_state, sent_shard_count, has_outstanding_blocks, feedback);
  }
};

// The read functions throw DecodeError on malformed input or a value beyond its limit.
void write_packet_header(Encoder& encoder, const PacketHeader& header);
PacketHeader read_packet_header(Decoder& decoder);
void write_shard_header(Encoder& encoder, const ShardHeader& header);
// The rest of the input is the shard, whose size this also checks.
ShardHeader read_shard_header(Decoder& decoder);
Report read_report(Decoder& decoder);
DelayAnnouncement read_delay_announcement(Decoder& decoder);
void write_fragment(Encoder& encoder, const Fragment& fragment);
// Empty at the end of the block or of its fragments.
std::optional<Fragment> read_fragment(Decoder& decoder);

}  // namespace quorate

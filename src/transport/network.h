#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include <absl/functional/any_invocable.h>

#include "common/cluster_version.h"
#include "common/delays.h"
#include "common/executor.h"
#include "common/identifiers.h"
#include "common/shared_bytes.h"

namespace quorate {

enum class Channel : std::uint8_t {
  // Small cumulative messages. Unordered; never delayed by data or by an earlier lost message.
  control,
  // Submissions, ordered batches and urgent catch-up, in order per sender.
  stream,
  // State-transfer chunks, in order per sender. They yield bandwidth to the stream.
  transfer,
};

inline constexpr std::size_t channel_count = 3;

constexpr std::size_t get_channel_index(Channel channel) {
  return static_cast<std::size_t>(channel);
}

// Limit on one message of the stream or transfer channel.
inline constexpr std::size_t max_message_byte_count = (std::size_t{256} + 16) << 20U;
// Limit on one send or receive queue, whatever the memory budget.
inline constexpr std::size_t max_queue_byte_count = std::size_t{64} << 20U;
// Limit on one message of the control channel.
inline constexpr std::size_t max_control_message_byte_count = std::size_t{32} << 10U;

struct PeerAddress {
  NodeId id;
  std::string name;
  std::string site;
  std::string address;  // host:port

  friend bool operator==(const PeerAddress&, const PeerAddress&) = default;
};

// Best-effort messaging between authenticated nodes. Messages are never corrupted, but may be lost:
// queues are bounded, and drop messages when full or when the destination is unreachable.
// Unless a method says otherwise, it is called, and the receiver is invoked, on the protocol
// thread's executor.
class Network {
 public:
  using Receiver = absl::AnyInvocable<void(NodeId sender, SharedBytes message)>;

  virtual ~Network() = default;

  // Never blocks and never invokes the receiver. Ignores unknown destinations and the local node.
  // One call with several destinations is cheaper than several calls, but its messages can be
  // reordered or repeated when a route changes. On the stream and transfer channels, the first
  // bytes 2 and 3 are reserved, except that a result of compress_message() arrives decompressed.
  virtual void send(std::span<const NodeId> destinations, Channel channel, SharedBytes message) = 0;
  // Replaces the set of nodes that may exchange messages with this one. May include the local node.
  virtual void set_peers(std::vector<PeerAddress> peers) = 0;
  // For a node whose configuration may be outdated. While it is enabled, a peer that does not
  // answer at its address is also dialed at the one that it announces, and nodes outside
  // set_peers() that have a certificate of this cluster are collected.
  virtual void set_discovery_enabled(bool /*is_enabled*/) {}
  virtual std::vector<PeerAddress> take_discovered_peers() { return {}; }
  // True if, since the previous call, a peer that had accepted this process has refused it as a
  // node outside its configuration.
  virtual bool take_removal_notice() { return false; }
  // Later dials carry `payload`, of at most 1 KiB.
  virtual void set_handshake_payload(const std::string& /*payload*/) {}
  // The latest from each node of this cluster that has dialed since the previous call, whether it
  // is in set_peers() or not.
  virtual std::map<NodeId, std::string> take_handshake_payloads() { return {}; }
  // Later handshakes with a release that does not support `version` fail, and tell it why.
  virtual void set_cluster_version(ClusterVersion /*version*/) {}
  virtual void set_receiver(Receiver receiver) = 0;
  // True while no packet of `peer` has arrived, on any route, for unusually long.
  [[nodiscard]] virtual bool is_peer_silent(NodeId peer) const = 0;
  // The current delays of this host and of its routes. sync_duration is zero.
  [[nodiscard]] virtual NodeDelays get_delays() const { return {}; }
};

}  // namespace quorate

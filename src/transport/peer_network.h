#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "runtime/epoll_loop.h"
#include "transport/admin.h"
#include "transport/network.h"
#include "transport/tls_credentials.h"

namespace quorate {

struct PeerNetworkOptions {
  std::string cluster_name;
  // The node listens on local_node.address, for TCP and for UDP.
  PeerAddress local_node;
  // Must hold the certificate of local_node.name in cluster_name, with `role`.
  std::shared_ptr<TlsCredentials> credentials;
  // Invoked on the protocol thread's executor.
  AdminHandler admin_handler;
  // The memory budget's share for one queue. At most max_queue_byte_count.
  std::size_t queue_byte_limit = max_queue_byte_count;
  // Unless it is empty, the node listens here instead, and still announces local_node.address.
  std::string listen_address;
  // CertificateRole::replica for a node of that kind, which must not call set_peers().
  CertificateRole role = CertificateRole::node;
};

// Counters run from process start.
struct LinkStatistics {
  NodeId peer;
  std::string peer_name;
  // Messages currently reach the peer, directly or through relay_name.
  bool is_connected = false;
  std::string relay_name;  // Empty if the route is direct.
  std::optional<Duration> round_trip_time;
  Duration silence_timeout{};
  std::size_t datagram_byte_count = 0;  // The largest that the route is known to carry.
  std::uint64_t sent_byte_count = 0;
  std::uint64_t received_byte_count = 0;
  // The part of sent_byte_count that TLS streams have carried.
  std::uint64_t streamed_byte_count = 0;
  std::uint64_t dropped_message_count = 0;
  std::uint64_t retransmitted_packet_count = 0;
  // Why the latest connection attempt failed; empty once one succeeds.
  std::string last_error;
};

// The production Network: mutually authenticated, encrypted links. A thread of its own serves
// them on the sequencer and under heavy traffic. Otherwise the protocol thread does, which saves
// two wake-ups per message (journal/commit-pipeline.md).
class PeerNetwork : public Network {
 public:
  // Binds the peer address. May be called on any thread. `protocol_executor` must outlive the
  // result. Stop that executor before destroying the result.
  static absl::StatusOr<std::unique_ptr<PeerNetwork>> start(PeerNetworkOptions options,
                                                            EpollLoop& protocol_executor);

  // One element per peer. Thread-safe.
  [[nodiscard]] virtual std::vector<LinkStatistics> get_link_statistics() const = 0;
  // See TreeNetwork. It shares the peer port.
  [[nodiscard]] virtual Network& get_tree_network() = 0;
};

}  // namespace quorate

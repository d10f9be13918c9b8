#pragma once

#include <memory>

#include "transport/network.h"

namespace quorate::simulation {

// Runs the transport's protocol, without its sockets and keys, on the messages of `packet_network`.
// That adds parity, retransmission, relays, forwarders, compression and the detection of silence.
// The references must outlive the result, and `executor` must be stopped before its destruction.
[[nodiscard]] std::unique_ptr<Network> make_datagram_endpoint(Network& packet_network,
                                                              Executor& executor,
                                                              const Clock& clock,
                                                              PeerAddress local_node,
                                                              BootId boot_id);

}  // namespace quorate::simulation

#pragma once

#include <memory>

#include "transport/network.h"
#include "transport/tls_credentials.h"

namespace quorate {

class TlsConnection;

// The links between nodes of kind "replica" and their parents: one TLS connection each, which the
// child dials. They are outside the voters' mesh, and have a thread of their own.
//
// set_peers() names the nodes that this one dials, and is_peer_silent() is true for one whose last
// connection has failed. Any other destination must have dialed this node. All channels share the
// connection, and arrive in order.
class TreeNetwork : public Network {
 public:
  // Call it on the connection's thread. Replaces the child's previous connection.
  virtual void accept_connection(NodeId child, std::shared_ptr<TlsConnection> connection) = 0;
  // Ends the thread and destroys every connection. Only accept_connection() may follow.
  virtual void close_network() = 0;
};

[[nodiscard]] std::unique_ptr<TreeNetwork> make_tree_network(
    std::shared_ptr<TlsCredentials> credentials, Executor& protocol_executor);

}  // namespace quorate

#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include <absl/status/statusor.h>

#include "transport/admin.h"
#include "transport/network.h"
#include "transport/packet_cipher.h"
#include "transport/socket_address.h"
#include "transport/tls_credentials.h"

namespace quorate {

class TlsConnection;

// The outcome of one handshake: a key for the client's datagrams to the server.
struct KeyAgreement {
  PacketKey key;
  BootId remote_boot_id;
  SocketAddress remote_address;
  ClusterVersion remote_cluster_version = latest_cluster_version;
  // The peer_address in the remote node's own file.
  std::string announced_address;
  // Of the remote node's Hello.
  std::string payload;
};

enum class PeerAdmission : std::uint8_t {
  accepted,
  not_configured,
  // Its release does not support the cluster version.
  outdated,
  // The local node has not read its configuration from its log yet.
  starting,
  // Another process runs under that name, at the configured address.
  duplicate,
};

// The TCP side of the peer port: key agreements with peers, transfer streams and administrative
// calls. It has its own threads, so that handshakes and bulk data never delay datagrams.
// Thread-safe.
class ConnectionService {
 public:
  // Invoked on the service's threads.
  class Listener {
   public:
    virtual ~Listener() = default;
    // `peer` is as the remote node announces itself.
    virtual PeerAdmission accept_key(const PeerAddress& peer, const KeyAgreement& agreement) = 0;
    virtual void handle_dial_success(const PeerAddress& peer, const KeyAgreement& agreement) = 0;
    virtual void handle_dial_failure(const PeerAddress& peer, std::string reason) = 0;
    // Precedes handle_dial_failure() if the peer has answered with PeerAdmission::not_configured.
    virtual void handle_not_configured_reply(const PeerAddress& peer) = 0;
    virtual void handle_admin_request(std::string request, AdminConnectionToken connection,
                                      AdminResponder responder) = 0;
    // From a node of kind "replica", after the exchange of hellos.
    virtual void accept_tree_connection(NodeId child,
                                        std::shared_ptr<TlsConnection> connection) = 0;
    virtual bool is_peer_configured(NodeId peer) = 0;
    // Returns false if the message must be offered again later.
    virtual bool deliver_stream_message(NodeId sender, const SharedBytes& message) = 0;
  };

  // Binds `listen_address`, and announces the address of `local_node`. `listener` must outlive the
  // result.
  static absl::StatusOr<std::unique_ptr<ConnectionService>> create(
      const PeerAddress& local_node, const std::string& listen_address,
      std::shared_ptr<TlsCredentials> credentials, BootId boot_id, std::size_t queue_byte_limit,
      Listener& listener);
  virtual ~ConnectionService() = default;

  virtual void start() = 0;
  // Starts one handshake, unless two with that peer are connected and still in progress.
  virtual void dial(PeerAddress peer, std::string payload) = 0;
  // Starts to connect the transfer streams to `peer`, unless they exist or have just failed.
  virtual void open_streams(const PeerAddress& peer) = 0;
  // Returns false unless those streams are connected.
  virtual bool send_on_streams(NodeId peer, const SharedBytes& message) = 0;
  virtual void close_streams(NodeId peer) = 0;
  [[nodiscard]] virtual SocketAddress get_local_address() const = 0;
};

}  // namespace quorate

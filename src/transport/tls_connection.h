#pragma once

#include <functional>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>

#include <boost/asio/awaitable.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>

#include "common/cluster_version.h"
#include "transport/handshake.h"
#include "transport/host_resolver.h"
#include "transport/packet_cipher.h"
#include "transport/tls_credentials.h"

namespace quorate {

// A connection failed or was refused.
class ConnectionError : public std::runtime_error {
 public:
  explicit ConnectionError(absl::Status status)
      : std::runtime_error(std::string(status.message())), status_(std::move(status)) {}
  [[nodiscard]] const absl::Status& get_status() const { return status_; }

 private:
  absl::Status status_;
};

template <typename T>
T get_value_or_throw(absl::StatusOr<T> result) {
  if (!result.ok()) {
    throw ConnectionError(result.status());
  }
  return *std::move(result);
}

// A mutually authenticated connection that carries length-prefixed frames. Must be used on its
// socket's thread. The coroutines throw ConnectionError.
class TlsConnection {
 public:
  template <typename T>
  using Awaitable = boost::asio::awaitable<T>;

  TlsConnection(boost::asio::ip::tcp::socket socket, const TlsCredentials& credentials);

  // Closes the connection after `timeout`, unless this method is called again before then.
  void set_timeout(Duration timeout);
  void cancel_timeout();
  // Pending and later operations fail with `reason`.
  void close(absl::Status reason);
  // Hands the connection to the thread of `io_context`, and cancels the timeout. The previous
  // context must outlive the connection. Precondition: no operation is pending.
  void move_to_context(boost::asio::io_context& io_context);

  // Invokes `handle_input` when bytes or the end of the connection arrive, unless it is cancelled.
  void watch_for_input(std::function<void()> handle_input);
  void cancel_input_watch();

  // Connects to `address`, and checks that it is the node `node_name`. `resolver` must outlive the
  // call.
  Awaitable<void> authenticate_node(std::string node_name, std::string address,
                                    HostResolver* resolver);
  // The same, followed by an exchange of hellos.
  Awaitable<Hello> connect(std::string node_name, std::string address, Hello local_hello,
                           HostResolver* resolver);
  // True if the result of connect(), or its error, is the authenticated node's own answer.
  [[nodiscard]] bool has_received_hello_reply() const { return has_received_hello_reply_; }
  // Completes the server's side of the TLS handshake and returns the client's identity.
  Awaitable<Identity> accept();

  Awaitable<std::string> read_frame(std::size_t max_byte_count);
  Awaitable<void> write_frame(std::string_view frame);

  // Both ends derive the same key, which protects the client's datagrams to the server.
  [[nodiscard]] PacketKey export_packet_key();
  // The latest version that the releases of both ends support.
  [[nodiscard]] ClusterVersion get_common_cluster_version();
  // The name in the remote certificate, even an untrusted one. Empty for another cluster's.
  [[nodiscard]] const std::string& get_claimed_name() const { return claimed_name_; }
  [[nodiscard]] const boost::asio::ip::tcp::endpoint& get_remote_endpoint() const {
    return remote_endpoint_;
  }
  // Whether the TCP connection has been established.
  [[nodiscard]] bool has_connected() const { return remote_endpoint_.port() != 0; }
  // Restricts connect() to addresses of this protocol's family.
  void set_address_family(boost::asio::ip::tcp protocol) { address_family_ = protocol.family(); }
  // Lets connect() accept a node of kind "replica" too.
  void accept_replica_as_server() { accepts_replica_ = true; }
  // Selects BBR unless the kernel refuses it, and keeps little unsent data in the kernel, where no
  // later frame could pass it. Call once connected.
  void tune_for_long_links();

 private:
  Awaitable<HostResolver::Addresses> resolve_host(std::string host, HostResolver* resolver);
  Awaitable<void> connect_socket(std::string address, HostResolver* resolver);
  Awaitable<Identity> run_handshake(boost::asio::ssl::stream_base::handshake_type type);
  bool verify_certificate(bool is_trusted, X509_STORE_CTX& context);
  void throw_if_failed(const boost::system::error_code& error) const;

  std::string cluster_name_;
  boost::asio::ssl::stream<boost::asio::ip::tcp::socket> stream_;
  // Shared, so that a wait that is queued on a previous thread finds it replaced.
  std::shared_ptr<boost::asio::steady_timer> timer_;
  boost::asio::ip::tcp::endpoint remote_endpoint_;
  int address_family_ = AF_UNSPEC;
  absl::Status failure_;
  bool accepts_replica_ = false;
  bool has_received_hello_reply_ = false;
  std::string claimed_name_;
};

}  // namespace quorate

#include "transport/tls_connection.h"

#include <array>
#include <tuple>
#include <vector>

#include <absl/strings/escaping.h>
#include <boost/asio/read.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <netinet/tcp.h>

#include "common/assert.h"
#include "common/codec.h"
#include "transport/openssl.h"
#include "transport/socket_address.h"

namespace quorate {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr Duration lookup_poll_interval = std::chrono::milliseconds(5);
// TCP does not discover an MTU without ICMP. Announced by the client, this size keeps both
// directions within the smallest supported MTU of 1,024, after the headers of IPv6 and TCP.
constexpr int max_segment_byte_count = 1024 - 40 - 20;

auto store_error(boost::system::error_code& error) {
  return asio::redirect_error(asio::use_awaitable, error);
}

}  // namespace

TlsConnection::TlsConnection(tcp::socket socket, const TlsCredentials& credentials)
    : cluster_name_(credentials.get_identity().cluster_name),
      stream_(std::move(socket), SSL_new(credentials.get_peer_context().get())),
      timer_(std::make_shared<asio::steady_timer>(stream_.get_executor())) {
  stream_.set_verify_callback([this](bool is_trusted, asio::ssl::verify_context& context) {
    return verify_certificate(is_trusted, *context.native_handle());
  });
  boost::system::error_code ignored;
  remote_endpoint_ = stream_.next_layer().remote_endpoint(ignored);
}

void TlsConnection::set_timeout(Duration timeout) {
  timer_->expires_after(timeout);
  timer_->async_wait(
      [this, weak_timer = std::weak_ptr(timer_), timeout](boost::system::error_code) {
        // A handler that was already queued cannot be cancelled, so the expiry time decides.
        const auto timer = weak_timer.lock();
        if (timer && timer->expiry() <= std::chrono::steady_clock::now()) {
          close(absl::DeadlineExceededError(
              fmt::format("timed out after {} ms", timeout / std::chrono::milliseconds(1))));
        }
      });
}

void TlsConnection::cancel_timeout() {
  timer_->expires_at(asio::steady_timer::time_point::max());
}

void TlsConnection::close(absl::Status reason) {
  failure_.Update(std::move(reason));
  boost::system::error_code ignored;
  std::ignore = stream_.next_layer().close(ignored);
}

void TlsConnection::move_to_context(asio::io_context& io_context) {
  timer_ = std::make_shared<asio::steady_timer>(io_context);
  // After an error the socket is closed, which the next operation reports.
  boost::system::error_code ignored;
  tcp::socket socket(io_context);
  std::ignore =
      socket.assign(remote_endpoint_.protocol(), stream_.next_layer().release(ignored), ignored);
  stream_.next_layer() = std::move(socket);
}

void TlsConnection::watch_for_input(std::function<void()> handle_input) {
  // Unlike a wait for readiness, a peek never completes without input.
  auto byte = std::make_unique<char>();
  const asio::mutable_buffer buffer(byte.get(), 1);
  stream_.next_layer().async_receive(
      buffer, tcp::socket::message_peek,
      [byte = std::move(byte), handle_input = std::move(handle_input)](
          boost::system::error_code error, std::size_t) {
        if (error != asio::error::operation_aborted) {
          handle_input();
        }
      });
}

void TlsConnection::cancel_input_watch() {
  boost::system::error_code ignored;
  std::ignore = stream_.next_layer().cancel(ignored);
}

asio::awaitable<void> TlsConnection::authenticate_node(std::string node_name, std::string address,
                                                       HostResolver* resolver) {
  co_await connect_socket(std::move(address), resolver);
  const Identity identity = co_await run_handshake(asio::ssl::stream_base::client);
  const bool has_expected_role = identity.role == CertificateRole::node ||
                                 (identity.role == CertificateRole::replica && accepts_replica_);
  if (!has_expected_role || identity.name != node_name) {
    throw ConnectionError(absl::PermissionDeniedError(
        fmt::format(R"(the certificate identifies {} "{}", expected node "{}")",
                    get_role_name(identity.role), absl::CEscape(identity.name), node_name)));
  }
}

asio::awaitable<Hello> TlsConnection::connect(std::string node_name, std::string address,
                                              Hello local_hello, HostResolver* resolver) {
  co_await authenticate_node(node_name, std::move(address), resolver);
  // Such a release may be unable to decode a node's Hello. An administrator's is the same in all.
  if (local_hello.boot_id && get_common_cluster_version() < min_member_cluster_version) {
    throw ConnectionError(absl::FailedPreconditionError(describe_outdated_release(node_name)));
  }
  const std::string hello = encode(local_hello);
  co_await write_frame(hello);
  const std::string reply = co_await read_frame(max_hello_byte_count);
  has_received_hello_reply_ = true;
  co_return get_value_or_throw(decode_hello(get_value_or_throw(decode_result(reply))));
}

asio::awaitable<Identity> TlsConnection::accept() {
  return run_handshake(asio::ssl::stream_base::server);
}

asio::awaitable<HostResolver::Addresses> TlsConnection::resolve_host(std::string host,
                                                                     HostResolver* resolver) {
  boost::system::error_code error;
  if (const auto numeric_address = asio::ip::make_address(host, error); !error) {
    co_return HostResolver::Addresses{numeric_address};
  }
  const HostResolver::Lookup lookup = resolver->start_lookup(host);
  asio::steady_timer poll_timer(stream_.get_executor());
  for (Duration wait_duration{0}; failure_.ok(); wait_duration += lookup_poll_interval) {
    if (auto addresses = resolver->poll_lookup(host, lookup, wait_duration)) {
      co_return get_value_or_throw(*std::move(addresses));
    }
    poll_timer.expires_after(lookup_poll_interval);
    co_await poll_timer.async_wait(store_error(error));
  }
  throw ConnectionError(absl::Status(
      failure_.code(),
      fmt::format("the look-up of host \"{}\": {}", host, std::string(failure_.message()))));
}

asio::awaitable<void> TlsConnection::connect_socket(std::string address, HostResolver* resolver) {
  const HostAndPort target = get_value_or_throw(parse_host_and_port(address));
  boost::system::error_code error;
  std::vector<tcp::endpoint> endpoints;
  for (const asio::ip::address& host_address : co_await resolve_host(target.host, resolver)) {
    endpoints.emplace_back(host_address, target.port);
  }
  std::erase_if(endpoints, [&](const tcp::endpoint& endpoint) {
    return address_family_ != AF_UNSPEC && endpoint.protocol().family() != address_family_;
  });
  if (endpoints.empty()) {
    throw ConnectionError(absl::FailedPreconditionError(
        fmt::format("host \"{}\" has no IPv{} address, which the local peer_address requires",
                    target.host, address_family_ == AF_INET ? 4 : 6)));
  }
  tcp::socket& socket = stream_.next_layer();
  for (const tcp::endpoint& endpoint : endpoints) {
    throw_if_failed({});
    remote_endpoint_ = endpoint;
    socket = tcp::socket(stream_.get_executor());
    error = socket.open(endpoint.protocol(), error);
    if (!error) {
      setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_MAXSEG, &max_segment_byte_count,
                 sizeof(max_segment_byte_count));
      co_await socket.async_connect(endpoint, store_error(error));
    }
    if (!error) {
      break;
    }
  }
  throw_if_failed(error);
}

void TlsConnection::tune_for_long_links() {
  constexpr int max_unsent_byte_count = 64 << 10;
  setsockopt(stream_.next_layer().native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT,
             &max_unsent_byte_count, sizeof(max_unsent_byte_count));
  constexpr std::string_view name = "bbr";
  setsockopt(stream_.next_layer().native_handle(), IPPROTO_TCP, TCP_CONGESTION, name.data(),
             name.size());
}

asio::awaitable<Identity> TlsConnection::run_handshake(
    asio::ssl::stream_base::handshake_type type) {
  boost::system::error_code error;
  error = stream_.next_layer().set_option(tcp::no_delay(true), error);
  throw_if_failed(error);
  co_await stream_.async_handshake(type, store_error(error));
  throw_if_failed(error);
  const X509* certificate = SSL_get0_peer_certificate(stream_.native_handle());
  QUORATE_ASSERT(certificate != nullptr, "the peer context requires a certificate");
  co_return get_value_or_throw(get_certificate_identity(*certificate));
}

bool TlsConnection::verify_certificate(bool is_trusted, X509_STORE_CTX& context) {
  // Another cluster has another authority as well; its name is the more useful diagnosis.
  const std::string cluster_name =
      get_subject_attribute(*X509_STORE_CTX_get0_cert(&context), NID_organizationName);
  if (cluster_name != cluster_name_) {
    failure_.Update(absl::PermissionDeniedError(
        fmt::format(R"(the remote certificate has cluster_name "{}", expected "{}")",
                    absl::CEscape(cluster_name), cluster_name_)));
    return false;
  }
  claimed_name_ = get_subject_attribute(*X509_STORE_CTX_get0_cert(&context), NID_commonName);
  if (!is_trusted) {
    failure_.Update(absl::PermissionDeniedError(
        fmt::format("the remote certificate is not trusted: {}",
                    X509_verify_cert_error_string(X509_STORE_CTX_get_error(&context)))));
  }
  return is_trusted;
}

asio::awaitable<std::string> TlsConnection::read_frame(std::size_t max_byte_count) {
  boost::system::error_code error;
  std::uint32_t byte_count = 0;
  co_await asio::async_read(stream_, asio::buffer(&byte_count, sizeof(byte_count)),
                            store_error(error));
  throw_if_failed(error);
  if (byte_count > max_byte_count) {
    throw ConnectionError(absl::ResourceExhaustedError(
        fmt::format("frame of {} bytes exceeds the limit of {}", byte_count, max_byte_count)));
  }
  std::string frame(byte_count, '\0');
  co_await asio::async_read(stream_, asio::buffer(frame), store_error(error));
  throw_if_failed(error);
  co_return frame;
}

asio::awaitable<void> TlsConnection::write_frame(std::string_view frame) {
  const auto byte_count = static_cast<std::uint32_t>(frame.size());
  const std::array<asio::const_buffer, 2> buffers{asio::buffer(&byte_count, sizeof(byte_count)),
                                                  asio::buffer(frame)};
  boost::system::error_code error;
  co_await asio::async_write(stream_, buffers, store_error(error));
  throw_if_failed(error);
}

PacketKey TlsConnection::export_packet_key() {
  constexpr std::string_view label = "EXPERIMENTAL quorate packet key";
  PacketKey key;
  if (SSL_export_keying_material(stream_.native_handle(), reinterpret_cast<unsigned char*>(&key),
                                 sizeof(key), label.data(), label.size(), nullptr, 0, 0) != 1) {
    throw ConnectionError(absl::InternalError("cannot export a key: " + take_openssl_error()));
  }
  return key;
}

ClusterVersion TlsConnection::get_common_cluster_version() {
  const unsigned char* protocol = nullptr;
  unsigned byte_count = 0;
  SSL_get0_alpn_selected(stream_.native_handle(), &protocol, &byte_count);
  return byte_count == 0 ? ClusterVersion::v1 : ClusterVersion(protocol[byte_count - 1] - '0');
}

void TlsConnection::throw_if_failed(const boost::system::error_code& error) const {
  if (!failure_.ok()) {
    throw ConnectionError(failure_);
  }
  if (error) {
    const bool is_closed = error == asio::error::eof || error == asio::ssl::error::stream_truncated;
    throw ConnectionError(absl::UnavailableError(is_closed ? "the remote end closed the connection"
                                                           : error.message()));
  }
}

}  // namespace quorate

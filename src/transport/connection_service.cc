#include "transport/connection_service.h"

#include <algorithm>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "runtime/thread_name.h"
#include "transport/tls_connection.h"

namespace quorate {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using namespace std::chrono_literals;

constexpr Duration handshake_timeout = 5s;
constexpr std::size_t max_unauthenticated_connection_count = 128;
// Without this limit, a slow node starts handshakes faster than it completes them, and all of them
// time out. Attempts that have not connected cost nothing, and find a healed link at once.
constexpr std::ptrdiff_t max_connected_dial_count_per_peer = 2;
constexpr std::size_t max_admin_connection_count = 64;
constexpr Duration admin_idle_timeout = 10min;
constexpr Duration accept_retry_delay = 100ms;
constexpr Duration refusal_log_interval = 10s;

// Posts to the service's thread for as long as the service exists. Thread-safe.
class Mailbox {
 public:
  explicit Mailbox(asio::io_context& io_context) : io_context_(&io_context) {}

  void post(auto handler) {
    const std::lock_guard lock(mutex_);
    if (io_context_ != nullptr) {
      asio::post(*io_context_, std::move(handler));
    }
  }
  void close() {
    const std::lock_guard lock(mutex_);
    io_context_ = nullptr;
  }

 private:
  std::mutex mutex_;
  asio::io_context* io_context_;
};

struct PendingCall {
  asio::steady_timer completion;  // Cancelled when response_frame is set.
  std::string response_frame;
};

// Completes a PendingCall; with an error if it is destroyed before it is invoked.
class CallResponder {
 public:
  CallResponder(std::shared_ptr<Mailbox> mailbox, std::weak_ptr<PendingCall> call)
      : mailbox_(std::move(mailbox)), call_(std::move(call)) {}
  CallResponder(CallResponder&&) = default;
  ~CallResponder() { (*this)(absl::UnavailableError("the node discarded the request")); }

  void operator()(absl::StatusOr<std::string> response) {
    if (!mailbox_) {
      return;
    }
    if (response.ok() && response->size() > max_admin_message_byte_count) {
      response =
          absl::ResourceExhaustedError(fmt::format("response of {} bytes exceeds the limit of {}",
                                                   response->size(), max_admin_message_byte_count));
    }
    std::exchange(mailbox_, nullptr)
        ->post([weak_call = call_, frame = encode_result(response)]() mutable {
          if (const auto call = weak_call.lock()) {
            call->response_frame = std::move(frame);
            call->completion.cancel();
          }
        });
  }

 private:
  std::shared_ptr<Mailbox> mailbox_;
  std::weak_ptr<PendingCall> call_;
};

SocketAddress to_socket_address(const tcp::endpoint& endpoint) {
  return {endpoint.data(), endpoint.size()};
}

class AsioConnectionService final : public ConnectionService {
 public:
  // Throws boost::system::system_error.
  AsioConnectionService(const HostAndPort& address, std::shared_ptr<TlsCredentials> credentials,
                        Hello hello, Listener& listener)
      : credentials_(std::move(credentials)),
        hello_(std::move(hello)),
        listener_(listener),
        local_endpoint_(*tcp::resolver(io_context_)
                             .resolve(address.host, std::to_string(address.port),
                                      tcp::resolver::numeric_service)
                             .begin()),
        acceptor_(io_context_, local_endpoint_) {}

  ~AsioConnectionService() override {
    mailbox_->close();
    io_context_.stop();
    if (thread_.joinable()) {
      thread_.join();
    }
  }

  void start() override {
    spawn_task(accept_connections());
    thread_ = std::thread([this] {
      set_thread_name("peer-tls");
      io_context_.run();
    });
  }

  void dial(PeerAddress peer) override {
    asio::post(io_context_, [this, peer = std::move(peer)] { spawn_task(agree_on_key(peer)); });
  }

  [[nodiscard]] SocketAddress get_local_address() const override {
    return to_socket_address(local_endpoint_);
  }

 private:
  void spawn_task(asio::awaitable<void> task) {
    asio::co_spawn(io_context_, std::move(task), [](const std::exception_ptr& exception) {
      if (exception) {
        std::rethrow_exception(exception);
      }
    });
  }

  asio::awaitable<void> agree_on_key(PeerAddress peer) {
    std::list<const TlsConnection*>& dials = dials_by_peer_[peer.id];
    if (std::ranges::count_if(dials, &TlsConnection::has_connected) >=
        max_connected_dial_count_per_peer) {
      co_return;
    }
    const auto connection =
        std::make_shared<TlsConnection>(tcp::socket(io_context_), *credentials_);
    dials.push_back(connection.get());
    const absl::Cleanup remove_entry = [&] { dials.remove(connection.get()); };
    connection->set_timeout(handshake_timeout);
    connection->set_address_family(local_endpoint_.protocol());
    try {
      const Hello hello = co_await connection->connect(peer.name, peer.address, hello_, &resolver_);
      listener_.handle_dial_success(peer, export_agreement(*connection, hello));
    } catch (const ConnectionError& error) {
      if (connection->has_received_hello_reply() && absl::IsPermissionDenied(error.get_status())) {
        listener_.handle_not_configured_reply(peer);
      }
      listener_.handle_dial_failure(peer, error.what());
    }
  }

  static KeyAgreement export_agreement(TlsConnection& connection, const Hello& remote_hello) {
    return {connection.export_packet_key(), remote_hello.boot_id,
            to_socket_address(connection.get_remote_endpoint()),
            connection.get_common_cluster_version(), remote_hello.peer_address};
  }

  asio::awaitable<void> accept_connections() {
    asio::steady_timer retry_timer(io_context_);
    while (true) {
      boost::system::error_code error;
      tcp::socket socket =
          co_await acceptor_.async_accept(asio::redirect_error(asio::use_awaitable, error));
      if (error) {
        log_refusal(local_endpoint_, error.message());
        retry_timer.expires_after(accept_retry_delay);
        co_await retry_timer.async_wait(asio::use_awaitable);
      } else {
        spawn_task(
            serve_connection(std::make_shared<TlsConnection>(std::move(socket), *credentials_)));
      }
    }
  }

  asio::awaitable<void> serve_connection(std::shared_ptr<TlsConnection> connection) {
    bool is_established = false;
    try {
      connection->set_timeout(handshake_timeout);
      const Identity identity = co_await authenticate_client(connection);
      const std::string hello = co_await connection->read_frame(max_hello_byte_count);
      const absl::StatusOr<std::string> reply = admit_client(*connection, identity, hello);
      const std::size_t added_admin_count =
          reply.ok() && identity.role == CertificateRole::admin ? 1 : 0;
      admin_connection_count_ += added_admin_count;
      const absl::Cleanup release_slot = [&] { admin_connection_count_ -= added_admin_count; };
      const std::string reply_frame = encode_result(reply);
      co_await connection->write_frame(reply_frame);
      // Peers keep dialing a node that is starting, which needs no warning.
      if (absl::IsUnavailable(reply.status())) {
        co_return;
      }
      if (!reply.ok()) {
        throw ConnectionError(reply.status());
      }
      is_established = true;
      while (identity.role == CertificateRole::admin) {
        co_await serve_admin_call(*connection, connection);
      }
    } catch (const ConnectionError& error) {
      if (!is_established) {
        log_refusal(connection->get_remote_endpoint(), error.what());
      }
    }
  }

  asio::awaitable<Identity> authenticate_client(std::shared_ptr<TlsConnection> connection) {
    // Closing the oldest, rather than refusing the newest, keeps idle sockets from locking out
    // the cluster's own nodes.
    if (unauthenticated_connections_.size() == max_unauthenticated_connection_count) {
      unauthenticated_connections_.front()->close(absl::ResourceExhaustedError(fmt::format(
          "more than {} unauthenticated connections", max_unauthenticated_connection_count)));
      unauthenticated_connections_.pop_front();
    }
    unauthenticated_connections_.push_back(connection.get());
    const absl::Cleanup remove_entry = [&] {
      unauthenticated_connections_.remove(connection.get());
    };
    co_return co_await connection->accept();
  }

  // Returns the server's hello, or the reason for the refusal.
  absl::StatusOr<std::string> admit_client(TlsConnection& connection, const Identity& identity,
                                           std::string_view hello_frame) {
    const absl::StatusOr<Hello> hello = decode_hello(hello_frame);
    if (!hello.ok()) {
      return hello.status();
    }
    if (identity.role == CertificateRole::admin &&
        admin_connection_count_ == max_admin_connection_count) {
      return absl::ResourceExhaustedError(
          fmt::format("more than {} administrative connections", max_admin_connection_count));
    }
    const PeerAdmission admission =
        identity.role == CertificateRole::node
            ? listener_.accept_key(
                  {make_node_id(identity.name), identity.name, hello->site, hello->peer_address},
                  export_agreement(connection, *hello))
            : PeerAdmission::accepted;
    if (admission == PeerAdmission::starting) {
      return absl::UnavailableError(
          fmt::format(R"(node "{}" is starting)", credentials_->get_identity().name));
    }
    if (admission == PeerAdmission::outdated) {
      return absl::FailedPreconditionError(describe_outdated_release(identity.name));
    }
    if (admission == PeerAdmission::not_configured) {
      return absl::PermissionDeniedError(
          fmt::format(R"(node "{}" is not in the configuration of node "{}")",
                      absl::CEscape(identity.name), credentials_->get_identity().name));
    }
    if (admission == PeerAdmission::duplicate) {
      return absl::AlreadyExistsError(fmt::format(
          "another process runs as node {:?} at its configured address; stop the one on host {}",
          identity.name, connection.get_remote_endpoint().address().to_string()));
    }
    return connection.encode_hello(hello_);
  }

  asio::awaitable<void> serve_admin_call(TlsConnection& connection, AdminConnectionToken token) {
    connection.set_timeout(admin_idle_timeout);
    std::string request = co_await connection.read_frame(max_admin_message_byte_count);
    connection.cancel_timeout();
    const auto call = std::make_shared<PendingCall>(
        PendingCall{asio::steady_timer(io_context_, asio::steady_timer::time_point::max())});
    listener_.handle_admin_request(std::move(request), std::move(token),
                                   CallResponder(mailbox_, call));
    boost::system::error_code cancellation;
    co_await call->completion.async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
    connection.set_timeout(admin_idle_timeout);
    co_await connection.write_frame(call->response_frame);
  }

  void log_refusal(const tcp::endpoint& endpoint, std::string_view reason) {
    ++refusal_count_;
    const MonotonicTime now = SystemClock().get_monotonic_time();
    if (now >= next_refusal_log_time_) {
      next_refusal_log_time_ = now + refusal_log_interval;
      spdlog::warn("refused a peer port connection: address={} refusal_count={} reason={}",
                   endpoint.address().to_string(), refusal_count_, reason);
    }
  }

  const std::shared_ptr<TlsCredentials> credentials_;
  const Hello hello_;
  Listener& listener_;
  // Coroutines update these when io_context_ destroys them, so they are declared before it.
  std::list<TlsConnection*> unauthenticated_connections_;
  std::map<NodeId, std::list<const TlsConnection*>> dials_by_peer_;
  std::size_t admin_connection_count_ = 0;
  std::uint64_t refusal_count_ = 0;
  MonotonicTime next_refusal_log_time_;
  HostResolver resolver_;
  asio::io_context io_context_;
  const tcp::endpoint local_endpoint_;
  tcp::acceptor acceptor_;
  const std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>(io_context_);
  std::thread thread_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<ConnectionService>> ConnectionService::create(
    const PeerAddress& local_node, std::shared_ptr<TlsCredentials> credentials, BootId boot_id,
    Listener& listener) {
  const std::string& address = local_node.address;
  const absl::StatusOr<HostAndPort> host_and_port = parse_host_and_port(address);
  if (!host_and_port.ok()) {
    return host_and_port.status();
  }
  try {
    return std::make_unique<AsioConnectionService>(
        *host_and_port, std::move(credentials),
        Hello{.boot_id = boot_id, .peer_address = address, .site = local_node.site}, listener);
  } catch (const boost::system::system_error& error) {
    return absl::UnavailableError(
        fmt::format("cannot listen on peer_address {}: {}", address, error.code().message()));
  }
}

}  // namespace quorate

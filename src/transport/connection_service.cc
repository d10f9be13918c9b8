#include "transport/connection_service.h"

#include <algorithm>
#include <atomic>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "common/random.h"
#include "runtime/thread_name.h"
#include "transport/transfer_streams.h"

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
constexpr Duration stream_retry_interval = 1s;

// Posts to the service's threads for as long as the service exists. Thread-safe.
class Mailbox {
 public:
  void post(asio::io_context& io_context, auto handler) {
    const std::lock_guard lock(mutex_);
    if (!is_closed_) {
      asio::post(io_context, std::move(handler));
    }
  }
  void close() {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
  }

 private:
  std::mutex mutex_;
  bool is_closed_ = false;
};

struct PendingCall {
  asio::steady_timer completion;  // Cancelled when response_frame is set.
  std::string response_frame;
};

// Completes a PendingCall; with an error if it is destroyed before it is invoked.
class CallResponder {
 public:
  CallResponder(std::shared_ptr<Mailbox> mailbox, asio::io_context& io_context,
                std::weak_ptr<PendingCall> call)
      : mailbox_(std::move(mailbox)), io_context_(&io_context), call_(std::move(call)) {}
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
        ->post(*io_context_, [weak_call = call_, response = std::move(response)] {
          if (const auto call = weak_call.lock()) {
            call->response_frame = encode_result(response);
            call->completion.cancel();
          }
        });
  }

 private:
  std::shared_ptr<Mailbox> mailbox_;
  asio::io_context* io_context_;
  std::weak_ptr<PendingCall> call_;
};

SocketAddress to_socket_address(const tcp::endpoint& endpoint) {
  return {endpoint.data(), endpoint.size()};
}

class AsioConnectionService final : public ConnectionService {
 public:
  // Throws boost::system::system_error.
  AsioConnectionService(const HostAndPort& address, std::shared_ptr<TlsCredentials> credentials,
                        Hello hello, std::size_t queue_byte_limit, Listener& listener)
      : credentials_(std::move(credentials)),
        hello_(std::move(hello)),
        queue_byte_limit_(queue_byte_limit),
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
    stream_threads_.stop_threads();
  }

  void start() override {
    spawn_task(io_context_, accept_connections());
    thread_ = std::thread([this] {
      set_thread_name("peer-tls");
      io_context_.run();
    });
  }

  void dial(PeerAddress peer, std::string payload) override {
    Hello hello = hello_;
    hello.payload = std::move(payload);
    asio::post(io_context_, [this, peer = std::move(peer), hello = std::move(hello)] {
      spawn_task(io_context_, agree_on_key(peer, hello));
    });
  }

  void open_streams(const PeerAddress& peer) override {
    const std::scoped_lock lock(senders_mutex_);
    OutboundStreams& streams = senders_by_peer_[peer.id];
    const MonotonicTime now = SystemClock().get_monotonic_time();
    if ((!streams.sender || streams.sender->is_closed()) && now >= streams.retry_time) {
      streams = {std::make_shared<StreamSender>(queue_byte_limit_), now + stream_retry_interval};
      spawn_task(io_context_, connect_streams(peer, streams.sender));
    }
  }

  bool send_on_streams(NodeId peer, const SharedBytes& message) override {
    const std::shared_ptr<StreamSender> sender = find_sender(peer);
    return sender && sender->send_message(message);
  }

  void close_streams(NodeId peer) override {
    if (const std::shared_ptr<StreamSender> sender = find_sender(peer)) {
      sender->close_streams();
    }
  }

  [[nodiscard]] SocketAddress get_local_address() const override {
    return to_socket_address(local_endpoint_);
  }

 private:
  struct OutboundStreams {
    std::shared_ptr<StreamSender> sender;
    MonotonicTime retry_time;
  };

  std::shared_ptr<StreamSender> find_sender(NodeId peer) {
    const std::scoped_lock lock(senders_mutex_);
    const auto entry = senders_by_peer_.find(peer);
    return entry == senders_by_peer_.end() ? nullptr : entry->second.sender;
  }

  asio::awaitable<void> connect_streams(PeerAddress peer, std::shared_ptr<StreamSender> sender) {
    Hello hello = hello_;
    hello.stream_group_id = generate_random_id();
    std::vector<std::shared_ptr<TlsConnection>> connections;
    try {
      for (; hello.stream_index < transfer_stream_count; ++hello.stream_index) {
        TlsConnection& connection = *connections.emplace_back(make_outbound_connection());
        co_await connection.connect(peer.name, peer.address, hello, &resolver_);
      }
      sender->start_streams(std::move(connections), stream_threads_);
    } catch (const ConnectionError&) {
      sender->close_streams();
    }
  }

  std::shared_ptr<TlsConnection> make_outbound_connection() {
    auto connection = std::make_shared<TlsConnection>(tcp::socket(io_context_), *credentials_);
    connection->set_timeout(handshake_timeout);
    connection->set_address_family(local_endpoint_.protocol());
    return connection;
  }

  void receive_stream(NodeId sender, const Hello& hello,
                      std::shared_ptr<TlsConnection> connection) {
    std::erase_if(receivers_, [](const auto& entry) { return entry.second.expired(); });
    std::weak_ptr<StreamReceiver>& entry = receivers_[{sender, hello.stream_group_id}];
    std::shared_ptr<StreamReceiver> receiver = entry.lock();
    if (!receiver) {
      entry = receiver = std::make_shared<StreamReceiver>(
          queue_byte_limit_, [this, sender](const SharedBytes& message) {
            return listener_.deliver_stream_message(sender, message);
          });
    }
    asio::io_context& io_context = stream_threads_.get_context(hello.stream_index);
    connection->move_to_context(io_context);
    spawn_task(io_context, StreamReceiver::read_messages(std::move(receiver), hello.stream_index,
                                                         std::move(connection)));
  }

  asio::awaitable<void> agree_on_key(PeerAddress peer, Hello local_hello) {
    std::list<const TlsConnection*>& dials = dials_by_peer_[peer.id];
    if (std::ranges::count_if(dials, &TlsConnection::has_connected) >=
        max_connected_dial_count_per_peer) {
      co_return;
    }
    const auto connection = make_outbound_connection();
    dials.push_back(connection.get());
    const absl::Cleanup remove_entry = [&] { dials.remove(connection.get()); };
    try {
      const Hello hello =
          co_await connection->connect(peer.name, peer.address, local_hello, &resolver_);
      listener_.handle_dial_success(peer, export_agreement(*connection, hello));
    } catch (const ConnectionError& error) {
      if (connection->has_received_hello_reply() && absl::IsPermissionDenied(error.get_status())) {
        listener_.handle_not_configured_reply(peer);
      }
      listener_.handle_dial_failure(peer, error.what());
    }
  }

  static KeyAgreement export_agreement(TlsConnection& connection, const Hello& remote_hello) {
    return {connection.export_packet_key(),
            remote_hello.boot_id,
            to_socket_address(connection.get_remote_endpoint()),
            connection.get_common_cluster_version(),
            remote_hello.peer_address,
            remote_hello.payload};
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
        spawn_task(io_context_, serve_connection(std::make_shared<TlsConnection>(std::move(socket),
                                                                                 *credentials_)));
      }
    }
  }

  asio::awaitable<void> serve_connection(std::shared_ptr<TlsConnection> connection) {
    try {
      connection->set_timeout(handshake_timeout);
      const Identity identity = co_await authenticate_client(connection);
      const std::string hello_frame = co_await connection->read_frame(max_hello_byte_count);
      const absl::StatusOr<Hello> hello = decode_hello(hello_frame);
      const absl::StatusOr<std::string> reply =
          hello.ok() ? admit_client(*connection, identity, *hello) : hello.status();
      const std::size_t added_admin_count =
          reply.ok() && identity.role == CertificateRole::admin ? 1 : 0;
      admin_connection_count_ += added_admin_count;
      absl::Cleanup release_slot = [&] { admin_connection_count_ -= added_admin_count; };
      const std::string reply_frame = encode_result(reply);
      co_await connection->write_frame(reply_frame);
      // Peers keep dialing a node that is starting, which needs no warning.
      if (absl::IsUnavailable(reply.status())) {
        co_return;
      }
      if (!reply.ok()) {
        throw ConnectionError(reply.status());
      }
      if (identity.role == CertificateRole::admin) {
        std::move(release_slot).Cancel();
        asio::io_context& io_context = stream_threads_.get_context(next_admin_thread_index_++);
        connection->move_to_context(io_context);
        spawn_task(io_context, serve_admin_calls(std::move(connection), &io_context));
      } else if (identity.role == CertificateRole::replica) {
        listener_.accept_tree_connection(make_node_id(identity.name), std::move(connection));
      } else if (hello->stream_group_id != 0) {
        receive_stream(make_node_id(identity.name), *hello, std::move(connection));
      }
    } catch (const ConnectionError& error) {
      log_refusal(connection->get_remote_endpoint(), error.what());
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
                                           const Hello& hello) {
    if (identity.role == CertificateRole::admin &&
        admin_connection_count_ == max_admin_connection_count) {
      return absl::ResourceExhaustedError(
          fmt::format("more than {} administrative connections", max_admin_connection_count));
    }
    const NodeId peer = make_node_id(identity.name);
    PeerAdmission admission = PeerAdmission::accepted;
    if (identity.role == CertificateRole::node && hello.stream_group_id == 0) {
      admission = listener_.accept_key({peer, identity.name, hello.site, hello.peer_address},
                                       export_agreement(connection, hello));
    } else if (identity.role == CertificateRole::node && !listener_.is_peer_configured(peer)) {
      admission = PeerAdmission::not_configured;
    }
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
    return encode(hello_);
  }

  asio::awaitable<void> serve_admin_calls(std::shared_ptr<TlsConnection> connection,
                                          asio::io_context* io_context) {
    const auto token = std::make_shared<const bool>();
    try {
      while (true) {
        connection->set_timeout(admin_idle_timeout);
        std::string request = co_await connection->read_frame(max_admin_message_byte_count);
        connection->cancel_timeout();
        const auto call = std::make_shared<PendingCall>(
            PendingCall{asio::steady_timer(*io_context, asio::steady_timer::time_point::max())});
        listener_.handle_admin_request(std::move(request), token,
                                       CallResponder(mailbox_, *io_context, call));
        // A client sends nothing while it waits, so input means that it has gone.
        connection->watch_for_input([weak_call = std::weak_ptr(call)] {
          if (const auto pending_call = weak_call.lock()) {
            pending_call->completion.cancel();
          }
        });
        boost::system::error_code cancellation;
        co_await call->completion.async_wait(
            asio::redirect_error(asio::use_awaitable, cancellation));
        if (call->response_frame.empty()) {
          throw ConnectionError(absl::CancelledError("the client has closed the connection"));
        }
        connection->cancel_input_watch();
        connection->set_timeout(admin_idle_timeout);
        co_await connection->write_frame(call->response_frame);
      }
    } catch (const ConnectionError&) {
      --admin_connection_count_;
    }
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
  const std::size_t queue_byte_limit_;
  Listener& listener_;
  // Coroutines update these when io_context_ destroys them, so they are declared before it.
  std::list<TlsConnection*> unauthenticated_connections_;
  std::map<NodeId, std::list<const TlsConnection*>> dials_by_peer_;
  std::atomic<std::size_t> admin_connection_count_ = 0;
  std::size_t next_admin_thread_index_ = 0;
  std::map<std::pair<NodeId, std::uint64_t>, std::weak_ptr<StreamReceiver>> receivers_;
  std::mutex senders_mutex_;
  std::map<NodeId, OutboundStreams> senders_by_peer_;
  std::uint64_t refusal_count_ = 0;
  MonotonicTime next_refusal_log_time_;
  HostResolver resolver_;
  asio::io_context io_context_;
  const tcp::endpoint local_endpoint_;
  tcp::acceptor acceptor_;
  StreamThreads stream_threads_;
  const std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  std::thread thread_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<ConnectionService>> ConnectionService::create(
    const PeerAddress& local_node, const std::string& listen_address,
    std::shared_ptr<TlsCredentials> credentials, BootId boot_id, std::size_t queue_byte_limit,
    Listener& listener) {
  const absl::StatusOr<HostAndPort> host_and_port = parse_host_and_port(listen_address);
  if (!host_and_port.ok()) {
    return host_and_port.status();
  }
  try {
    return std::make_unique<AsioConnectionService>(
        *host_and_port, std::move(credentials),
        Hello{.boot_id = boot_id, .peer_address = local_node.address, .site = local_node.site},
        queue_byte_limit, listener);
  } catch (const boost::system::system_error& error) {
    return absl::UnavailableError(
        fmt::format("cannot listen on {} {}: {}",
                    listen_address == local_node.address ? "peer_address" : "peer_listen_address",
                    listen_address, error.code().message()));
  }
}

}  // namespace quorate

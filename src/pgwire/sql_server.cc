#include "pgwire/sql_server.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>
#include <utility>
#include <vector>

#include <fcntl.h>
#include <fmt/format.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include "common/descriptor_reserve.h"
#include "common/file_descriptor.h"
#include "pgwire/connection_loop.h"
#include "runtime/tcp_sockets.h"

namespace quorate {
namespace {

// Sockets past the session limit, which are kept long enough to be told so or to cancel a
// statement.
constexpr std::size_t max_refusing_connection_count = 256;
// The kernel lowers this to net.core.somaxconn.
constexpr int listen_backlog = 65'535;
constexpr Duration accept_retry_delay = std::chrono::milliseconds(200);
constexpr Duration deferred_accept_delay = std::chrono::milliseconds(5);

bool set_socket_option(int descriptor, int level, int option, int value) {
  return setsockopt(descriptor, level, option, &value, sizeof(value)) == 0;
}

absl::StatusOr<std::vector<FileDescriptor>> open_listeners(const SqlServerOptions& options) {
  const auto make_error = [&options](std::string_view reason) {
    return absl::UnavailableError(
        fmt::format("cannot listen on sql_address {}:{}: {}", options.host, options.port, reason));
  };
  std::vector<FileDescriptor> listeners;
  try {
    boost::asio::io_context io_context;
    for (auto& acceptor : bind_acceptors(io_context, options.host, options.port)) {
      acceptor.non_blocking(true);
      listeners.emplace_back(acceptor.release());
    }
  } catch (const boost::system::system_error& error) {
    return make_error(error.code().message());
  }
  for (const FileDescriptor& listener : listeners) {
    const int descriptor = listener.get();
    // Accepted sockets inherit these options. Keep-alive finds a vanished client in 25 s.
    if (!set_socket_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1) ||
        !set_socket_option(descriptor, SOL_SOCKET, SO_TIMESTAMP, 1) ||
        !set_socket_option(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1) ||
        !set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, 10) ||
        !set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, 3) ||
        !set_socket_option(descriptor, IPPROTO_TCP, TCP_KEEPCNT, 5) ||
        listen(descriptor, listen_backlog) != 0) {
      return make_error(std::generic_category().message(errno));
    }
    // Bounds the interval between the probes of a closed window, which otherwise grows to 2
    // minutes. Kernels before Linux 6.15 refuse TCP_RTO_MAX_MS.
    constexpr int max_retransmission_timeout_option = 44;
    set_socket_option(descriptor, IPPROTO_TCP, max_retransmission_timeout_option, 5000);
  }
  return listeners;
}

pgwire::ClientOrigin describe_address(const sockaddr_storage& address, socklen_t address_size) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{'0'};
  getnameinfo(reinterpret_cast<const sockaddr*>(&address), address_size, host.data(), host.size(),
              port.data(), port.size(), NI_NUMERICHOST | NI_NUMERICSERV);
  const std::string_view text = host.data();
  return {
      .address = std::string(text),
      .port = static_cast<std::uint16_t>(std::stoi(port.data())),
      .is_loopback = text.starts_with("127.") || text.starts_with("::ffff:127.") || text == "::1"};
}

pgwire::ClientOrigin describe_local_address(int descriptor) {
  sockaddr_storage address{};
  socklen_t address_size = sizeof(address);
  getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &address_size);
  return describe_address(address, address_size);
}

}  // namespace

// Accepts on a thread of its own, so that a connection storm is spread evenly over the loops.
struct SqlServer::State final : DescriptorHandler {
  State(sql::Engine& engine, SqlServerOptions options, std::vector<FileDescriptor> sockets)
      : context{.engine = engine, .options = std::move(options)}, listeners(std::move(sockets)) {
    for (std::size_t index = 0; index < std::max<std::size_t>(context.options.thread_count, 1);
         ++index) {
      loops.push_back(
          std::make_unique<pgwire::ConnectionLoop>(context, fmt::format("sql-{}", index)));
    }
    loops.push_back(std::make_unique<pgwire::ConnectionLoop>(context, "sql-refusal"));
    port = describe_local_address(listeners.front().get()).port;
    update_connection_limit();
  }

  // Table files take descriptors as the data grows.
  void update_connection_limit() {
    descriptor_reserve = DescriptorReserve();
    const std::size_t limit =
        std::min(max_connection_count, descriptor_reserve.count_client_descriptors());
    context.max_session_count = limit;
    if (limit < min_unreported_limit) {
      spdlog::warn("max_connections is lowered to {}: {}", limit,
                   descriptor_reserve.describe_shortage());
      min_unreported_limit = limit - limit / 4;
    }
  }

  void handle_events(std::uint32_t /*events*/) override {
    update_connection_limit();
    std::size_t empty_backlog_count = 0;
    // The bound lets drain() stop this thread during a flood.
    for (int accepted_count = 0; accepted_count < 256; ++accepted_count) {
      context.is_handshake_limit_reached = check_handshake_limit();
      if (context.is_handshake_limit_reached) {
        schedule_accept(deferred_accept_delay);
        // Behind stalled sockets, new connections wait in the listen backlog, which is FIFO: if
        // they were closed, each free socket would go to the client that reconnects fastest.
        // Behind active clients they are closed: the wait would grow to their connect timeout, and
        // every accepted client would give up during its handshake.
        if (context.login_overload_score < pgwire::ServerContext::login_overload_threshold) {
          return;
        }
      }
      sockaddr_storage address{};
      socklen_t address_size = sizeof(address);
      const int listener = listeners[next_listener_index++ % listeners.size()].get();
      const int descriptor = accept4(listener, reinterpret_cast<sockaddr*>(&address), &address_size,
                                     SOCK_NONBLOCK | SOCK_CLOEXEC);
      empty_backlog_count = descriptor < 0 && errno == EAGAIN ? empty_backlog_count + 1 : 0;
      if (descriptor >= 0) {
        assign_connection(descriptor, describe_address(address, address_size));
      } else if (empty_backlog_count == listeners.size()) {
        return;
      } else if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
        retry_accept_later(errno);
        return;
      }
    }
    accept_loop.post([this] { handle_events(0); });
  }

  void retry_accept_later(int error) {
    if (!is_retry_pending) {
      spdlog::warn("cannot accept SQL connections: error=\"{}\" open_connection_count={}",
                   std::generic_category().message(error), context.open_connection_count.load());
    }
    schedule_accept(accept_retry_delay);
  }

  void schedule_accept(Duration delay) {
    if (std::exchange(is_retry_pending, true)) {
      return;
    }
    accept_loop.post_after(delay, [this] {
      is_retry_pending = false;
      handle_events(0);
    });
  }

  [[nodiscard]] bool exceeds_socket_limit(int new_descriptor) const {
    return context.open_connection_count >= context.max_session_count + refusing_count ||
           descriptor_reserve.is_nearly_exhausted(std::max(new_descriptor - refusing_count, 0));
  }

  // Returns true if handshakes hold the last sockets.
  [[nodiscard]] bool check_handshake_limit() const {
    if (context.open_connection_count < context.session_count + std::max(refusing_count, 1) ||
        context.options.is_node_stalled()) {
      return false;
    }
    const FileDescriptor lowest_free_descriptor(fcntl(listeners.front().get(), F_DUPFD_CLOEXEC, 0));
    return exceeds_socket_limit(lowest_free_descriptor.get());
  }

  void assign_connection(int descriptor, pgwire::ClientOrigin origin) {
    origin.is_same_host =
        origin.is_loopback || origin.address == describe_local_address(descriptor).address;
    if (exceeds_socket_limit(descriptor)) {
      ++context.refused_connection_count;
      close(descriptor);
      return;
    }
    origin.exceeds_connection_limit = context.session_count >= context.max_session_count ||
                                      descriptor_reserve.is_nearly_exhausted(descriptor);
    origin.is_node_stalled = context.options.is_node_stalled();
    pgwire::ConnectionLoop& loop =
        origin.is_node_stalled ? *loops.back() : *loops[next_loop_index++ % (loops.size() - 1)];
    ++context.open_connection_count;
    ++context.undrained_connection_count;
    loop.add_connection(descriptor, std::move(origin));
  }

  pgwire::ServerContext context;
  DescriptorReserve descriptor_reserve;
  std::size_t max_connection_count = context.options.max_connection_count;
  std::size_t min_unreported_limit = max_connection_count;
  const int refusing_count =
      static_cast<int>(std::min(max_refusing_connection_count, descriptor_reserve.count / 16));
  // The last one gets only the connections that arrive while the node is stalled.
  std::vector<std::unique_ptr<pgwire::ConnectionLoop>> loops;
  std::vector<FileDescriptor> listeners;
  std::size_t next_listener_index = 0;
  std::uint16_t port = 0;
  std::size_t next_loop_index = 0;
  bool is_retry_pending = false;
  std::once_flag stop_listening_flag;
  EpollLoop accept_loop{"sql-accept"};
};

absl::StatusOr<std::unique_ptr<SqlServer>> SqlServer::start(sql::Engine& engine,
                                                            SqlServerOptions options) {
  auto listeners = open_listeners(options);
  if (!listeners.ok()) {
    return listeners.status();
  }
  std::unique_ptr<SqlServer> server(
      new SqlServer(std::make_unique<State>(engine, std::move(options), *std::move(listeners))));
  State& state = *server->state_;
  for (const FileDescriptor& listener : state.listeners) {
    if (!state.accept_loop.watch_descriptor(listener.get(), EPOLLIN | EPOLLET, state)) {
      return absl::UnavailableError(fmt::format("cannot watch the SQL listener: errno={}", errno));
    }
  }
  return server;
}

SqlServer::SqlServer(std::unique_ptr<State> state) : state_(std::move(state)) {}

SqlServer::~SqlServer() {
  drain(Duration::zero());
  while (!state_->context.wait_until_zero(state_->context.open_connection_count,
                                          std::chrono::seconds(5))) {
    spdlog::warn("waiting for commits in flight: open_connection_count={}",
                 state_->context.open_connection_count.load());
  }
}

void SqlServer::drain(Duration timeout) {
  std::call_once(state_->stop_listening_flag, [this] {
    state_->accept_loop.stop();
    state_->listeners.clear();
  });
  suspend_service(timeout);
}

void SqlServer::resume_service() {
  state_->context.engine.set_draining(false);
  for (const auto& loop : state_->loops) {
    loop->stop_draining();
  }
}

void SqlServer::terminate_revoked_connections() {
  for (const auto& loop : state_->loops) {
    loop->terminate_revoked_connections();
  }
}

void SqlServer::set_max_connection_count(std::size_t count) {
  state_->accept_loop.post([&state = *state_, count] {
    state.max_connection_count = state.min_unreported_limit = count;
  });
}

void SqlServer::suspend_service(Duration timeout) {
  pgwire::ServerContext& context = state_->context;
  context.engine.set_draining(true);
  for (const auto& loop : state_->loops) {
    loop->close_connections_when_idle();
  }
  if (!context.wait_until_zero(context.undrained_connection_count, timeout)) {
    for (const auto& loop : state_->loops) {
      loop->terminate_connections();
    }
    constexpr Duration termination_timeout = std::chrono::seconds(2);
    std::ignore = context.wait_until_zero(context.undrained_connection_count, termination_timeout);
  }
}

std::uint16_t SqlServer::get_port() const {
  return state_->port;
}

std::vector<Executor*> SqlServer::list_session_executors() const {
  std::vector<Executor*> executors;
  for (std::size_t index = 0; index + 1 < state_->loops.size(); ++index) {
    executors.push_back(&state_->loops[index]->get_executor());
  }
  return executors;
}

std::vector<Duration> SqlServer::list_processor_times() const {
  std::vector<Duration> times;
  for (std::size_t index = 0; index + 1 < state_->loops.size(); ++index) {
    times.push_back(state_->loops[index]->get_processor_time());
  }
  return times;
}

pgwire::ClientShedder& SqlServer::get_shedder() {
  return state_->context.shedder;
}

SqlServerStatistics SqlServer::get_statistics() const {
  const pgwire::ServerContext& context = state_->context;
  pgwire::RequestWaits request_waits;
  for (const auto& loop : state_->loops) {
    request_waits.add_waits(loop->get_request_sampler().get_waits());
  }
  const std::uint64_t max_session_count = context.max_session_count;
  return {.open_connection_count = context.open_connection_count,
          .accepted_connection_count = context.accepted_connection_count,
          .refused_connection_count = context.refused_connection_count,
          .authentication_failure_count = context.authentication_failure_count,
          .free_session_count =
              max_session_count - std::min(context.session_count.load(), max_session_count),
          .request_waits = request_waits,
          .shedding = context.shedder.get_counts()};
}

}  // namespace quorate

#include "pgwire/connection_loop.h"

#include <algorithm>
#include <utility>

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include "pgwire/processor_clock.h"

namespace quorate::pgwire {

sql::SqlError make_shutdown_error() {
  return {sql::SqlState::admin_shutdown, "terminating connection due to administrator command"};
}

void ServerContext::record_handshake_end(bool was_stalled) {
  if (is_handshake_limit_reached) {
    // A concurrent update may be lost, which only delays the score.
    login_overload_score =
        std::clamp(login_overload_score + (was_stalled ? -1 : 1), 0, 2 * login_overload_threshold);
  }
}

void ServerContext::record_login_failure(const Handshake& handshake, const sql::SqlError& error) {
  const sql::StartupRequest& request = handshake.get_request();
  const std::string& reason =
      handshake.get_failure_detail().empty() ? error.message : handshake.get_failure_detail();
  sql::audit_login_failure(engine, request, reason);
  const bool is_password_wrong = error.sqlstate == sql::SqlState::invalid_password;
  if (!is_password_wrong && error.sqlstate != sql::SqlState::invalid_authorization_specification) {
    return;
  }
  const std::uint64_t failure_count = ++authentication_failure_count;
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  if (current_time - last_failure_log_time.load() >= std::chrono::seconds(1)) {
    last_failure_log_time = current_time;
    spdlog::warn("{}: user={:?} client_address={} failure_count={}{}",
                 is_password_wrong ? "password authentication failed" : "login refused",
                 request.user_name, request.client_address, failure_count,
                 is_password_wrong ? "" : fmt::format(" reason={:?}", reason));
  }
}

void ServerContext::admit_session() {
  if (session_count++ >= max_session_count) {
    --session_count;
    throw make_connection_limit_error();
  }
}

void ServerContext::decrement_count(std::atomic<std::uint64_t>& count) {
  if (--count == 0) {
    const std::lock_guard lock(mutex);
    connections_closed.notify_all();
  }
}

bool ServerContext::wait_until_zero(const std::atomic<std::uint64_t>& count, Duration timeout) {
  std::unique_lock lock(mutex);
  return connections_closed.wait_for(lock, timeout, [&count] { return count == 0; });
}

ConnectionLoop::ConnectionLoop(ServerContext& context, std::string thread_name)
    : context_(context),
      loop_(std::move(thread_name)),
      login_queue_(loop_, [this](std::uint64_t id) {
        if (Connection* connection = find_connection(id)) {
          connection->continue_handshake();
        }
      }) {
  loop_.post([this] {
    if (clockid_t clock = 0; pthread_getcpuclockid(pthread_self(), &clock) == 0) {
      processor_clock_ = clock;
    }
  });
}

ConnectionLoop::~ConnectionLoop() {
  loop_.stop();
}

void ConnectionLoop::add_connection(int descriptor, ClientOrigin origin) {
  loop_.post([this, descriptor, origin = std::move(origin)]() mutable {
    origin.is_node_drained = is_draining_;
    origin.shedder = &context_.shedder;
    const std::uint64_t id = next_connection_id_++;
    if (is_draining_) {
      drained_connection_ids_.insert(id);
      context_.decrement_count(context_.undrained_connection_count);
    }
    Connection& connection = *(
        connections_[id] = std::make_unique<Connection>(*this, id, descriptor, std::move(origin)));
    if (!loop_.watch_descriptor(descriptor, EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET,
                                connection)) {
      connection.terminate(sql::SqlError(sql::SqlState::insufficient_resources,
                                         "the kernel refused to watch another connection"));
    }
  });
}

void ConnectionLoop::terminate_connection(std::uint64_t id) {
  loop_.post([this, id] {
    if (Connection* connection = find_connection(id)) {
      connection->terminate(make_shutdown_error());
    }
  });
}

void ConnectionLoop::wake_connection(std::uint64_t id) {
  loop_.post([this, id] {
    if (Connection* connection = find_connection(id)) {
      connection->send_notifications();
    }
  });
}

void ConnectionLoop::close_connections_when_idle() {
  loop_.post([this] {
    is_draining_ = true;
    for (const auto& [id, connection] : connections_) {
      connection->close_when_idle();
    }
  });
}

void ConnectionLoop::terminate_connections() {
  loop_.post([this] {
    for (const auto& [id, connection] : connections_) {
      connection->terminate(make_shutdown_error());
    }
  });
}

void ConnectionLoop::stop_draining() {
  loop_.post([this] { is_draining_ = false; });
}

void ConnectionLoop::terminate_revoked_connections() {
  loop_.post([this] {
    const std::shared_ptr<const ClientAccess> access = context_.options.get_client_access();
    for (const auto& [id, connection] : connections_) {
      connection->terminate_if_revoked(*access);
    }
  });
}

Duration ConnectionLoop::get_processor_time() const {
  const std::optional<clockid_t> clock = processor_clock_;
  return clock ? read_processor_clock(*clock) : Duration::zero();
}

Connection* ConnectionLoop::find_connection(std::uint64_t id) {
  const auto position = connections_.find(id);
  return position == connections_.end() ? nullptr : position->second.get();
}

void ConnectionLoop::remove_connection(std::uint64_t id) {
  loop_.post([this, id] {
    connections_.erase(id);
    if (drained_connection_ids_.erase(id) == 0) {
      context_.decrement_count(context_.undrained_connection_count);
    }
    context_.decrement_count(context_.open_connection_count);
  });
}

}  // namespace quorate::pgwire

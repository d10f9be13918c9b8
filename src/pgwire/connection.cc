#include "pgwire/connection.h"

#include <span>
#include <system_error>
#include <utility>

#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include "common/assert.h"
#include "common/prefetch.h"
#include "pgwire/connection_loop.h"
#include "runtime/fiber.h"

namespace quorate::pgwire {
namespace {

using sql::SqlError;
using sql::SqlState;

// A client may send its last statements and close without reading the replies.
constexpr Duration disconnected_statement_timeout = std::chrono::seconds(1);
constexpr Duration handshake_check_interval = std::chrono::seconds(1);
constexpr Duration max_contended_handshake_duration = std::chrono::seconds(10);
constexpr Duration liveness_check_interval = std::chrono::seconds(4);
// The checks that are due within such a period share one wake-up.
constexpr Duration liveness_check_resolution = std::chrono::milliseconds(100);
constexpr Duration unresponsive_client_timeout = std::chrono::seconds(20);

}  // namespace

Connection::Connection(ConnectionLoop& loop, std::uint64_t id, int descriptor, ClientOrigin origin)
    : loop_(loop),
      stream_(descriptor, loop.get_context().options.get_tls_context, loop.get_login_queue()),
      reader_(stream_, [this](std::size_t size) { session_->check_memory(size); }),
      channel_(stream_, reader_, [&loop, id] { loop.wake_connection(id); }),
      handshake_(std::make_unique<Handshake>(loop.get_context().engine, stream_, reader_, channel_,
                                             std::move(origin),
                                             loop.get_context().options.get_client_access)),
      id_(id) {
  set_deadline(loop.get_context().options.authentication_timeout);
  schedule_handshake_check(handshake_check_interval);
}

// While sockets are scarce, one that does not authenticate must give way to those that do. A login
// that progresses is left alone, or reconnecting clients would close each other's handshakes.
void Connection::schedule_handshake_check(Duration age) {
  loop_.get_executor().post_after(handshake_check_interval, [&loop = loop_, id = id_, age] {
    Connection* connection = loop.find_connection(id);
    if (connection == nullptr || !connection->handshake_) {
      return;
    }
    const ServerContext& context = loop.get_context();
    const bool is_client_idle = !std::exchange(connection->has_handshake_progressed_, false) &&
                                !connection->has_fiber_ && !connection->is_handshake_queued_;
    const bool is_expired =
        !connection->has_received_input_ || age >= max_contended_handshake_duration;
    if (context.is_handshake_limit_reached
            ? is_client_idle || is_expired
            : context.open_connection_count > context.max_session_count && is_expired) {
      connection->is_handshake_stalled_ = true;
      connection->terminate(make_connection_limit_error());
    } else {
      connection->schedule_handshake_check(age + handshake_check_interval);
    }
  });
}

// Keep-alive probes are sent only while no output is outstanding. TCP_USER_TIMEOUT would cover the
// rest, but it also ends the connection of a client that is slow to read.
void Connection::schedule_liveness_check() {
  const Duration delay =
      liveness_check_interval -
      SystemClock().get_monotonic_time().time_since_epoch() % liveness_check_resolution;
  loop_.get_executor().post_after(delay, [&loop = loop_, id = id_] {
    Connection* connection = loop.find_connection(id);
    if (connection == nullptr) {
      return;
    }
    if (!std::exchange(connection->has_received_input_, false) &&
        connection->stream_.is_peer_unresponsive(unresponsive_client_timeout)) {
      connection->terminate(SqlError(SqlState::connection_failure, "connection to client lost"));
    } else {
      connection->schedule_liveness_check();
      connection->stream_.poll_blocked_write();
    }
  });
}

void Connection::handle_events(std::uint32_t events) {
  prefetch_bytes(this, sizeof(*this));
  if (is_closed_) {
    return;
  }
  if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0 && session_) {
    session_->abandon_statement(disconnected_statement_timeout);
  }
  has_received_input_ |= (events & EPOLLIN) != 0;
  stream_.handle_events(events);
  if (has_fiber_ || is_closed_ || !stream_.is_readable()) {
    return;
  }
  if (session_) {
    start_fiber();
  } else {
    queue_handshake_step();
  }
}

void Connection::queue_handshake_step() {
  LoginQueue& queue = loop_.get_login_queue();
  // The step of a client that has left is short, and frees its socket.
  if (stream_.has_peer_closed() && queue.remove_new_login(id_, accept_time_)) {
    is_handshake_queued_ = false;
  }
  if (std::exchange(is_handshake_queued_, true)) {
    return;
  }
  if (stream_.has_peer_closed() || stream_.has_run_tls_step() || handshake_->is_authenticating()) {
    queue.add_started_login(id_);
  } else {
    queue.add_new_login(id_, accept_time_);
  }
}

void Connection::continue_handshake() {
  is_handshake_queued_ = false;
  if (!is_closed_) {
    start_fiber();
  }
}

void Connection::start_fiber() {
  has_fiber_ = true;
  try {
    run_in_fiber(loop_.get_executor(), [this] { process_input(); });
  } catch (const std::system_error& error) {
    spdlog::error("closing a client connection: error=\"{}\"", error.what());
    close_connection();
  }
}

void Connection::process_input() {
  add_fiber_working_set(this, sizeof(*this));
  if (session_) {
    if (dispatcher_->has_detached_message()) {
      stream_.prefetch_state(TlsDirection::output);
    } else {
      stream_.prefetch_state(TlsDirection::input);
      reader_.prefetch_buffer();
      session_->prefetch_statements();
    }
    session_->prefetch_state();
    channel_.reserve_output();
  }
  try {
    const bool is_open = dispatcher_ && dispatcher_->has_detached_message()
                             ? continue_after_commit()
                             : !fatal_error_ && (!handshake_ || process_handshake()) &&
                                   (!dispatcher_ || process_commands());
    // Even a connection that is being terminated completes its commit, and reports it.
    if (dispatcher_ && dispatcher_->has_detached_message()) {
      session_->submit_detached_commit([this] { start_fiber(); },
                                       std::as_bytes(std::span(this, 1)));
      return;
    }
    if (is_open && prepare_for_idle()) {
      has_fiber_ = false;
      return;
    }
  } catch (const SqlError& error) {
    fatal_error_ = std::make_unique<SqlError>(error);
  } catch (const sql::ConnectionClosedError&) {
    // terminate() has set fatal_error_ if there is anything to say.
    stream_.abort_waits();
  } catch (const std::exception& error) {
    spdlog::error("closing a client connection: error=\"{}\"", error.what());
    fatal_error_ = std::make_unique<SqlError>(SqlState::internal_error, error.what());
  }
  close_connection();
}

// Returns false if the connection ends.
bool Connection::process_handshake() {
  const HandshakeResult result = handshake_->process_input();
  has_handshake_progressed_ = true;
  if (result != HandshakeResult::authenticated) {
    return result == HandshakeResult::incomplete;
  }
  loop_.get_context().admit_session();
  is_admitted_ = true;
  ++loop_.get_context().accepted_connection_count;
  session_.emplace(loop_.get_context().engine, channel_, handshake_->get_request(),
                   [&loop = loop_, id = id_] { loop.terminate_connection(id); });
  client_key_ = handshake_->get_client_key();
  handshake_.reset();
  schedule_liveness_check();
  loop_.get_context().record_handshake_end(/*was_stalled=*/false);
  session_->allow_detached_commits();
  dispatcher_.emplace(*session_, channel_);
  const sql::TransactionStatus status = session_->finish_request();
  channel_.send_cancellation_key(session_->get_cancellation_key());
  channel_.send_ready_for_query(status);
  channel_.flush_output();
  return true;
}

// Sets `sample` if the message begins a request that is timed.
std::optional<Message> Connection::read_command(std::optional<RequestSample>& sample,
                                                bool is_pipelined) {
  if (!dispatcher_->is_between_requests()) {
    return reader_.read_message(Framing::command);
  }
  RequestSampler& sampler = loop_.get_request_sampler();
  stream_.set_timestamping(sampler.is_sample_due());
  const std::optional<Message> message = reader_.read_message(Framing::command);
  stream_.set_timestamping(false);
  if (!message || message->type == 'X') {
    return message;
  }
  if (const auto arrival_time = stream_.get_arrival_time();
      arrival_time && sampler.is_sample_due()) {
    sample.emplace(sampler, *arrival_time, is_pipelined);
  } else {
    sampler.skip_request();
  }
  return message;
}

// Returns false if the connection ends.
bool Connection::process_commands(bool is_pipelined) {
  deadline_.reset();
  std::optional<RequestSample> sample;
  while (const std::optional<Message> message =
             read_command(sample, std::exchange(is_pipelined, true))) {
    EpollLoop::wait_for_stage(TurnStage::execution);
    if (sample) {
      sample->record_execution_start();
    }
    if (dispatcher_->is_between_requests() && message->type != 'X' && is_shed()) {
      sample.reset();
      close_between_requests(
          SqlError(SqlState::admin_shutdown, "terminating connection because the node is slow")
              .with_detail("The request was not run.")
              .with_hint("Connect again, and repeat the request."));
      return false;
    }
    if (fatal_error_ || !dispatcher_->handle_message(*message) || fatal_error_) {
      return false;
    }
    if (dispatcher_->is_between_requests()) {
      sample.reset();
    }
    if (dispatcher_->has_detached_message() || is_drained()) {
      break;
    }
    yield_if_time_slice_expired();
  }
  return true;
}

// Returns false if the connection ends.
bool Connection::continue_after_commit() {
  dispatcher_->finish_detached_message();
  return !fatal_error_ && (dispatcher_->has_detached_message() || is_drained() ||
                           process_commands(/*is_pipelined=*/true));
}

// Returns false if the connection ends.
bool Connection::prepare_for_idle() {
  if (fatal_error_) {
    return false;
  }
  if (!session_) {
    return true;
  }
  if (is_drained()) {
    close_between_requests(make_shutdown_error());
    return false;
  }
  while (session_->has_notifications() && dispatcher_->is_between_requests()) [[unlikely]] {
    session_->send_notifications();
    channel_.flush_output();
    // Input that arrived during a suspension has started no other fiber.
    if (fatal_error_ || !process_commands()) {
      return false;
    }
    QUORATE_ASSERT(!dispatcher_->has_detached_message(), "a listening session detaches a commit");
  }
  channel_.release_idle_memory();
  session_->finish_fiber();
  if (const Duration timeout = session_->get_idle_timeout().duration; timeout > Duration::zero()) {
    set_deadline(timeout);
  }
  return true;
}

bool Connection::is_drained() const {
  return loop_.is_draining() && dispatcher_->is_between_requests() &&
         !session_->is_in_transaction();
}

bool Connection::is_shed() {
  ClientShedder& shedder = loop_.get_context().shedder;
  shedder.record_request(activity_interval_);
  return shedder.is_closing() && client_key_ && !fatal_error_ && !session_->is_bound_to_node() &&
         shedder.claim_close(*client_key_, SystemClock().get_monotonic_time());
}

// The client may have sent further requests, and not yet have read the answers of committed ones.
void Connection::close_between_requests(const SqlError& error) {
  dispatcher_.reset();
  session_.reset();
  const bool has_unacknowledged_answers = stream_.has_unacknowledged_output();
  channel_.send_fatal_error(error);
  channel_.flush_output();
  stream_.finish_output(has_unacknowledged_answers);
}

void Connection::close_connection() {
  is_closed_ = true;
  dispatcher_.reset();
  session_.reset();
  if (std::exchange(is_admitted_, false)) {
    loop_.get_context().record_closed_session();
  }
  if (handshake_) {
    loop_.get_login_queue().remove_new_login(id_, accept_time_);
    if (stream_.has_peer_closed()) {
      loop_.get_login_queue().record_abandoned_login(accept_time_);
    }
    loop_.get_context().record_handshake_end(is_handshake_stalled_);
  }
  stream_.abort_waits();
  if (fatal_error_) {
    loop_.get_context().refused_connection_count +=
        fatal_error_->sqlstate == SqlState::too_many_connections ? 1 : 0;
    if (handshake_ && !handshake_->get_request().user_name.empty()) {
      loop_.get_context().record_login_failure(*handshake_, *fatal_error_);
    }
    try {
      channel_.send_fatal_error(*fatal_error_);
      channel_.flush_output();
    } catch (const sql::ConnectionClosedError&) {
      spdlog::debug("client did not receive its fatal error: error={:?}", fatal_error_->message);
    }
  }
  stream_.close_socket();
  loop_.remove_connection(id_);
}

void Connection::close_when_idle() {
  if (!session_) {
    terminate(SqlError(SqlState::cannot_connect_now, "the database system is shutting down"));
  } else if (channel_.has_begun_replication()) {
    terminate(make_shutdown_error());
  } else if (!has_fiber_) {
    start_fiber();
  }
}

void Connection::terminate_if_revoked(const ClientAccess& access) {
  if (!is_closed_ && access.is_certificate_revoked(stream_.find_tls())) {
    terminate(SqlError(SqlState::invalid_authorization_specification,
                       "terminating connection because its certificate is revoked"));
  }
}

void Connection::send_notifications() {
  if (!is_closed_ && !has_fiber_ && session_ && session_->has_notifications()) {
    start_fiber();
  }
}

void Connection::terminate(SqlError error) {
  if (is_closed_ || fatal_error_) {
    return;
  }
  fatal_error_ = std::make_unique<SqlError>(std::move(error));
  if (!has_fiber_) {
    close_connection();
    return;
  }
  if (session_) {
    session_->abandon_statement(Duration::zero());
  }
  stream_.abort_waits();
}

void Connection::set_deadline(Duration timeout) {
  deadline_ = SystemClock().get_monotonic_time() + timeout;
  start_timer();
}

void Connection::start_timer() {
  if (timer_deadline_ && *timer_deadline_ <= *deadline_) {
    return;
  }
  timer_deadline_ = deadline_;
  loop_.get_executor().post_after(*deadline_ - SystemClock().get_monotonic_time(),
                                  [&loop = loop_, id = id_, deadline = *deadline_] {
                                    if (Connection* connection = loop.find_connection(id)) {
                                      connection->handle_timer(deadline);
                                    }
                                  });
}

void Connection::handle_timer(MonotonicTime timer_deadline) {
  if (timer_deadline_ != timer_deadline) {
    return;
  }
  timer_deadline_.reset();
  if (!deadline_ || is_closed_) {
    return;
  }
  if (*deadline_ > timer_deadline) {
    start_timer();
  } else if (!session_) {
    terminate(SqlError(SqlState::query_canceled, "canceling authentication due to timeout"));
  } else {
    const SqlState sqlstate = session_->get_idle_timeout().sqlstate;
    terminate(
        SqlError(sqlstate, sqlstate == SqlState::idle_session_timeout
                               ? "terminating connection due to idle-session timeout"
                               : "terminating connection due to idle-in-transaction timeout"));
  }
}

}  // namespace quorate::pgwire

#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "pgwire/command_dispatcher.h"
#include "pgwire/handshake.h"
#include "pgwire/request_sampler.h"
#include "pgwire/socket_stream.h"
#include "runtime/epoll_loop.h"

namespace quorate::pgwire {

class ConnectionLoop;

// One client, confined to its loop's thread. It holds a fiber only while it has input to process.
class Connection final : public DescriptorHandler {
 public:
  // Owns `descriptor`, and starts the authentication timeout.
  Connection(ConnectionLoop& loop, std::uint64_t id, int descriptor, ClientOrigin origin);

  void handle_events(std::uint32_t events) override;
  // Called by the LoginQueue.
  void continue_handshake();

  // Ends the connection with 57P01 as soon as it is outside a transaction.
  void close_when_idle();
  // Does nothing unless the connection is idle and outside a transaction.
  void send_notifications();
  // Ends the connection with `error` as soon as its statement can be interrupted.
  void terminate(sql::SqlError error);
  void terminate_if_revoked(const ClientAccess& access);

 private:
  // `age` is that of the connection at the check.
  void schedule_handshake_check(Duration age);
  void schedule_liveness_check();
  void queue_handshake_step();
  void start_fiber();
  void process_input();
  bool process_handshake();
  std::optional<Message> read_command(std::optional<RequestSample>& sample, bool is_pipelined);
  bool process_commands(bool is_pipelined = false);
  bool continue_after_commit();
  bool prepare_for_idle();
  [[nodiscard]] bool is_drained() const;
  // Whether the degraded node closes the session instead of starting the request that was just
  // read.
  [[nodiscard]] bool is_shed();
  void close_between_requests(const sql::SqlError& error);
  void close_connection();
  void set_deadline(Duration timeout);
  void start_timer();
  void handle_timer(MonotonicTime timer_deadline);

  ConnectionLoop& loop_;
  // Also while a detached commit waits, whose outcome starts the next fiber.
  bool has_fiber_ = false;
  bool is_closed_ = false;
  bool is_handshake_queued_ = false;
  // Since the accept or the last liveness check.
  bool has_received_input_ = false;
  // Since the last handshake check.
  bool has_handshake_progressed_ = false;
  bool is_handshake_stalled_ = false;
  // It counts against max_connections.
  bool is_admitted_ = false;
  // See ClientShedder::record_request().
  std::uint32_t activity_interval_ = 0;
  SocketStream stream_;
  MessageReader reader_;
  ProtocolChannel channel_;
  std::optional<sql::Session> session_;
  std::optional<CommandDispatcher> dispatcher_;
  // Null once authenticated.
  std::unique_ptr<Handshake> handshake_;
  std::unique_ptr<sql::SqlError> fatal_error_;
  // See Handshake::get_client_key().
  std::optional<ClientKey> client_key_;
  // Of authentication or of the idle timeout.
  std::optional<MonotonicTime> deadline_;
  // Timers cannot be cancelled, so a later deadline reuses the earliest pending one.
  std::optional<MonotonicTime> timer_deadline_;
  MonotonicTime accept_time_ = SystemClock().get_monotonic_time();
  std::uint64_t id_;
};

}  // namespace quorate::pgwire

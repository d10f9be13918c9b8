#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <ctime>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "pgwire/connection.h"
#include "pgwire/login_queue.h"
#include "pgwire/sql_server.h"

namespace quorate::pgwire {

[[nodiscard]] sql::SqlError make_shutdown_error();

// What the loops of one server share. Thread-safe. Statements touch only `shedder`.
struct ServerContext {
  // Tells the audit log. Of the failed authentications, counts all and logs at most one a second.
  void record_login_failure(const Handshake& handshake, const sql::SqlError& error);
  // Throws 53300 if the node has max_session_count sessions. Else call record_closed_session()
  // later.
  void admit_session();
  void record_handshake_end(bool was_stalled);
  void record_closed_session() { --session_count; }
  // `count` is open_connection_count or undrained_connection_count. The wait returns false on
  // timeout.
  void decrement_count(std::atomic<std::uint64_t>& count);
  bool wait_until_zero(const std::atomic<std::uint64_t>& count, Duration timeout);

  sql::Engine& engine;
  const SqlServerOptions options;
  // Set before the first connection. Only authenticated connections count as sessions.
  std::atomic<std::uint64_t> max_session_count = 0;
  std::atomic<std::uint64_t> session_count = 0;
  std::atomic<std::uint64_t> open_connection_count = 0;
  // Without those that arrived during a drain, which only get its refusal.
  std::atomic<std::uint64_t> undrained_connection_count = 0;
  // Handshakes hold the last sockets.
  std::atomic<bool> is_handshake_limit_reached = false;
  // Of the handshakes that ended at that limit: those that their clients ended, minus those that
  // were closed as stalled. Saturates at zero and at twice login_overload_threshold.
  std::atomic<int> login_overload_score = 0;
  static constexpr int login_overload_threshold = 256;
  std::atomic<std::uint64_t> accepted_connection_count = 0;
  std::atomic<std::uint64_t> refused_connection_count = 0;
  std::atomic<std::uint64_t> authentication_failure_count = 0;
  std::atomic<MonotonicTime> last_failure_log_time{};
  std::mutex mutex;
  std::condition_variable connections_closed;
  ClientShedder shedder;
};

// One thread and the connections that it serves.
class ConnectionLoop {
 public:
  ConnectionLoop(ServerContext& context, std::string thread_name);
  // Precondition: every connection has closed.
  ~ConnectionLoop();

  // These are thread-safe.
  void add_connection(int descriptor, ClientOrigin origin);
  void terminate_connection(std::uint64_t id);
  void wake_connection(std::uint64_t id);
  void close_connections_when_idle();
  void terminate_connections();
  void stop_draining();
  void terminate_revoked_connections();
  [[nodiscard]] Duration get_processor_time() const;

  // Null once the connection has been destroyed.
  [[nodiscard]] Connection* find_connection(std::uint64_t id);
  // Destroys the connection in a later task.
  void remove_connection(std::uint64_t id);
  [[nodiscard]] bool is_draining() const { return is_draining_; }
  [[nodiscard]] ServerContext& get_context() { return context_; }
  [[nodiscard]] EpollLoop& get_executor() { return loop_; }
  [[nodiscard]] LoginQueue& get_login_queue() { return login_queue_; }
  [[nodiscard]] RequestSampler& get_request_sampler() { return request_sampler_; }

 private:
  ServerContext& context_;
  absl::flat_hash_map<std::uint64_t, std::unique_ptr<Connection>> connections_;
  absl::flat_hash_set<std::uint64_t> drained_connection_ids_;
  std::uint64_t next_connection_id_ = 0;
  bool is_draining_ = false;
  RequestSampler request_sampler_;
  // Nullopt until the thread has run its first task.
  std::atomic<std::optional<clockid_t>> processor_clock_;
  EpollLoop loop_;
  LoginQueue login_queue_;
};

}  // namespace quorate::pgwire

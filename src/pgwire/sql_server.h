#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "common/executor.h"
#include "common/time.h"
#include "pgwire/client_access.h"
#include "pgwire/client_shedder.h"
#include "pgwire/request_sampler.h"

struct ssl_ctx_st;  // OpenSSL's SSL_CTX

namespace quorate {

namespace sql {
class Engine;
}  // namespace sql

struct SqlServerOptions {
  // A host name or an address without brackets.
  std::string host = "127.0.0.1";
  // Zero picks a free port.
  std::uint16_t port = 0;
  std::size_t thread_count = 2;
  // Includes unauthenticated connections. Further ones are refused with 53300, as are those that
  // would leave the process too few descriptors.
  std::size_t max_connection_count = 20'000;
  // From accept to the end of authentication.
  Duration authentication_timeout = std::chrono::seconds(30);
  // Called for each TLS handshake, from any thread, so that reloaded certificates take effect.
  // Without it only clients on this host can connect.
  std::function<std::shared_ptr<ssl_ctx_st>()> get_tls_context;
  // While it returns true, new connections are refused with 57P03 on a thread that serves no
  // session.
  std::function<bool()> is_node_stalled = [] { return false; };
  // Called for each login.
  ClientAccessSource get_client_access = [] { return std::make_shared<const ClientAccess>(); };
};

struct SqlServerStatistics {
  std::uint64_t open_connection_count = 0;
  std::uint64_t accepted_connection_count = 0;
  std::uint64_t refused_connection_count = 0;
  std::uint64_t authentication_failure_count = 0;
  // Until the limit of sessions.
  std::uint64_t free_session_count = 0;
  pgwire::RequestWaits request_waits;
  pgwire::SheddingCounts shedding;
};

// Serves the PostgreSQL protocol on its own event-loop threads. Thread-safe.
class SqlServer {
 public:
  struct State;

  // Listens at once; clients get 57P03 until the node is synced. The error names the address.
  // `engine` must outlive the server.
  static absl::StatusOr<std::unique_ptr<SqlServer>> start(sql::Engine& engine,
                                                          SqlServerOptions options);
  // Drains with a zero timeout, waits for commits in flight and joins the threads. Destroy the
  // server while replication still runs, or after it has failed every pending commit.
  ~SqlServer();

  // Stops listening and ends each connection with 57P01 once it is outside a transaction. After
  // `timeout`, cancels the remaining statements and closes their connections, and returns.
  void drain(Duration timeout);
  // The same, but it keeps listening, and refuses logins with 57P03 until resume_service().
  void suspend_service(Duration timeout);
  void resume_service();
  // Ends the connections whose certificates the current ClientAccess revokes.
  void terminate_revoked_connections();
  // Existing connections continue.
  void set_max_connection_count(std::size_t count);

  [[nodiscard]] std::uint16_t get_port() const;
  [[nodiscard]] SqlServerStatistics get_statistics() const;
  // Those of the threads that serve sessions. Valid until the server is destroyed.
  [[nodiscard]] std::vector<Executor*> list_session_executors() const;
  // Of the same threads, since their start.
  [[nodiscard]] std::vector<Duration> list_processor_times() const;
  [[nodiscard]] pgwire::ClientShedder& get_shedder();

 private:
  explicit SqlServer(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace quorate

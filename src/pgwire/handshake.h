#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "pgwire/client_access.h"
#include "pgwire/client_shedder.h"
#include "pgwire/message_reader.h"
#include "pgwire/protocol_channel.h"
#include "pgwire/scram.h"
#include "sql/session/session.h"

namespace quorate::pgwire {

struct ClientOrigin {
  std::string address;
  std::uint16_t port = 0;
  bool is_loopback = false;
  // From a loopback address, or from the address that it connected to.
  bool is_same_host = false;
  // The client may cancel a statement, but not start a session.
  bool exceeds_connection_limit = false;
  // The same, because a thread of the node has stalled.
  bool is_node_stalled = false;
  // The same, after `quorate node drain`.
  bool is_node_drained = false;
  // Decides whether a degraded node admits the login. May be null.
  ClientShedder* shedder = nullptr;
};

[[nodiscard]] sql::SqlError make_connection_limit_error();

enum class HandshakeResult : std::uint8_t {
  incomplete,
  authenticated,
  // The connection carried a CancelRequest, and ends without a reply.
  finished,
};

// Encryption negotiation, the startup packet and authentication. It needs no fiber between calls.
class Handshake {
 public:
  // All references must outlive the handshake.
  Handshake(sql::Engine& engine, ByteStream& stream, MessageReader& reader,
            ProtocolChannel& channel, ClientOrigin origin,
            const ClientAccessSource& get_client_access);

  // Handles the messages that are available. Throws FatalError, SqlError or
  // sql::ConnectionClosedError. On success AuthenticationOk is buffered but not flushed.
  [[nodiscard]] HandshakeResult process_input();
  [[nodiscard]] const sql::StartupRequest& get_request() const { return request_; }
  // What the logs, but not the client, may learn about a failed login.
  [[nodiscard]] const std::string& get_failure_detail() const { return failure_detail_; }
  [[nodiscard]] bool is_authenticating() const { return phase_ != Phase::startup; }
  // Nullopt if a degraded node must not close the session.
  [[nodiscard]] std::optional<ClientKey> get_client_key() const { return client_key_; }

 private:
  enum class Phase : std::uint8_t { startup, first_scram_message, final_scram_message };

  HandshakeResult handle_startup_packet(FieldReader& fields);
  void answer_encryption_request(bool& was_requested, bool is_accepted);
  void read_startup_parameters(std::uint32_t version, FieldReader& fields);
  HandshakeResult begin_authentication();
  void require_shedder_admission();
  void require_certificate(const ClientAccess& access);
  HandshakeResult handle_scram_message(const Message& message);

  sql::Engine& engine_;
  ByteStream& stream_;
  MessageReader& reader_;
  ProtocolChannel& channel_;
  ClientOrigin origin_;
  const ClientAccessSource& get_client_access_;
  Phase phase_ = Phase::startup;
  bool was_tls_requested_ = false;
  bool was_gss_requested_ = false;
  sql::StartupRequest request_;
  std::string failure_detail_;
  std::optional<ClientKey> client_key_;
  std::optional<ScramExchange> scram_;
};

}  // namespace quorate::pgwire

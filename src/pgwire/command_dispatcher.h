#pragma once

#include <cstddef>
#include <string>

#include "pgwire/message_reader.h"
#include "pgwire/protocol_channel.h"
#include "sql/session/session.h"

namespace quorate::pgwire {

// A transaction whose messages exceed this, not counting the last one, is not restarted.
inline constexpr std::size_t max_restart_log_size = std::size_t{16} << 20U;

// Decodes an authenticated client's messages and passes them to its session, several times if the
// session restarts its transaction.
class CommandDispatcher {
 public:
  CommandDispatcher(sql::Session& session, ProtocolChannel& channel)
      : session_(session), channel_(channel) {}

  // Reports SQL errors to the client. Throws FatalError or sql::ConnectionClosedError.
  // Returns false after Terminate.
  [[nodiscard]] bool handle_message(const Message& message);
  // True if the last message other than Flush or Close was answered with ReadyForQuery.
  [[nodiscard]] bool is_between_requests() const { return is_between_requests_; }

 private:
  // Returns false if the session has restarted its transaction.
  [[nodiscard]] bool try_handle_message(const Message& message);
  // Handles the messages of restart_log_ again.
  void handle_logged_messages();
  void log_message(const Message& message);
  void dispatch_message(const Message& message);
  void handle_parse(FieldReader& fields);
  void handle_describe(FieldReader& fields);
  void handle_close(FieldReader& fields);

  sql::Session& session_;
  ProtocolChannel& channel_;
  // The type and body of each completed message since the session's restart point.
  std::string restart_log_;
  bool is_restart_log_complete_ = false;
  // As of the arrival of a Query, which may change it and then run again from a later statement.
  const sql::TextEncoding* query_encoding_ = nullptr;
  bool is_skipping_until_sync_ = false;
  bool is_between_requests_ = true;
};

}  // namespace quorate::pgwire

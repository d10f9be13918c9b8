#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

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
  // Returns false after Terminate. `message` is the last one that the channel's reader has
  // returned. If it begins a compiled request, that request's other messages are read too.
  [[nodiscard]] bool handle_message(Message message);
  // Whether the last message has ended with Session::has_detached_commit(). The reader must not be
  // used until finish_detached_message() has completed that message, as handle_message() would.
  [[nodiscard]] bool has_detached_message() const { return detached_message_.has_value(); }
  void finish_detached_message();
  // True if the last message other than Flush or Close was answered with ReadyForQuery.
  [[nodiscard]] bool is_between_requests() const { return is_between_requests_; }

 private:
  // These three return false if the session has restarted its transaction.
  [[nodiscard]] bool try_handle_message(const Message& message);
  // For the first Bind of a transaction. It may advance `message` to its Sync.
  [[nodiscard]] bool try_handle_request(Message& message);
  // Calls `action`, which handles `message` and may advance it, and answers its error.
  [[nodiscard]] bool try_run_action(const Message& message, absl::FunctionRef<void()> action);
  // After a restart, handles the transaction's messages through `message` again.
  void rerun_transaction(const Message& message);
  void begin_message();
  // Handles the messages of restart_log_ again.
  void handle_logged_messages();
  void log_message(const Message& message);
  void dispatch_message(const Message& message);
  void handle_parse(FieldReader& fields);
  void handle_describe(FieldReader& fields);
  void handle_close(FieldReader& fields);

  sql::Session& session_;
  ProtocolChannel& channel_;
  // Each completed message since the session's restart point.
  std::string restart_log_;
  // Replaces restart_log_ within a compiled request, and refers to the reader's buffer.
  std::string_view compiled_messages_;
  std::optional<Message> detached_message_;
  bool is_restart_log_complete_ = false;
  // As of the arrival of a Query, which may change it and then run again from a later statement.
  const sql::TextEncoding* query_encoding_ = nullptr;
  bool is_skipping_until_sync_ = false;
  bool is_between_requests_ = true;
};

}  // namespace quorate::pgwire

#pragma once

#include "pgwire/message_reader.h"
#include "pgwire/protocol_channel.h"
#include "sql/session/session.h"

namespace quorate::pgwire {

// Decodes an authenticated client's messages and passes them to its session.
class CommandDispatcher {
 public:
  CommandDispatcher(sql::Session& session, ProtocolChannel& channel)
      : session_(session), channel_(channel) {}

  // Reports SQL errors to the client. Throws FatalError or sql::ConnectionClosedError.
  // Returns false after Terminate.
  [[nodiscard]] bool handle_message(const Message& message);
  // True if the last message was answered with ReadyForQuery.
  [[nodiscard]] bool is_between_requests() const { return is_between_requests_; }

 private:
  void dispatch_message(const Message& message);
  void handle_parse(FieldReader& fields);
  void handle_bind(FieldReader& fields);
  void handle_describe(FieldReader& fields);
  void handle_close(FieldReader& fields);

  sql::Session& session_;
  ProtocolChannel& channel_;
  bool is_skipping_until_sync_ = false;
  bool is_between_requests_ = true;
};

}  // namespace quorate::pgwire

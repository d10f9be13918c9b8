#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "sql/session/client_channel.h"
#include "sql/session/statement_environment.h"
#include "sql/session/statement_monitor.h"

namespace quorate::sql {

// Sends the messages that depend on a session's settings or on what it has sent before. Not
// thread-safe.
class ResponseSender {
 public:
  ResponseSender(ClientChannel& channel, StatementEnvironment& environment,
                 StatementMonitor& monitor)
      : channel_(channel), environment_(environment), monitor_(monitor) {}

  // Sends a WARNING for SQLSTATE classes 01 and 25, otherwise a NOTICE, if the settings allow.
  void send_notice(const SqlError& notice);

  void begin_statement() { completion_begin_.reset(); }
  void send_command_complete(std::string_view tag);
  // Withdraws the current statement's CommandComplete, if it is the last output and not flushed.
  void retract_command_complete();

  // Sends ParameterStatus for each reported setting that the client has not been told.
  void report_changed_settings() {
    if (reported_settings_ != environment_.share_settings()) {
      send_parameter_statuses();
    }
  }

 private:
  void send_parameter_statuses();

  ClientChannel& channel_;
  StatementEnvironment& environment_;
  StatementMonitor& monitor_;
  // The output positions of the current statement's CommandComplete, if it has been sent.
  std::optional<std::uint64_t> completion_begin_;
  std::uint64_t completion_end_ = 0;
  // The settings that the client has been told.
  std::shared_ptr<const Settings> reported_settings_;
};

}  // namespace quorate::sql

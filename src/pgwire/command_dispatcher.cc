#include "pgwire/command_dispatcher.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include "pgwire/bind_message.h"
#include "pgwire/compiled_messages.h"
#include "sql/types/text_encoding.h"

namespace quorate::pgwire {
namespace {

constexpr std::size_t initial_restart_log_capacity = 255;

bool ends_request(const Message& message) {
  return message.type == 'S' || message.type == 'Q' || message.type == 'F';
}

}  // namespace

bool CommandDispatcher::handle_message(Message message) {
  if (message.type == 'X') {
    return false;
  }
  // The rest of a COPY that failed.
  if (message.type == 'd' || message.type == 'c' || message.type == 'f') {
    return true;
  }
  query_encoding_ = channel_.text_encoding;
  if (!(message.type == 'B' && !is_skipping_until_sync_ &&
                sql::CompiledRequest::is_permitted(session_)
            ? try_handle_request(message)
            : try_handle_message(message))) {
    rerun_transaction(message);
  }
  return true;
}

void CommandDispatcher::finish_detached_message() {
  const Message message = std::exchange(detached_message_, std::nullopt).value();
  if (!try_run_action(message, [&] { session_.finish_detached_commit(message.type == 'Q'); })) {
    rerun_transaction(message);
  }
}

void CommandDispatcher::rerun_transaction(const Message& message) {
  do {
    handle_logged_messages();
  } while (!try_handle_message(message));
  session_.finish_restart();
}

void CommandDispatcher::handle_logged_messages() {
  restart_log_.append(std::exchange(compiled_messages_, {}));
  std::string messages = std::exchange(restart_log_, {});
  std::string_view remaining = messages;
  while (const std::optional<Message> message = take_message(remaining)) {
    if (!try_handle_message(*message)) {
      log_message(*message);
      messages = std::exchange(restart_log_, {}).append(remaining);
      remaining = messages;
    }
  }
}

// The header of every message precedes its body, in the reader's buffer and in the log.
void CommandDispatcher::log_message(const Message& message) {
  restart_log_.reserve(initial_restart_log_capacity);
  restart_log_.append(message.body.data() - message_header_size,
                      message_header_size + message.body.size());
}

void CommandDispatcher::begin_message() {
  if (session_.begin_message()) {
    restart_log_.clear();
    is_restart_log_complete_ = true;
  } else if (!is_restart_log_complete_) {
    session_.discard_restart_point();
  }
}

bool CommandDispatcher::try_handle_request(Message& message) {
  sql::CompiledRequest request(session_);
  const std::string_view messages = compile_request(message, channel_.get_reader(), request);
  if (messages.empty()) {
    return try_handle_message(message);
  }
  begin_message();
  is_between_requests_ = false;
  return try_run_action(message, [&] {
    if (try_run_request(messages, channel_, request)) {
      compiled_messages_ = messages;
      message = channel_.get_reader().read_buffered_message(messages.data() + messages.size());
    } else {
      dispatch_message(message);
    }
  });
}

bool CommandDispatcher::try_handle_message(const Message& message) {
  if (is_skipping_until_sync_ && message.type != 'S') {
    return true;
  }
  begin_message();
  is_between_requests_ = is_between_requests_ && (message.type == 'H' || message.type == 'C');
  return try_run_action(message, [&] { dispatch_message(message); });
}

bool CommandDispatcher::try_run_action(const Message& message, absl::FunctionRef<void()> action) {
  try {
    try {
      action();
    } catch (const sql::SqlError& error) {
      session_.confirm_error(error);
      throw;
    }
  } catch (const FatalError&) {
    throw;
  } catch (const sql::ConnectionClosedError&) {
    throw;
  } catch (...) {
    if (session_.try_restart_transaction()) {
      if (session_.restarts_within_query()) {
        restart_log_.clear();
        is_restart_log_complete_ = true;
      }
      return false;
    }
    session_.report_current_exception();
    if (!ends_request(message)) {
      // The client's Flush is skipped too, and it may be waiting for this error.
      is_skipping_until_sync_ = true;
      channel_.flush_output();
    }
  }
  if (ends_request(message) && session_.has_detached_commit()) {
    detached_message_ = message;
    return true;
  }
  if (!ends_request(message) && session_.can_restart() &&
      restart_log_.size() + message.body.size() <= max_restart_log_size) {
    log_message(message);
  } else {
    std::string().swap(restart_log_);
    compiled_messages_ = {};
    is_restart_log_complete_ = false;
  }
  if (ends_request(message)) {
    is_skipping_until_sync_ = false;
    channel_.send_ready_for_query(session_.finish_request());
    channel_.flush_output();
    is_between_requests_ = true;
  } else {
    channel_.flush_output_if_full();
  }
  return true;
}

void CommandDispatcher::dispatch_message(const Message& message) {
  FieldReader fields(message.body);
  switch (message.type) {
    case 'B':
      session_.bind_portal(BindMessage(message.body).get_request());
      channel_.send_bind_complete();
      break;
    case 'E': {
      const std::string_view name = read_name(fields);
      const auto max_row_count = fields.read_integer<std::int32_t>();
      fields.require_end();
      session_.execute_portal(name, static_cast<std::uint32_t>(std::max(max_row_count, 0)));
      break;
    }
    case 'D':
      handle_describe(fields);
      break;
    case 'S':
      fields.require_end();
      session_.commit_implicit_transaction();
      break;
    case 'Q': {
      const std::string_view text = fields.read_string();
      fields.require_end();
      session_.execute_simple_query(query_encoding_ != nullptr ? query_encoding_->decode_text(text)
                                                               : text);
      break;
    }
    case 'P':
      handle_parse(fields);
      break;
    case 'C':
      handle_close(fields);
      break;
    case 'H':
      fields.require_end();
      session_.confirm_answers();
      channel_.flush_output();
      break;
    case 'F':
      sql::throw_unsupported("the function call sub-protocol");
    default:
      throw FatalError(
          sql::SqlState::protocol_violation,
          fmt::format("invalid frontend message type {}",
                      static_cast<unsigned>(static_cast<unsigned char>(message.type))));
  }
}

void CommandDispatcher::handle_parse(FieldReader& fields) {
  const std::string_view name = read_name(fields);
  const std::string_view text = fields.read_string();
  absl::InlinedVector<sql::Type, 16> type_hints;
  for (auto count = fields.read_integer<std::uint16_t>(); count > 0; --count) {
    type_hints.push_back(sql::Type{fields.read_integer<sql::Oid>()});
  }
  fields.require_end();
  const sql::TextEncoding* encoding = channel_.text_encoding;
  session_.prepare_statement(name, encoding != nullptr ? encoding->decode_text(text) : text,
                             type_hints);
  channel_.send_parse_complete();
}

void CommandDispatcher::handle_describe(FieldReader& fields) {
  const auto kind = fields.read_integer<std::uint8_t>();
  const std::string_view name = read_name(fields);
  fields.require_end();
  if (kind == 'P') {
    session_.describe_portal(name);
  } else if (kind == 'S') {
    session_.describe_statement(name);
  } else {
    sql::throw_sql_error(sql::SqlState::protocol_violation, "invalid DESCRIBE message subtype {}",
                         kind);
  }
}

void CommandDispatcher::handle_close(FieldReader& fields) {
  const auto kind = fields.read_integer<std::uint8_t>();
  const std::string_view name = read_name(fields);
  fields.require_end();
  if (kind == 'P') {
    session_.close_portal(name);
  } else if (kind == 'S') {
    session_.close_statement(name);
  } else {
    sql::throw_sql_error(sql::SqlState::protocol_violation, "invalid CLOSE message subtype {}",
                         kind);
  }
  channel_.send_close_complete();
}

}  // namespace quorate::pgwire

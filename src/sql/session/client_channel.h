#pragma once

#include <cstdint>
#include <exception>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "sql/planner/plan.h"
#include "sql/types/evaluation_context.h"
#include "sql/types/sql_error.h"
#include "sql/types/value.h"

namespace quorate::sql {

struct BindRequest;

enum class ValueFormat : std::uint8_t { text, binary };

// `formats` is empty for all text, has one element for all values, or has one element per value.
[[nodiscard]] inline ValueFormat get_format(std::span<const ValueFormat> formats,
                                            std::size_t index) {
  return formats.empty() ? ValueFormat::text : formats[formats.size() == 1 ? 0 : index];
}

struct RowFormat {
  std::span<const ResultColumn> columns;
  std::span<const ValueFormat> formats;
};

// The connection ends. Unwinds the session's work without an ERROR message.
class ConnectionClosedError : public std::exception {
 public:
  [[nodiscard]] const char* what() const noexcept override { return "the connection is closed"; }
};

// A session's messages to and from its client. Output is buffered; sending rows or COPY data may
// flush it, which may suspend the fiber or throw ConnectionClosedError.
class ClientChannel {
 public:
  virtual ~ClientChannel() = default;

  virtual void send_parameter_description(std::span<const Type> parameter_types) = 0;
  virtual void send_row_description(RowFormat format) = 0;
  virtual void send_no_data() = 0;
  virtual void send_row(std::span<const Value> row, RowFormat format,
                        const EvaluationContext& context) = 0;
  virtual void send_command_complete(std::string_view tag) = 0;
  virtual void send_portal_suspended() = 0;
  virtual void send_empty_query_response() = 0;
  virtual void send_error(const SqlError& error) = 0;
  // `severity` is, for example, "NOTICE".
  virtual void send_notice(std::string_view severity, const SqlError& notice) = 0;
  // For a statement that may send any number of notices. Flushes as sending a row does.
  virtual void flush_notices() {}
  virtual void send_parameter_status(std::string_view name, std::string_view value) = 0;
  // Flushes as sending a row does.
  virtual void send_notification(std::int32_t /*process_id*/, std::string_view /*channel*/,
                                 std::string_view /*payload*/) {}
  // The result may be called from any thread. It makes an idle connection send its notifications.
  [[nodiscard]] virtual std::function<void()> make_wake_function() { return {}; }

  virtual void begin_copy_in(std::size_t column_count, ValueFormat format) = 0;
  // Returns the next chunk, valid until the next call, or nullopt at the end. Throws 57014 if the
  // client gives up.
  virtual std::optional<std::string_view> read_copy_data() = 0;
  virtual void begin_copy_out(std::size_t column_count, ValueFormat format) = 0;
  virtual void send_copy_data(std::string_view data) = 0;
  virtual void end_copy_out() = 0;
  // For a replication stream. send_copy_data() and end_copy_out() apply to it too.
  virtual void begin_copy_both() { throw_unsupported("replication on this connection"); }
  // While output waits for the client, `handler` runs when input arrives, and every few seconds. It
  // may read and throw, but not send. An empty one ends that.
  virtual void set_blocked_output_handler(const std::function<void()>& /*handler*/) {}
  // Whether read_copy_data() would find a message without waiting.
  [[nodiscard]] virtual bool has_copy_input() { return true; }
  virtual void flush_output() {}

  // Passes the Bind messages that have arrived after the current message to `visit`, until it
  // returns false or a statement is parsed. No message is passed twice. Throws SqlError for a
  // malformed one.
  virtual void preview_binds(absl::FunctionRef<bool(const BindRequest&)> visit) = 0;
  // Passes the Bind messages that directly follow the current message to `visit`, as long as each
  // is followed by its Execute, and until `visit` returns false. Throws SqlError for a malformed
  // one.
  virtual void preview_executions(absl::FunctionRef<bool(const BindRequest&)> visit) = 0;
  // Statements that run with one value, other than zero, had all arrived when the first one began.
  [[nodiscard]] virtual std::uint64_t get_receive_count() const { return 0; }
  // Whether later statements may still join the implicit transaction of the running one.
  [[nodiscard]] virtual bool may_continue_pipeline() const = 0;

  // The number of bytes output so far, flushed or not.
  [[nodiscard]] virtual std::uint64_t get_output_position() const = 0;
  // Output at or after this position has not left the buffer.
  [[nodiscard]] virtual std::uint64_t get_flushed_position() const = 0;
  // Removes and returns the output from `position` on.
  // Precondition: position >= get_flushed_position().
  virtual std::string retract_output(std::uint64_t position) = 0;
  // Appends whole messages that retract_output() returned.
  virtual void restore_output(std::string_view messages) = 0;

  // If not null, sending rows or notices flushes this many bytes only if it returns true. It may
  // throw.
  const absl::FunctionRef<bool(std::size_t)>* may_flush = nullptr;
  // The session keeps it equal to its client_encoding. Null for UTF-8.
  const TextEncoding* text_encoding = nullptr;
};

}  // namespace quorate::sql

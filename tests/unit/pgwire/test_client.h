#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include <fmt/format.h>

#include "pgwire/command_dispatcher.h"
#include "sql/ddl/bootstrap.h"
#include "support/local_database.h"

namespace quorate::pgwire {

inline constexpr std::string_view test_password = "test-password";

// An initialized single node in memory.
struct TestDatabase {
  explicit TestDatabase(sql::EngineOptions options = {})
      : engine(database.get_transaction_manager(), std::move(options)) {
    Transaction transaction = database.get_transaction_manager().begin();
    sql::bootstrap_catalog(transaction, test_password);
    transaction.commit();
  }

  LocalDatabase database;
  sql::Engine engine;
};

// Waiting for more input ends the connection.
struct MemoryStream final : ByteStream {
  std::size_t read_available(std::span<char> buffer) override {
    const std::size_t byte_count =
        input.copy(buffer.data(), std::min(buffer.size(), max_read_size), read_offset);
    read_offset += byte_count;
    return byte_count;
  }
  void wait_until_readable() override { throw sql::ConnectionClosedError(); }
  void write_all(std::string_view bytes) override {
    output.append(bytes);
    ++write_count;
  }
  [[nodiscard]] bool can_start_tls() const override { return false; }
  void start_tls() override {}
  [[nodiscard]] bool is_encrypted() const override { return false; }
  [[nodiscard]] std::optional<std::string> get_channel_binding() const override { return "hash"; }

  std::string input;
  std::size_t read_offset = 0;
  std::size_t max_read_size = SIZE_MAX;
  std::string output;
  std::size_t write_count = 0;
};

inline std::string encode_integer(std::size_t value, int byte_count) {
  std::string bytes;
  while (byte_count-- > 0) {
    bytes.push_back(static_cast<char>(value >> (8 * byte_count)));
  }
  return bytes;
}

inline std::string make_message(char type, const std::string& body = "") {
  return type + encode_integer(body.size() + 4, 4) + body;
}
inline std::string make_query(const std::string& text) {
  return make_message('Q', text + '\0');
}
inline std::string make_parse(const std::string& name, const std::string& text) {
  return make_message('P', name + '\0' + text + '\0' + encode_integer(0, 2));
}
inline std::string make_bind(const std::string& name, const std::vector<std::string>& parameters) {
  std::string body = '\0' + name + '\0' + encode_integer(parameters.size(), 4);
  for (const std::string& parameter : parameters) {
    body += encode_integer(parameter.size(), 4) + parameter;
  }
  return make_message('B', body + encode_integer(0, 2));
}
inline std::string make_execute(std::size_t max_row_count = 0) {
  return make_message('E', '\0' + encode_integer(max_row_count, 4));
}
// Parse, Bind and Execute of the unnamed statement.
inline std::string make_statement(const std::string& text,
                                  const std::vector<std::string>& parameters = {},
                                  std::size_t max_row_count = 0) {
  return make_parse("", text) + make_bind("", parameters) + make_execute(max_row_count);
}
inline const std::string sync_message = make_message('S');
inline const std::string flush_message = make_message('H');

// Returns the type of each message, with the values of a DataRow, the tag of a CommandComplete,
// the SQLSTATE of an error or notice, and the status of a ReadyForQuery in parentheses.
inline std::string summarize_messages(std::string_view bytes) {
  std::vector<std::string> summaries;
  while (!bytes.empty()) {
    const char type = bytes[0];
    const auto length = FieldReader(bytes.substr(1)).read_integer<std::uint32_t>();
    FieldReader fields(FieldReader(bytes.substr(5)).read_bytes(length - 4));
    bytes.remove_prefix(1 + length);
    std::vector<std::string_view> details;
    if (type == 'D') {
      for (auto count = fields.read_integer<std::uint16_t>(); count > 0; --count) {
        const auto size = fields.read_integer<std::int32_t>();
        details.push_back(size < 0 ? "NULL" : fields.read_bytes(static_cast<std::size_t>(size)));
      }
    } else if (type == 'E' || type == 'N') {
      for (auto field = fields.read_string(); !field.empty(); field = fields.read_string()) {
        if (field[0] == 'C') {
          details.push_back(field.substr(1));
        }
      }
    } else if (type == 'C') {
      details.push_back(fields.read_string());
    } else if (type == 'Z') {
      details.push_back(fields.read_bytes(1));
    }
    summaries.push_back(details.empty() ? std::string(1, type)
                                        : fmt::format("{}({})", type, fmt::join(details, ",")));
  }
  return fmt::format("{}", fmt::join(summaries, " "));
}

// An authenticated connection that runs on the calling thread.
struct TestClient {
  explicit TestClient(sql::Engine& engine, const std::string& user_name = "admin")
      : session(engine, channel, {.user_name = user_name, .database_name = "quorate"}) {
    static_cast<void>(session.finish_request());
    channel.retract_output(0);
  }

  // Returns the summary of the replies that were flushed.
  std::string exchange(std::string_view messages) {
    stream.input.append(messages);
    while (const std::optional<Message> message = reader.read_message(Framing::command)) {
      if (!dispatcher.handle_message(*message)) {
        break;
      }
    }
    return summarize_messages(std::exchange(stream.output, {}));
  }
  std::string run_query(const std::string& text) { return exchange(make_query(text)); }

  MemoryStream stream;
  MessageReader reader{stream};
  ProtocolChannel channel{stream, reader};
  sql::Session session;
  CommandDispatcher dispatcher{session, channel};
};

}  // namespace quorate::pgwire

#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "common/time.h"

struct pg_conn;

namespace quorate::sql {

// Throws 42601 unless libpq accepts the connection string.
[[nodiscard]] std::string remove_passwords(const std::string& connection_string);

// For a replication command, whose keywords and escapes differ from those of SQL.
[[nodiscard]] std::string quote_token(std::string_view text, char quote);
// For SQL. Separated by commas.
[[nodiscard]] std::string quote_literals(const std::vector<std::string>& texts);

// A logical replication connection to the source of a subscription. Methods suspend the fiber or
// block the thread, and throw SqlError. Only write_copy_data() may overlap another call.
class SourceConnection {
 public:
  // NULL is an empty string.
  using Rows = std::vector<std::vector<std::string>>;

  // `check_interrupts` is called during every wait, and may throw.
  SourceConnection(const std::string& connection_string, const std::string& application_name,
                   std::function<void()> check_interrupts);

  // Returns at once after a command that starts COPY data.
  Rows execute_command(const std::string& command);
  // Returns the next message of the COPY, valid until the next call: an empty one if none arrives
  // within `timeout`, or nullopt at the end.
  [[nodiscard]] std::optional<std::string_view> read_copy_data(Duration timeout);
  void write_copy_data(std::string_view message);
  // As 150004.
  [[nodiscard]] int get_server_version() const;

 private:
  // Both require mutex_, and release it while they wait.
  Rows read_results();
  void receive_input(Duration timeout);
  [[noreturn]] void throw_connection_error() const;

  std::function<void()> check_interrupts_;
  // Guards the calls of libpq.
  std::mutex mutex_;
  std::shared_ptr<pg_conn> connection_;
  std::unique_ptr<char, void (*)(void*)> copy_data_;
};

}  // namespace quorate::sql

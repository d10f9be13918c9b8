#include "sql/feed/source_connection.h"

#include <future>
#include <thread>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <libpq-fe.h>
#include <poll.h>

#include "runtime/fiber.h"
#include "sql/types/sql_error.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

constexpr Duration interrupt_check_interval = std::chrono::milliseconds(50);
constexpr Duration fiber_poll_interval = std::chrono::milliseconds(2);
constexpr int first_version_with_transaction_timeout = 170000;

// Host names, and the timeouts of several hosts, work only with libpq's blocking call.
std::shared_ptr<PGconn> open_connection(const std::string& connection_string,
                                        const std::string& application_name) {
  // The connection string overrides those before it.
  const std::array keywords = {"connect_timeout",
                               "keepalives_idle",
                               "keepalives_interval",
                               "keepalives_count",
                               "dbname",
                               "replication",
                               "client_encoding",
                               "fallback_application_name",
                               static_cast<const char*>(nullptr)};
  const std::array values = {"10",
                             "10",
                             "5",
                             "4",
                             connection_string.c_str(),
                             "database",
                             "UTF8",
                             application_name.c_str(),
                             static_cast<const char*>(nullptr)};
  return {PQconnectdbParams(keywords.data(), values.data(), /*expand_dbname=*/1), PQfinish};
}

auto parse_connection_string(const std::string& connection_string) {
  std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(
      PQconninfoParse(connection_string.c_str(), nullptr), PQconninfoFree);
  if (options == nullptr) {
    // libpq's message may quote the password.
    throw SqlError(SqlState::syntax_error, "invalid connection string syntax")
        .with_hint(
            "Use libpq's keywords, as in 'host=source dbname=parcels user=feed password=...'.");
  }
  return options;
}

// libpq's default is a server on this node's host, and the worker may run on any node.
void require_hosts(const std::string& connection_string) {
  const auto options = parse_connection_string(connection_string);
  for (const PQconninfoOption* option = options.get(); option->keyword != nullptr; ++option) {
    if (const std::string_view keyword = option->keyword;
        (keyword == "host" || keyword == "hostaddr") && option->val != nullptr) {
      const std::vector<std::string> hosts = absl::StrSplit(option->val, ',');
      if (std::ranges::none_of(hosts, &std::string::empty)) {
        return;
      }
    }
  }
  throw SqlError(SqlState::invalid_parameter_value,
                 "the connection string of a subscription must name each of its hosts")
      .with_hint("Add host=... or hostaddr=... to it.");
}

}  // namespace

std::string remove_passwords(const std::string& connection_string) {
  const auto options = parse_connection_string(connection_string);
  std::string result;
  for (const PQconninfoOption* option = options.get(); option->keyword != nullptr; ++option) {
    if (option->val == nullptr || *option->dispchar == '*') {
      continue;
    }
    result += fmt::format("{}{}='", result.empty() ? "" : " ", option->keyword);
    for (const char character : std::string_view(option->val)) {
      result.append(character == '\'' || character == '\\' ? "\\" : "").push_back(character);
    }
    result.push_back('\'');
  }
  return result;
}

std::string quote_token(std::string_view text, char quote) {
  std::string token(1, quote);
  for (const char character : text) {
    token.append(character == quote ? 2 : 1, character);
  }
  return token + quote;
}

std::string quote_literals(const std::vector<std::string>& texts) {
  std::string list;
  for (const std::string& text : texts) {
    list += (list.empty() ? "" : ", ") + quote_literal(text);
  }
  return list;
}

SourceConnection::SourceConnection(const std::string& connection_string,
                                   const std::string& application_name,
                                   std::function<void()> check_interrupts)
    : check_interrupts_(std::move(check_interrupts)), copy_data_(nullptr, PQfreemem) {
  require_hosts(connection_string);
  std::packaged_task task(open_connection);
  auto result = task.get_future();
  std::thread(std::move(task), connection_string, application_name).detach();
  while (result.wait_for(Duration::zero()) != std::future_status::ready) {
    sleep_for(fiber_poll_interval);
    check_interrupts_();
  }
  connection_ = result.get();
  if (PQstatus(connection_.get()) != CONNECTION_OK || PQsetnonblocking(connection_.get(), 1) != 0) {
    throw_connection_error();
  }
  PQsetNoticeProcessor(connection_.get(), [](void*, const char*) {}, nullptr);
  // With row_security off, a policy fails the copy instead of hiding rows.
  execute_command(
      "SET search_path = ''; SET DateStyle = ISO; SET IntervalStyle = postgres; "
      "SET extra_float_digits = 3; SET statement_timeout = 0; SET lock_timeout = 0; "
      "SET idle_in_transaction_session_timeout = 0; SET row_security = off");
  if (get_server_version() >= first_version_with_transaction_timeout) {
    execute_command("SET transaction_timeout = 0");
  }
}

void SourceConnection::throw_connection_error() const {
  throw_sql_error(SqlState::connection_failure, "the connection to the publisher failed: {}",
                  trim_whitespace(PQerrorMessage(connection_.get())));
}

int SourceConnection::get_server_version() const {
  return PQserverVersion(connection_.get());
}

void SourceConnection::receive_input(Duration timeout) {
  pollfd descriptor{.fd = PQsocket(connection_.get()), .events = POLLIN};
  {
    mutex_.unlock();
    const absl::Cleanup lock_again = [this] { mutex_.lock(); };
    check_interrupts_();
    if (get_current_fiber() != nullptr) {
      sleep_for(std::min(timeout, fiber_poll_interval));
    } else if (timeout > Duration::zero()) {
      poll(&descriptor, 1,
           static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count()));
    }
  }
  if (PQconsumeInput(connection_.get()) == 0) {
    throw_connection_error();
  }
}

SourceConnection::Rows SourceConnection::execute_command(const std::string& command) {
  const std::scoped_lock lock(mutex_);
  if (PQsendQuery(connection_.get(), command.c_str()) == 0) {
    throw_connection_error();
  }
  return read_results();
}

SourceConnection::Rows SourceConnection::read_results() {
  Rows rows;
  std::optional<SqlError> error;
  while (true) {
    while (PQisBusy(connection_.get()) != 0) {
      receive_input(interrupt_check_interval);
    }
    const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQgetResult(connection_.get()),
                                                               PQclear);
    const ExecStatusType status = PQresultStatus(result.get());
    if (result == nullptr || status == PGRES_COPY_OUT || status == PGRES_COPY_BOTH) {
      return error ? throw SqlError(*error) : rows;
    }
    if (status == PGRES_FATAL_ERROR) {
      const auto get_field = [&](int code) {
        const char* text = PQresultErrorField(result.get(), code);
        return std::string(text != nullptr ? text : "");
      };
      const std::string sqlstate = get_field(PG_DIAG_SQLSTATE);
      if (sqlstate.size() != 5) {
        throw_connection_error();
      }
      error = SqlError(SqlState{pack_sqlstate(sqlstate)},
                       "the publisher reports: " + get_field(PG_DIAG_MESSAGE_PRIMARY))
                  .with_detail(get_field(PG_DIAG_MESSAGE_DETAIL))
                  .with_hint(get_field(PG_DIAG_MESSAGE_HINT));
    }
    for (int row = 0; row < PQntuples(result.get()); ++row) {
      rows.emplace_back();
      for (int column = 0; column < PQnfields(result.get()); ++column) {
        rows.back().emplace_back(PQgetvalue(result.get(), row, column));
      }
    }
  }
}

std::optional<std::string_view> SourceConnection::read_copy_data(Duration timeout) {
  const std::scoped_lock lock(mutex_);
  char* data = nullptr;
  int size = PQgetCopyData(connection_.get(), &data, /*async=*/1);
  // TLS may have input that the socket no longer shows.
  for (const Duration wait_time : {Duration::zero(), timeout}) {
    if (size == 0) {
      receive_input(wait_time);
      size = PQgetCopyData(connection_.get(), &data, /*async=*/1);
    }
  }
  copy_data_.reset(data);
  if (size < -1) {
    throw_connection_error();
  }
  if (size == -1) {
    read_results();
    return std::nullopt;
  }
  return std::string_view(data, size);
}

void SourceConnection::write_copy_data(std::string_view message) {
  const std::scoped_lock lock(mutex_);
  if (PQputCopyData(connection_.get(), message.data(), static_cast<int>(message.size())) < 0 ||
      PQflush(connection_.get()) < 0) {
    throw_connection_error();
  }
}

}  // namespace quorate::sql

#pragma once

#include <exception>
#include <string>
#include <string_view>
#include <utility>

#include <fmt/core.h>

#include "sql/types/sqlstate.h"

namespace quorate::sql {

// An error reported to the client. Empty fields are omitted from the ErrorResponse.
//
//   throw SqlError(SqlState::undefined_table, fmt::format(...)).with_position(position);
struct SqlError : std::exception {
  // Longer texts are truncated: they quote a value, and no memory limit counts an error.
  static constexpr std::size_t max_field_size = std::size_t{64} << 10U;

  SqlError() = default;
  SqlError(SqlState error_sqlstate, std::string error_message);

  [[nodiscard]] const char* what() const noexcept override { return message.c_str(); }

  [[nodiscard]] SqlError with_detail(std::string text) &&;
  [[nodiscard]] SqlError with_hint(std::string text) &&;
  [[nodiscard]] SqlError with_position(int query_position) &&;

  void serialize(auto& archive) {
    archive(sqlstate, message, detail, hint, position, context, schema_name, table_name,
            column_name, data_type_name, constraint_name, routine);
  }

  SqlState sqlstate = SqlState::internal_error;
  std::string message;
  std::string detail;
  std::string hint;
  // One-based position in the query text; 0 if unknown.
  int position = 0;
  std::string context;
  std::string schema_name;
  std::string table_name;
  std::string column_name;
  std::string data_type_name;
  std::string constraint_name;
  std::string routine;
  // The error depends on where the code runs, so no handler of a routine may turn it into a result.
  bool bypasses_handlers = false;
};

[[noreturn]] void throw_formatted_sql_error(SqlState sqlstate, fmt::string_view format,
                                            fmt::format_args arguments);

// Keeps the formatting and the throw out of the caller's code.
template <typename... Arguments>
[[noreturn]] void throw_sql_error(SqlState sqlstate, fmt::format_string<Arguments...> format,
                                  Arguments&&... arguments) {
  throw_formatted_sql_error(sqlstate, format, fmt::make_format_args(arguments...));
}

// SQLSTATE 0A000 with the message "<feature> is not supported".
[[nodiscard]] SqlError make_unsupported_error(std::string_view feature);
[[noreturn]] void throw_unsupported(std::string_view feature);
// The same with bypasses_handlers, for what a client's own statement could do.
[[noreturn]] void throw_unsupported_in_context(std::string_view feature);

// For a handler that ignores errors: throws `error` if it is a cancellation or a shutdown.
void rethrow_if_interruption(const SqlError& error);

}  // namespace quorate::sql

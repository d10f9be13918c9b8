#include "sql/types/sql_error.h"

#include <fmt/format.h>

#include "sql/types/text.h"

namespace quorate::sql {
namespace {

std::string truncate_field(std::string text) {
  if (text.size() > SqlError::max_field_size) {
    return std::string(truncate_text(text, SqlError::max_field_size));
  }
  return text;
}

}  // namespace

std::string format_sqlstate(SqlState sqlstate) {
  std::string code;
  for (int shift = 32; shift >= 0; shift -= 8) {
    code.push_back(static_cast<char>(static_cast<std::uint64_t>(sqlstate) >> shift));
  }
  return code;
}

SqlError::SqlError(SqlState error_sqlstate, std::string error_message)
    : sqlstate(error_sqlstate), message(truncate_field(std::move(error_message))) {}

SqlError SqlError::with_detail(std::string text) && {
  detail = truncate_field(std::move(text));
  return std::move(*this);
}

SqlError SqlError::with_hint(std::string text) && {
  hint = std::move(text);
  return std::move(*this);
}

SqlError SqlError::with_position(int query_position) && {
  position = query_position;
  return std::move(*this);
}

void throw_formatted_sql_error(SqlState sqlstate, fmt::string_view format,
                               fmt::format_args arguments) {
  throw SqlError(sqlstate, fmt::vformat(format, arguments));
}

SqlError make_unsupported_error(std::string_view feature) {
  return {SqlState::feature_not_supported, fmt::format("{} is not supported", feature)};
}

void throw_unsupported(std::string_view feature) {
  throw make_unsupported_error(feature);
}

void throw_unsupported_in_context(std::string_view feature) {
  SqlError error = make_unsupported_error(feature);
  error.bypasses_handlers = true;
  throw SqlError(std::move(error));
}

void rethrow_if_interruption(const SqlError& error) {
  if (error.sqlstate == SqlState::query_canceled || error.sqlstate == SqlState::admin_shutdown) {
    throw error;
  }
}

}  // namespace quorate::sql

#include "sql/types/sql_error.h"

#include <fmt/format.h>

namespace quorate::sql {

std::string format_sqlstate(SqlState sqlstate) {
  std::string code;
  for (int shift = 32; shift >= 0; shift -= 8) {
    code.push_back(static_cast<char>(static_cast<std::uint64_t>(sqlstate) >> shift));
  }
  return code;
}

SqlError SqlError::with_detail(std::string text) && {
  detail = std::move(text);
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

void rethrow_if_interruption(const SqlError& error) {
  if (error.sqlstate == SqlState::query_canceled || error.sqlstate == SqlState::admin_shutdown) {
    throw error;
  }
}

}  // namespace quorate::sql

#pragma once

// For the row producers of the session layer's virtual tables.

#include "sql/session/session_state.h"

namespace quorate::sql {

using RowSink = absl::FunctionRef<void(std::span<const Value>)>;

inline SessionState& get_session(const StatementContext& context) {
  return context.evaluation->get_service<SessionState>();
}

inline Value make_text(std::string_view text) {
  return Value::from_string(text);
}
inline Value make_count(std::uint64_t count) {
  return Value::from_integer(static_cast<std::int64_t>(count));
}
// NULL for the zero time.
inline Value make_timestamp(WallTime time) {
  return time == WallTime() ? Value() : Value::from_integer(convert_to_timestamp(time));
}

}  // namespace quorate::sql

#pragma once

// The settings with which a client reads its own writes on another node.

#include <string>
#include <string_view>

#include "sql/session/session.h"

namespace quorate::sql {

inline constexpr std::string_view last_position_setting = "quorate.last_sequence_number";
inline constexpr std::string_view min_position_setting = "quorate.min_sequence_number";

// The value of last_position_setting in a list of all settings.
[[nodiscard]] std::string format_last_position(Session::State& session);
// The same for a client that asks for it by name. Throws 25001 if the value would lack the writes
// of the current implicit transaction, and 55000 below cluster version 6.
[[nodiscard]] std::string read_last_position(Session::State& session);

}  // namespace quorate::sql

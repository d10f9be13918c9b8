#pragma once

#include <cstdint>

namespace quorate::sql {

enum class CommandKind : std::uint8_t { select, insert, update, remove, merge, explain };

}  // namespace quorate::sql

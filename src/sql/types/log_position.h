#pragma once

// pg_lsn, which columns of PostgreSQL's views have. A value is its eight bytes in big-endian order.

#include <cstdint>

#include "sql/types/value_formats.h"

namespace quorate::sql {

[[nodiscard]] Value make_log_position(std::uint64_t position);
[[nodiscard]] std::uint64_t get_log_position(const Value& value);

namespace text_formats {
extern const TextFormat log_position;
}  // namespace text_formats

}  // namespace quorate::sql

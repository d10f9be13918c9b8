#pragma once

// xid8. A value is its eight bytes in big-endian order, so that it sorts as an unsigned number.

#include <cstdint>

#include "sql/types/value_formats.h"

namespace quorate::sql {

namespace types {
// From cluster version 6 on.
inline constexpr Type xid8{5069};
}  // namespace types

[[nodiscard]] Value make_transaction_id(std::uint64_t id);
[[nodiscard]] std::uint64_t get_transaction_id(const Value& value);

namespace text_formats {
extern const TextFormat transaction_id;
}  // namespace text_formats

}  // namespace quorate::sql

#pragma once

// Range checks and text input for the integer types.

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "sql/types/type.h"

namespace quorate::sql {

using Int128 = __int128;
using UnsignedInt128 = unsigned __int128;

// Throws 22003. `type` is int2, int4 or int8.
[[noreturn]] void throw_integer_out_of_range(Type type);
[[noreturn]] void throw_division_by_zero();

[[nodiscard]] inline bool is_in_integer_range(std::int64_t value, Type type) {
  return type.is(types::int4)   ? std::in_range<std::int32_t>(value)
         : type.is(types::int2) ? std::in_range<std::int16_t>(value)
                                : true;
}

// Returns `value` if it fits `type`.
[[nodiscard]] inline std::int64_t check_integer_range(Int128 value, Type type) {
  const auto narrow_value = static_cast<std::int64_t>(value);
  if (narrow_value != value || !is_in_integer_range(narrow_value, type)) [[unlikely]] {
    throw_integer_out_of_range(type);
  }
  return narrow_value;
}

// Precondition: divisor > 0.
[[nodiscard]] constexpr std::int64_t divide_floor(std::int64_t dividend, std::int64_t divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}
[[nodiscard]] constexpr std::int64_t get_floor_remainder(std::int64_t dividend,
                                                         std::int64_t divisor) {
  return dividend % divisor + (dividend % divisor < 0 ? divisor : 0);
}

// `type` is int2, int4, int8, oid or xid.
[[nodiscard]] std::int64_t parse_integer(std::string_view text, Type type);
[[nodiscard]] bool parse_boolean(std::string_view text);
// Pads a non-negative value with zeros to `minimum_width`.
void append_integer(std::string& output, std::int64_t value, std::size_t minimum_width = 0);

}  // namespace quorate::sql

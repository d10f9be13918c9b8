#pragma once

// real and double precision. `type` is float4 or float8.

#include <string>
#include <string_view>

#include "sql/types/type.h"

namespace quorate::sql {

[[nodiscard]] double parse_float(std::string_view text, Type type);
// A positive `extra_float_digits` selects the shortest text that reads back exactly.
void append_float(std::string& output, double value, Type type, int extra_float_digits = 1);
// Rounds to float4. Throws 22003 on overflow or underflow.
[[nodiscard]] double narrow_to_float4(double value);
// NaN equals NaN and is greater than every other value.
[[nodiscard]] int compare_floats(double left, double right);

[[noreturn]] void throw_float_overflow();
[[noreturn]] void throw_float_underflow();

}  // namespace quorate::sql

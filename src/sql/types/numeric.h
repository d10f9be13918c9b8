#pragma once

// The numeric type. Every Value here is of kind numeric and not NULL. Numbers of up to 38 digits
// are inline and use 128-bit arithmetic; longer ones are kept as text and use arbitrary precision.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "sql/types/integer.h"
#include "sql/types/value.h"

namespace quorate::sql {

inline constexpr int max_numeric_integer_digit_count = 131072;
inline constexpr int max_numeric_scale = 16383;

// In sort order.
enum class NumericClass : std::uint8_t { negative_infinity, finite, infinity, not_a_number };

enum class RoundingMode : std::uint8_t { half_away_from_zero, toward_zero, floor, ceiling };

// The payload of an inline numeric: coefficient * 10^-scale.
struct [[gnu::packed]] InlineNumeric {
  Int128 coefficient = 0;
  std::int16_t scale = 0;
  NumericClass numeric_class = NumericClass::finite;
};

// A finite numeric as digits * 10^-scale. `digits` has no leading zero and is empty for zero.
struct NumericDigits {
  bool is_negative = false;
  std::string digits;
  int scale = 0;
};

[[nodiscard]] constexpr int get_typmod_precision(std::int32_t typmod) {
  return ((typmod - typmod_offset) >> 16) & 0xFFFF;
}
[[nodiscard]] constexpr int get_typmod_scale(std::int32_t typmod) {
  return (((typmod - typmod_offset) & 0x7FF) ^ 0x400) - 0x400;
}

[[nodiscard]] Value make_numeric(Int128 coefficient, int scale = 0);
[[nodiscard]] Value make_special_numeric(NumericClass numeric_class);
// Accepts leading zeros and a negative scale. Throws 22003 past the limits above.
[[nodiscard]] Value make_numeric_from_digits(NumericDigits number);
// Keeps the 6 or 15 significant digits that `float_type` guarantees.
[[nodiscard]] Value make_numeric_from_float(double value, Type float_type);
[[nodiscard]] Value parse_numeric(std::string_view text);
void append_numeric(std::string& output, const Value& value);

[[nodiscard]] NumericClass get_numeric_class(const Value& value);
[[nodiscard]] inline bool is_finite_numeric(const Value& value) {
  return get_numeric_class(value) == NumericClass::finite;
}
[[nodiscard]] inline bool is_nan_numeric(const Value& value) {
  return get_numeric_class(value) == NumericClass::not_a_number;
}
// -1, 0 or 1; 0 for NaN.
[[nodiscard]] int get_numeric_sign(const Value& value);
[[nodiscard]] int get_numeric_scale(const Value& value);
// Precondition: is_finite_numeric(value).
[[nodiscard]] NumericDigits get_numeric_digits(const Value& value);
// Rounds. Throws 22003 if the result does not fit `integer_type`, and 0A000 if it is not finite.
[[nodiscard]] std::int64_t convert_numeric_to_integer(const Value& value, Type integer_type);
[[nodiscard]] double convert_numeric_to_float(const Value& value, Type float_type);

[[nodiscard]] int compare_numerics(const Value& left, const Value& right);
[[nodiscard]] Value negate_numeric(const Value& value);
[[nodiscard]] Value add_numerics(const Value& left, const Value& right);
[[nodiscard]] Value subtract_numerics(const Value& left, const Value& right);
[[nodiscard]] Value multiply_numerics(const Value& left, const Value& right);
// Rounds to PostgreSQL's result scale: at least 16 significant digits.
[[nodiscard]] Value divide_numerics(const Value& left, const Value& right);
// Truncates the quotient to an integer.
[[nodiscard]] Value divide_numerics_integral(const Value& left, const Value& right);
[[nodiscard]] Value get_numeric_remainder(const Value& left, const Value& right);
// A negative `scale` rounds to the left of the decimal point.
[[nodiscard]] Value round_numeric(const Value& value, int scale,
                                  RoundingMode mode = RoundingMode::half_away_from_zero);
// Drops trailing zeros of the fraction.
[[nodiscard]] Value trim_numeric_scale(const Value& value);
[[nodiscard]] Value apply_numeric_typmod(const Value& value, std::int32_t typmod);

}  // namespace quorate::sql

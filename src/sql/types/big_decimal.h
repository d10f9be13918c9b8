#pragma once

// Arbitrary-precision support for numeric. Include it from source files only: it compiles slowly.

#include <boost/multiprecision/cpp_int.hpp>

#include "sql/types/numeric.h"

namespace quorate::sql {

using BigInteger = boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>,
                                                 boost::multiprecision::et_off>;

// coefficient * 10^-scale.
struct BigDecimal {
  BigInteger coefficient;
  int scale = 0;
};

// The leading digit of a number in base 10000, and its exponent. PostgreSQL stores that base and
// derives result scales from these two values. Both are 0 for zero.
struct LeadingGroup {
  int weight = 0;
  int value = 0;
};

// Result scales aim for this many significant digits, and never exceed max_result_scale.
inline constexpr int min_significant_digit_count = 16;
inline constexpr int max_result_scale = 1000;

// Precondition of both: is_finite_numeric(value).
[[nodiscard]] BigDecimal convert_to_big_decimal(const Value& value);
[[nodiscard]] LeadingGroup get_leading_group(const Value& value);
[[nodiscard]] Value make_numeric_from_big_decimal(const BigDecimal& number);
[[nodiscard]] BigInteger get_big_power_of_ten(int exponent);
// The coefficient of `number` at `scale`.
[[nodiscard]] BigInteger rescale_coefficient(const BigDecimal& number, int scale,
                                             RoundingMode mode = RoundingMode::half_away_from_zero);
[[noreturn]] void throw_numeric_overflow();

}  // namespace quorate::sql

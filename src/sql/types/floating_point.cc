#include "sql/types/floating_point.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <iterator>
#include <limits>

#include <fast_float/fast_float.h>
#include <fmt/format.h>

#include "sql/types/integer.h"
#include "sql/types/sql_error.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

template <typename Float>
Float parse_as(std::string_view text, Type type) {
  std::string_view number = trim_whitespace(text);
  if (number.size() > 1 && number[0] == '+' && number[1] != '-') {
    number.remove_prefix(1);
  }
  Float value = 0;
  const char* const end = number.data() + number.size();
  const auto result = fast_float::from_chars(number.data(), end, value);
  if (const std::string_view parsed(number.data(), result.ptr);
      (parsed == "0" || parsed == "-0") && result.ptr != end &&
      (*result.ptr == 'x' || *result.ptr == 'X')) {
    throw_unsupported("a hexadecimal floating-point number");
  }
  if (result.ec == std::errc::invalid_argument) {
    throw_invalid_input(format_type(type), text);
  }
  if (std::isinf(value) || value == 0) {
    const std::string_view parsed(number.data(), result.ptr);
    if (parsed.find_first_of("123456789") < parsed.find_first_of("eE")) {
      throw_sql_error(SqlState::numeric_value_out_of_range, "\"{}\" is out of range for type {}",
                      text, format_type(type));
    }
  }
  if (result.ptr != end) {
    throw_invalid_input(format_type(type), text);
  }
  return value;
}

// A positive number as significand * 10^(exponent - digit_count + 1).
struct Decimal {
  std::uint64_t significand = 0;
  int digit_count = 0;
  int exponent = 0;
};

// `precision` is empty for the shortest representation.
Decimal convert_to_decimal(auto value, auto... precision) {
  char buffer[40];
  const char* const end =
      std::to_chars(buffer, std::end(buffer), value, std::chars_format::scientific, precision...)
          .ptr;
  Decimal decimal;
  const char* position = buffer;
  for (; *position != 'e'; ++position) {
    if (*position != '.') {
      decimal.significand = decimal.significand * 10 + static_cast<unsigned>(*position - '0');
      ++decimal.digit_count;
    }
  }
  std::from_chars(position + (position[1] == '+' ? 2 : 1), end, decimal.exponent);
  return decimal;
}

// Whether `decimal` lies exactly halfway between `value` and a neighboring float.
template <typename Float>
bool is_midpoint(const Decimal& decimal, Float value) {
  const int power_of_ten = decimal.exponent - decimal.digit_count + 1;
  if (power_of_ten < 0 || power_of_ten > 23 || decimal.significand == 0) {
    return false;
  }
  UnsignedInt128 odd_part = decimal.significand >> std::countr_zero(decimal.significand);
  for (int index = 0; index < power_of_ten; ++index) {
    odd_part *= 5;
  }
  int binary_exponent = 0;
  const auto mantissa = static_cast<std::uint64_t>(
      std::ldexp(std::frexp(value, &binary_exponent), std::numeric_limits<Float>::digits));
  return odd_part == 2 * mantissa + 1 || odd_part == 2 * mantissa - 1;
}

template <typename Float>
void append_shortest(std::string& output, Float value) {
  if (std::signbit(value)) {
    output += '-';
    value = -value;
  }
  Decimal decimal = convert_to_decimal(value);
  // PostgreSQL never prints a midpoint, although round-to-even would read it back correctly.
  while (is_midpoint(decimal, value)) {
    decimal = convert_to_decimal(value, decimal.digit_count);
  }
  const fmt::format_int formatted(decimal.significand);
  const std::string_view digits(formatted.data(), formatted.size());
  const int exponent = decimal.exponent;
  if (exponent < -4 || exponent >= std::numeric_limits<Float>::digits10) {
    fmt::format_to(std::back_inserter(output), "{}{}{}e{:+03d}", digits[0],
                   digits.size() > 1 ? "." : "", digits.substr(1), exponent);
  } else if (exponent < 0) {
    output.append("0.").append(static_cast<std::size_t>(-exponent - 1), '0').append(digits);
  } else if (const auto integer_size = static_cast<std::size_t>(exponent) + 1;
             integer_size >= digits.size()) {
    output.append(digits).append(integer_size - digits.size(), '0');
  } else {
    output.append(digits.substr(0, integer_size)).append(".").append(digits.substr(integer_size));
  }
}

}  // namespace

double parse_float(std::string_view text, Type type) {
  return type.is(types::float4) ? parse_as<float>(text, type) : parse_as<double>(text, type);
}

void append_float(std::string& output, double value, Type type, int extra_float_digits) {
  if (std::isnan(value)) {
    output += "NaN";
  } else if (std::isinf(value)) {
    output += value > 0 ? "Infinity" : "-Infinity";
  } else if (extra_float_digits <= 0) {
    const int digit_count = (type.is(types::float4) ? 6 : 15) + extra_float_digits;
    fmt::format_to(std::back_inserter(output), "{:.{}g}", value, std::max(digit_count, 1));
  } else if (type.is(types::float4)) {
    append_shortest(output, static_cast<float>(value));
  } else {
    append_shortest(output, value);
  }
}

double narrow_to_float4(double value) {
  const auto narrow_value = static_cast<float>(value);
  if (std::isinf(narrow_value) && !std::isinf(value)) {
    throw_float_overflow();
  }
  if (narrow_value == 0 && value != 0) {
    throw_float_underflow();
  }
  return narrow_value;
}

int compare_floats(double left, double right) {
  if (std::isnan(left) || std::isnan(right)) {
    return static_cast<int>(std::isnan(left)) - static_cast<int>(std::isnan(right));
  }
  return static_cast<int>(left > right) - static_cast<int>(left < right);
}

void throw_float_overflow() {
  throw_sql_error(SqlState::numeric_value_out_of_range, "value out of range: overflow");
}

void throw_float_underflow() {
  throw_sql_error(SqlState::numeric_value_out_of_range, "value out of range: underflow");
}

}  // namespace quorate::sql

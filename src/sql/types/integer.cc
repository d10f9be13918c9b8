#include "sql/types/integer.h"

#include <charconv>
#include <limits>

#include <fmt/format.h>

#include "sql/types/sql_error.h"
#include "sql/types/text.h"

namespace quorate::sql {

void throw_integer_out_of_range(Type type) {
  throw_sql_error(SqlState::numeric_value_out_of_range, "{} out of range", format_type(type));
}

void throw_division_by_zero() {
  throw_sql_error(SqlState::division_by_zero, "division by zero");
}

std::int64_t parse_integer(std::string_view text, Type type) {
  std::string_view digits = trim_whitespace(text);
  if (digits.size() > 1 && digits[0] == '+' && is_digit(digits[1])) {
    digits.remove_prefix(1);
  }
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), value);
  const bool is_unsigned = !is_integer_type(type);
  const bool is_in_range = is_unsigned ? std::in_range<Oid>(value) || std::in_range<int>(value)
                                       : is_in_integer_range(value, type);
  if (error == std::errc::result_out_of_range || !is_in_range) {
    throw_sql_error(SqlState::numeric_value_out_of_range,
                    "value \"{}\" is out of range for type {}", text, format_type(type));
  }
  if (error != std::errc() || end != digits.data() + digits.size()) {
    throw_invalid_input(format_type(type), text);
  }
  return is_unsigned ? static_cast<Oid>(value) : value;
}

bool parse_boolean(std::string_view text) {
  const std::string word = convert_to_lower_case(trim_whitespace(text));
  const auto is_prefix_of = [&word](std::string_view full_word) {
    return !word.empty() && full_word.starts_with(word);
  };
  if (is_prefix_of("true") || is_prefix_of("yes") || word == "on" || word == "1") {
    return true;
  }
  if (is_prefix_of("false") || is_prefix_of("no") || word == "of" || word == "off" || word == "0") {
    return false;
  }
  throw_invalid_input("boolean", text);
}

void append_integer(std::string& output, std::int64_t value, std::size_t minimum_width) {
  const fmt::format_int digits(value);
  if (digits.size() < minimum_width) {
    output.append(minimum_width - digits.size(), '0');
  }
  output.append(digits.data(), digits.size());
}

}  // namespace quorate::sql

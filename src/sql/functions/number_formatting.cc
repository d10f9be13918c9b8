// to_char() of numbers, for formats made of 9, 0, separators, FM, a leading S and literal text.

#include <algorithm>
#include <cmath>

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "sql/functions/builtins.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_format_size = 1000;

// "[FM][prefix][S]integer_pattern[.fraction_pattern][suffix]".
struct NumberFormat {
  bool is_fill_mode = false;
  bool shows_plus = false;
  bool has_point = false;
  std::string prefix;
  std::string integer_pattern;
  std::string fraction_pattern;
  std::string suffix;
};

NumberFormat parse_number_format(std::string_view text) {
  const auto throw_unsupported_format = [text] {
    throw_unsupported(fmt::format("number format \"{}\"", text));
  };
  if (text.size() > max_format_size) {
    throw_unsupported(fmt::format("a number format of more than {} bytes", max_format_size));
  }
  std::string pattern = absl::AsciiStrToUpper(std::string(text));
  std::ranges::replace(pattern, 'G', ',');
  std::ranges::replace(pattern, 'D', '.');
  std::string_view input = pattern;
  const auto is_literal = [](char character) {
    return std::string_view(" $%#:/()+-*").find(character) != std::string_view::npos;
  };
  const auto is_placeholder = [](char character) { return character == '9' || character == '0'; };
  NumberFormat format;
  format.is_fill_mode = input.starts_with("FM");
  input.remove_prefix(format.is_fill_mode ? 2 : 0);
  format.prefix = consume_while(input, is_literal);
  format.shows_plus = consume_character(input, 'S');
  format.integer_pattern = consume_while(
      input, [&](char character) { return is_placeholder(character) || character == ','; });
  format.has_point = consume_character(input, '.');
  format.fraction_pattern = consume_while(input, is_placeholder);
  format.suffix = consume_while(input, is_literal);
  if (!input.empty() || format.integer_pattern.empty() || format.integer_pattern[0] == ',' ||
      (format.has_point && format.fraction_pattern.empty())) {
    throw_unsupported_format();
  }
  return format;
}

Value get_numeric_argument(const FunctionCall& call, std::size_t digit_count, int scale) {
  if (call[0].get_kind() != ValueKind::floating) {
    return call[0].get_kind() == ValueKind::integer ? make_numeric(call.get_integer(0)) : call[0];
  }
  // PostgreSQL drops the digits beyond a float's precision.
  if (digit_count > (call.function.argument_types[0].is(types::float4) ? 6U : 15U)) {
    throw_unsupported("a number format with more digits than the floating-point type has");
  }
  // A NaN with its sign bit set would print as "-nan".
  const double number = call.get_double(0);
  return parse_numeric(std::isnan(number) ? "NaN" : fmt::format("{:.{}f}", number, scale));
}

Value format_number(const FunctionCall& call) {
  if (call.get_string(1).empty()) {
    return call[1];
  }
  const NumberFormat format = parse_number_format(call.get_string(1));
  const std::size_t scale = format.fraction_pattern.size();
  const std::size_t integer_width =
      format.integer_pattern.size() -
      static_cast<std::size_t>(std::ranges::count(format.integer_pattern, ','));
  const Value value = get_numeric_argument(call, integer_width + scale, static_cast<int>(scale));
  if (!is_finite_numeric(value)) {
    throw_unsupported("formatting NaN or infinity with to_char");
  }
  NumericDigits number = get_numeric_digits(round_numeric(value, static_cast<int>(scale)));
  const bool is_zero = number.digits.empty();
  std::string& digits = number.digits;
  const bool overflows = digits.size() > integer_width + scale;
  if (overflows && call[0].get_kind() == ValueKind::floating) {
    throw_unsupported("a floating-point value that overflows its number format");
  }
  if (overflows) {
    digits.assign(integer_width + scale, '#');
  }
  digits.insert(0, integer_width + scale - digits.size(), '0');
  std::string fraction = digits.substr(integer_width);
  if (format.is_fill_mode) {
    fraction.resize(
        std::max(fraction.find_last_not_of('0') + 1, format.fraction_pattern.rfind('0') + 1));
  }
  std::string body;
  std::size_t digit_index = 0;
  for (const char placeholder : format.integer_pattern) {
    const char character = placeholder == ',' ? ',' : digits[digit_index++];
    const bool is_lone_zero = is_zero && fraction.empty() && digit_index == integer_width;
    if (!body.empty() || placeholder == '0' || is_lone_zero ||
        (character != '0' && character != ',')) {
      body += character;
    }
  }
  const std::size_t padding_size =
      format.is_fill_mode ? 0 : format.integer_pattern.size() - body.size();
  const bool is_negative = number.is_negative || (call[0].get_kind() == ValueKind::floating &&
                                                  std::signbit(call.get_double(0)));
  const std::string_view sign = is_negative           ? "-"
                                : format.shows_plus   ? "+"
                                : format.is_fill_mode ? ""
                                                      : " ";
  return Value::from_string(fmt::format("{}{:{}}{}{}{}{}{}", format.prefix, "", padding_size, sign,
                                        body, format.has_point ? "." : "", fraction,
                                        format.suffix));
}

}  // namespace

void register_number_formatting(FunctionRegistry& registry) {
  for (const Type type : {types::int4, types::int8, types::numeric, types::float4, types::float8}) {
    registry.add_function("to_char", {type, types::text}, types::text, format_number,
                          stable_options);
  }
}

}  // namespace quorate::sql

#include "sql/types/point.h"

#include <bit>

#include "sql/types/binary_fields.h"
#include "sql/types/floating_point.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

Value parse_point(std::string_view text, Type, const EvaluationContext&) {
  std::string_view pair = trim_whitespace(text);
  if (pair.starts_with('(') && pair.ends_with(')')) {
    pair = pair.substr(1, pair.size() - 2);
  }
  try {
    if (const std::size_t comma = pair.find(','); comma != std::string_view::npos) {
      return Point{parse_float(pair.substr(0, comma), types::float8),
                   parse_float(pair.substr(comma + 1), types::float8)}
          .to_value();
    }
  } catch (const SqlError& error) {
    if (error.sqlstate != SqlState::invalid_text_representation) {
      throw;
    }
  }
  throw_invalid_input("point", text);
}

void append_point(std::string& output, const Value& value, Type, const EvaluationContext& context) {
  const Point point = Point::from_value(value);
  const int extra_digits = context.get_settings().extra_float_digits;
  append_float(output += '(', point.x, types::float8, extra_digits);
  append_float(output += ',', point.y, types::float8, extra_digits);
  output += ')';
}

}  // namespace

Point Point::from_value(const Value& value) {
  std::string_view bytes = value.get_string();
  return {std::bit_cast<double>(read_integer<std::uint64_t>(bytes)),
          std::bit_cast<double>(read_integer<std::uint64_t>(bytes))};
}

Value Point::to_value() const {
  std::string bytes;
  write_integer<std::uint64_t>(bytes, std::bit_cast<std::uint64_t>(x));
  write_integer<std::uint64_t>(bytes, std::bit_cast<std::uint64_t>(y));
  return Value::from_string(bytes);
}

constexpr TextFormat text_formats::point{parse_point, append_point};

}  // namespace quorate::sql

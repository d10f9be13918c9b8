#include "sql/types/log_position.h"

#include <charconv>

#include <fmt/format.h>

#include "sql/types/binary_fields.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

Value parse_log_position(std::string_view text, Type, const EvaluationContext&) {
  const auto parse_half = [&](std::string_view digits) {
    std::uint32_t half = 0;
    if (digits.empty() || digits.size() > 8 ||
        std::from_chars(digits.begin(), digits.end(), half, 16).ptr != digits.end()) {
      throw_invalid_input("pg_lsn", text);
    }
    return std::uint64_t{half};
  };
  const std::size_t separator = text.find('/');
  const std::uint64_t low_half =
      parse_half(separator != text.npos ? text.substr(separator + 1) : "");
  return make_log_position((parse_half(text.substr(0, separator)) << 32U) | low_half);
}

}  // namespace

Value make_log_position(std::uint64_t position) {
  std::string bytes;
  write_integer<std::uint64_t>(bytes, position);
  return Value::from_string(bytes);
}

std::uint64_t get_log_position(const Value& value) {
  std::string_view bytes = value.get_string();
  return read_integer<std::uint64_t>(bytes);
}

constexpr TextFormat text_formats::log_position{
    parse_log_position,
    [](std::string& output, const Value& value, Type, const EvaluationContext&) {
      const std::uint64_t position = get_log_position(value);
      output += fmt::format("{:X}/{:X}", position >> 32U, position & UINT32_MAX);
    }};

}  // namespace quorate::sql

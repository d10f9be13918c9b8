#include "sql/types/binary_string.h"

#include <charconv>
#include <iterator>
#include <optional>

#include <boost/algorithm/hex.hpp>

#include "sql/types/evaluation_scope.h"
#include "sql/types/sql_error.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// Reads a byte written as exactly `digit_count` digits.
std::optional<char> consume_byte(std::string_view& input, std::size_t digit_count, int base) {
  std::uint8_t byte = 0;
  if (input.size() < digit_count) {
    return std::nullopt;
  }
  const char* const end = input.data() + digit_count;
  if (const auto result = std::from_chars(input.data(), end, byte, base);
      result.ec != std::errc() || result.ptr != end) {
    return std::nullopt;
  }
  input.remove_prefix(digit_count);
  return static_cast<char>(byte);
}

}  // namespace

void append_hex(std::string& output, std::string_view bytes) {
  std::size_t offset = output.size();
  EvaluationScope::check_allocation(2 * bytes.size());
  output.resize(offset + 2 * bytes.size());
  EvaluationScope::visit_chunks(bytes, [&](std::string_view chunk) {
    boost::algorithm::hex_lower(chunk.begin(), chunk.end(), output.data() + offset);
    offset += 2 * chunk.size();
  });
}

std::string decode_hex(std::string_view text) {
  std::string bytes;
  StepCounter steps;
  for (consume_while(text, is_whitespace); !text.empty(); consume_while(text, is_whitespace)) {
    steps.count_step(bytes.size());
    const std::optional<char> byte = consume_byte(text, 2, 16);
    if (!byte) {
      throw_sql_error(SqlState::invalid_parameter_value, "invalid hexadecimal data: \"{}\"",
                      text.substr(0, find_character_offset(text, 2)));
    }
    bytes += *byte;
  }
  return bytes;
}

std::string decode_escaped_bytes(std::string_view text) {
  std::string bytes;
  for (StepCounter steps;; steps.count_step(bytes.size())) {
    bytes += consume_while(text, [](char character) { return character != '\\'; });
    if (!consume_character(text, '\\')) {
      return bytes;
    }
    const std::optional<char> byte =
        consume_character(text, '\\') ? '\\' : consume_byte(text, 3, 8);
    if (!byte) {
      throw_sql_error(SqlState::invalid_text_representation, "invalid input syntax for type bytea");
    }
    bytes += *byte;
  }
}

std::string parse_bytea(std::string_view text) {
  return text.starts_with("\\x") ? decode_hex(text.substr(2)) : decode_escaped_bytes(text);
}

std::string parse_uuid(std::string_view text) {
  std::string_view input = text;
  const bool has_braces = consume_character(input, '{');
  std::string bytes;
  while (bytes.size() < uuid_size) {
    const std::optional<char> byte = consume_byte(input, 2, 16);
    if (!byte) {
      throw_invalid_input("uuid", text);
    }
    bytes += *byte;
    if (bytes.size() % 2 == 0 && bytes.size() < uuid_size) {
      std::ignore = consume_character(input, '-');
    }
  }
  if (input != (has_braces ? "}" : "")) {
    throw_invalid_input("uuid", text);
  }
  return bytes;
}

void append_uuid(std::string& output, std::string_view bytes) {
  for (const std::size_t group_size : {4, 2, 2, 2}) {
    append_hex(output, bytes.substr(0, group_size));
    output += '-';
    bytes.remove_prefix(group_size);
  }
  append_hex(output, bytes);
}

}  // namespace quorate::sql

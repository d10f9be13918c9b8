#pragma once

// UTF-8 and quoting helpers.

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

namespace quorate::sql {

// Throws 22021 for invalid UTF-8 or a zero byte.
void validate_utf8(std::string_view text);
[[nodiscard]] constexpr bool is_ascii_text(std::string_view text) {
  unsigned char bits = 0;
  for (const char byte : text) {
    bits |= static_cast<unsigned char>(byte);
  }
  return bits < 0x80;
}

// The following take valid UTF-8.
[[nodiscard]] std::size_t count_characters(std::string_view text);
// The byte offset of the zero-based `character_index`, or text.size() if it is past the end.
[[nodiscard]] std::size_t find_character_offset(std::string_view text, std::size_t character_index);
[[nodiscard]] constexpr std::size_t get_character_size(char first_byte) {
  const auto byte = static_cast<unsigned char>(first_byte);
  return byte < 0xC0 ? 1 : byte < 0xE0 ? 2 : byte < 0xF0 ? 3 : 4;
}
// Precondition: !text.empty().
[[nodiscard]] char32_t decode_code_point(std::string_view text);
void append_code_point(std::string& output, char32_t code_point);
// Cuts to the 63 bytes of an identifier at a character boundary.
[[nodiscard]] std::string_view truncate_name(std::string_view name);
// The longest prefix of whole characters within `max_size` bytes.
[[nodiscard]] std::string_view truncate_text(std::string_view text, std::size_t max_size);
[[nodiscard]] constexpr std::string_view trim_padding(std::string_view text) {
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

// ASCII only, as under collation "C".
[[nodiscard]] std::string convert_to_lower_case(std::string_view text);
[[nodiscard]] std::string_view trim_whitespace(std::string_view text);
[[nodiscard]] constexpr bool is_continuation_byte(char byte) {
  return (static_cast<unsigned char>(byte) & 0xC0U) == 0x80U;
}
[[nodiscard]] constexpr bool is_digit(char character) {
  return character >= '0' && character <= '9';
}
[[nodiscard]] constexpr bool is_letter(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z');
}
[[nodiscard]] constexpr bool is_whitespace(char character) {
  return character == ' ' || (character >= '\t' && character <= '\r');
}
// Each removes a match from the front of `input`.
[[nodiscard]] constexpr bool consume_character(std::string_view& input, char character) {
  const bool is_match = input.starts_with(character);
  input.remove_prefix(is_match ? 1 : 0);
  return is_match;
}
constexpr std::string_view consume_while(std::string_view& input, auto predicate) {
  std::size_t length = 0;
  while (length < input.size() && predicate(input[length])) {
    ++length;
  }
  const std::string_view prefix = input.substr(0, length);
  input.remove_prefix(length);
  return prefix;
}
// Returns whether the optional sign was '-'.
[[nodiscard]] constexpr bool consume_sign(std::string_view& input) {
  return !consume_character(input, '+') && consume_character(input, '-');
}

// Throws 22P02.
[[noreturn]] void throw_invalid_input(std::string_view type_name, std::string_view text);

// Adds quotes only where SQL needs them.
[[nodiscard]] std::string quote_identifier(std::string_view identifier);
[[nodiscard]] std::string quote_literal(std::string_view text);
// Splits `a."B"` into {"a", "B"}, folding unquoted parts to lower case. Throws 42602.
[[nodiscard]] std::vector<std::string> split_identifiers(std::string_view text,
                                                         char separator = '.');

// Like string_view::find(), but in linear time.
[[nodiscard]] std::size_t find_substring(std::string_view text, std::string_view substring,
                                         std::size_t start_offset = 0);

}  // namespace quorate::sql

#include "sql/types/json_path_scanner.h"

#include <charconv>

#include "sql/types/json.h"
#include "sql/types/sql_error.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

using enum PathToken::Kind;

bool is_word_character(char character) {
  constexpr std::string_view delimiters = R"(?%$.[]{}()|&!=<>@#,*:-+/\")";
  return !is_whitespace(character) && delimiters.find(character) == std::string_view::npos;
}

bool consume_prefix(std::string_view& input, std::string_view prefix) {
  const bool is_match = input.starts_with(prefix);
  input.remove_prefix(is_match ? prefix.size() : 0);
  return is_match;
}

char32_t consume_hex_number(std::string_view& input, std::size_t minimum_size,
                            std::size_t maximum_size) {
  const std::string_view digits = input.substr(0, maximum_size);
  std::uint32_t code = 0;
  const auto size = static_cast<std::size_t>(
      std::from_chars(digits.begin(), digits.end(), code, 16).ptr - digits.begin());
  if (size < minimum_size) {
    throw_path_syntax_error(digits);
  }
  input.remove_prefix(size);
  return code;
}

// What follows "\u".
char32_t consume_code_unit(std::string_view& input) {
  if (!consume_character(input, '{')) {
    return consume_hex_number(input, 4, 4);
  }
  const char32_t code = consume_hex_number(input, 1, 6);
  if (!consume_character(input, '}') || code > 0x10FFFF) {
    throw_path_syntax_error("\\u{");
  }
  return code;
}

char32_t consume_code_point(std::string_view& input) {
  const char32_t code = consume_code_unit(input);
  if (code < 0xD800 || code > 0xDFFF) {
    return code;
  }
  const char32_t low = consume_prefix(input, "\\u") ? consume_code_unit(input) : 0;
  if (code >= 0xDC00 || low < 0xDC00 || low > 0xDFFF) {
    throw SqlError(SqlState::invalid_text_representation, "invalid input syntax for type jsonpath")
        .with_detail("A Unicode surrogate is not part of a pair.");
  }
  return 0x10000 + ((code - 0xD800) << 10U) + (low - 0xDC00);
}

// What follows a backslash.
void consume_escape(std::string_view& input, std::string& output) {
  constexpr std::string_view control_letters = "bfnrtv";
  if (input.empty()) {
    throw_path_syntax_error("");
  }
  const char letter = std::exchange(input, input.substr(1))[0];
  if (letter == 'u' || letter == 'x') {
    const char32_t code =
        letter == 'u' ? consume_code_point(input) : consume_hex_number(input, 2, 2);
    if (code == 0) {
      throw_zero_character();
    }
    return append_code_point(output, code);
  }
  const std::size_t index = control_letters.find(letter);
  output += index != std::string_view::npos ? "\b\f\n\r\t\v"[index] : letter;
}

std::string consume_text(std::string_view& input, bool (*is_plain)(char)) {
  std::string text(consume_while(input, is_plain));
  while (consume_character(input, '\\')) {
    consume_escape(input, text);
    text += consume_while(input, is_plain);
  }
  return text;
}

// What follows an opening quote.
std::string consume_quoted_text(std::string_view& input) {
  std::string text =
      consume_text(input, [](char character) { return character != '"' && character != '\\'; });
  if (!consume_character(input, '"')) {
    throw_path_syntax_error("");
  }
  return text;
}

std::string consume_number(std::string_view& input) {
  const std::string_view start = input;
  const std::string_view integer = consume_while(input, is_digit);
  bool is_valid = integer.size() < 2 || integer[0] != '0';
  if (consume_character(input, '.')) {
    consume_while(input, is_digit);
  }
  if (consume_character(input, 'e') || consume_character(input, 'E')) {
    std::ignore = consume_sign(input);
    is_valid &= !consume_while(input, is_digit).empty();
  }
  is_valid &= consume_while(input, is_word_character).empty();
  const std::string_view text = start.substr(0, start.size() - input.size());
  if (!is_valid) {
    throw_path_syntax_error(text);
  }
  return std::string(text);
}

}  // namespace

PathToken consume_path_token(std::string_view& input) {
  for (consume_while(input, is_whitespace); consume_prefix(input, "/*");
       consume_while(input, is_whitespace)) {
    const std::size_t comment_size = input.find("*/");
    if (comment_size == std::string_view::npos) {
      throw_path_syntax_error("");
    }
    input.remove_prefix(comment_size + 2);
  }
  if (input.empty()) {
    return {};
  }
  if (is_digit(input[input.size() > 1 && input[0] == '.' ? 1 : 0])) {
    return {number, consume_number(input)};
  }
  if (is_word_character(input[0]) || input[0] == '\\') {
    return {word, consume_text(input, is_word_character)};
  }
  if (consume_character(input, '"')) {
    return {string, consume_quoted_text(input)};
  }
  if (consume_prefix(input, "$\"")) {
    return {variable, consume_quoted_text(input)};
  }
  if (input.size() > 1 && is_word_character(input[1]) && consume_character(input, '$')) {
    return {variable, std::string(consume_while(input, is_word_character))};
  }
  for (const char* text : {"&&", "||", "**", "<=", ">=", "==", "<>", "!="}) {
    if (consume_prefix(input, text)) {
      return {symbol, text};
    }
  }
  return {symbol, {std::exchange(input, input.substr(1))[0]}};
}

void throw_path_syntax_error(std::string_view text) {
  if (text.empty()) {
    throw_sql_error(SqlState::syntax_error, "syntax error at end of jsonpath input");
  }
  throw_sql_error(SqlState::syntax_error, "syntax error at or near \"{}\" of jsonpath input", text);
}

}  // namespace quorate::sql

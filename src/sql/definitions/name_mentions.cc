#include "sql/definitions/name_mentions.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "sql/parser/tokens.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// Whether `name` occurs in `literal` other than as a part of a longer identifier.
bool contains_word(std::string_view literal, std::string_view name) {
  const auto is_word_character = [&](std::size_t index) {
    return index < literal.size() && (absl::ascii_isalnum(literal[index]) || literal[index] == '_');
  };
  // An escape sequence or a format specifier can end with a letter or a digit.
  const bool has_escapes = literal.find_first_of("\\%") != std::string_view::npos;
  const bool is_truncatable = truncate_name(fmt::format("{}_", name)) == name;
  for (std::size_t index = literal.find(name); index != std::string_view::npos;
       index = literal.find(name, index + 1)) {
    if ((has_escapes || index == 0 || !is_word_character(index - 1)) &&
        (is_truncatable || !is_word_character(index + name.size()))) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool mentions_name(std::string_view text, std::string_view name) {
  const std::string identifier = quote_identifier(name);
  bool is_mentioned = false;
  visit_tokens(text, [&](const Token& token) {
    const std::string lower_text = convert_to_lower_case(token.text);
    is_mentioned |= lower_text == name || token.text == identifier ||
                    token.text == fmt::format("\"{}\"", name) ||
                    (token.kind == PG_QUERY__TOKEN__SCONST &&
                     contains_word(lower_text, convert_to_lower_case(name)));
  });
  return is_mentioned;
}

}  // namespace quorate::sql

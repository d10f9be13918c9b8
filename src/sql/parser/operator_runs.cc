#include "sql/parser/operator_runs.h"

#include <algorithm>

#include "sql/parser/tokens.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

bool is_operator_character(char character) {
  return character != '\0' &&
         std::string_view("~!@#^&|`?+-*/%<>=").find(character) != std::string_view::npos;
}

bool is_name_start(char character) {
  return is_letter(character) || character == '_' || static_cast<unsigned char>(character) >= 0x80;
}

// The size of the name, quoted text or line comment at the start of `text`, or zero.
std::size_t measure_opaque_token(std::string_view text) {
  const auto find_end = [&](std::string_view delimiter) {
    const std::size_t index = text.find(delimiter, delimiter.size());
    return index == std::string_view::npos ? text.size() : index + delimiter.size();
  };
  const auto skip_name = [&](bool allows_dollar) -> std::size_t {
    return std::find_if(text.begin() + 1, text.end(),
                        [&](char character) {
                          return !is_name_start(character) && !is_digit(character) &&
                                 (!allows_dollar || character != '$');
                        }) -
           text.begin();
  };
  if (const std::string_view literal = read_escape_literal(text, [](std::string_view) {});
      !literal.empty()) {
    return literal.size();
  }
  if (text[0] == '\'' || text[0] == '"') {
    return find_end(text.substr(0, 1));
  }
  if (text.starts_with("--")) {
    return std::min(text.find_first_of("\n\r"), text.size());
  }
  if (text[0] == '$' && text.size() > 1 && !is_digit(text[1])) {
    const std::size_t tag_end = skip_name(false);
    return text.substr(tag_end).starts_with('$') ? find_end(text.substr(0, tag_end + 1)) : 0;
  }
  return is_name_start(text[0]) ? skip_name(true) : 0;
}

// Disregards quotes and comments, and reads few of the bytes.
bool may_have_long_operator_run(std::string_view text) {
  for (std::size_t start = 0; start + max_operator_run_size < text.size();) {
    std::size_t index = start + max_operator_run_size;
    for (; index > start && is_operator_character(text[index]); --index) {
    }
    if (is_operator_character(text[index])) {
      return true;
    }
    start = index + 1;
  }
  return false;
}

}  // namespace

bool has_long_operator_run(std::string_view text) {
  if (!may_have_long_operator_run(text)) {
    return false;
  }
  std::size_t comment_depth = 0;
  std::size_t run_size = 0;
  while (!text.empty() && run_size <= max_operator_run_size) {
    // After a comment within an E'' literal with a backslash, the scanner can take any later
    // literal for code.
    bool is_continued = false;
    const auto record_comment = [&](std::string_view) { is_continued = true; };
    if (comment_depth == 0 &&
        read_escape_literal(text, record_comment).find('\\') != std::string_view::npos &&
        is_continued) {
      return may_have_long_operator_run(text);
    }
    std::size_t size = 1;
    if (text.starts_with("/*")) {
      ++comment_depth;
      ++run_size;
      size = 2;
    } else if (comment_depth > 0 && text.starts_with("*/")) {
      --comment_depth;
      size = 2;
    } else if (const std::size_t token_size = comment_depth == 0 ? measure_opaque_token(text) : 0;
               token_size > 0 || !is_operator_character(text[0])) {
      run_size = 0;
      size = std::max(size, token_size);
    } else if (comment_depth == 0) {
      ++run_size;
    }
    text.remove_prefix(size);
  }
  return run_size > max_operator_run_size;
}

}  // namespace quorate::sql

#include "sql/types/access_item.h"

#include <algorithm>

#include <fmt/format.h>

#include "sql/types/text.h"

namespace quorate::sql {
namespace {

constexpr std::string_view privilege_letters = "arwdDxtXUCTcsA";

bool is_name_character(char character) {
  return is_letter(character) || is_digit(character) || character == '_';
}

std::string consume_role_name(std::string_view& input) {
  consume_while(input, is_whitespace);
  std::string name;
  for (bool is_quoted = false; !input.empty(); input.remove_prefix(1)) {
    if (is_quoted && input.starts_with("\"\"")) {
      name += '"';
      input.remove_prefix(1);
    } else if (input[0] == '"') {
      is_quoted = !is_quoted;
    } else if (is_quoted || is_name_character(input[0])) {
      name += input[0];
    } else {
      break;
    }
  }
  consume_while(input, is_whitespace);
  return name;
}

std::string format_role_name(const std::string& name) {
  return std::ranges::all_of(name, is_name_character) ? name : quote_identifier(name);
}

}  // namespace

AccessItem AccessItem::from_text(std::string_view text) {
  std::string_view input = text;
  AccessItem item{consume_role_name(input)};
  if (!consume_character(input, '=')) {
    throw_invalid_input("aclitem", text);
  }
  const std::string_view letters = consume_while(input, [](char character) {
    return character == '*' || privilege_letters.find(character) != std::string_view::npos;
  });
  for (const char letter : privilege_letters) {
    item.privileges.append(letters.find(letter) != letters.npos ? 1 : 0, letter);
    item.privileges.append(letters.find(std::string{letter, '*'}) != letters.npos ? "*" : "");
  }
  // The default grantor is the first role.
  item.grantor = consume_character(input, '/') ? consume_role_name(input) : "admin";
  if (item.grantor.empty() || !trim_whitespace(input).empty()) {
    throw_invalid_input("aclitem", text);
  }
  return item;
}

std::string AccessItem::to_text() const {
  return fmt::format("{}={}/{}", format_role_name(grantee), privileges, format_role_name(grantor));
}

constexpr TextFormat text_formats::access_item{
    [](std::string_view text, Type, const EvaluationContext&) {
      return Value::from_string(AccessItem::from_text(text).to_text());
    },
    [](std::string& output, const Value& value, Type, const EvaluationContext&) {
      output += value.get_string();
    }};

}  // namespace quorate::sql

#include "sql/parser/redaction.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include "sql/parser/tokens.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_statement_size = std::size_t{64} << 10U;

bool contains_word(std::string_view text, std::string_view lower_case_word) {
  return !std::ranges::search(text, lower_case_word, {}, absl::ascii_tolower).empty();
}

// The words may be within a routine's body or the argument of EXECUTE.
bool mentions_secret(std::string_view text) {
  return contains_word(text, "password") ||
         (contains_word(text, "subscription") && contains_word(text, "connection"));
}

}  // namespace

bool may_store_secret(std::string_view text) {
  static const RE2 storing_statement(
      R"((?is)(create|alter)(\s|\\[nrt]|/\*.*\*/|--.*\n)+(role|user|group|subscription)\b)");
  return mentions_secret(text) && RE2::PartialMatch({text.data(), text.size()}, storing_statement);
}

std::string redact_statement(std::string_view text) {
  const bool has_secret = mentions_secret(text);
  std::string result;
  bool names_second_password = false;
  Token previous{PG_QUERY__TOKEN__NUL, {}};
  // Neither comments nor white space can push a token beyond the limit.
  const bool is_shortened = text.size() > max_statement_size;
  visit_tokens(text, [&](const Token& token) {
    if (result.size() > max_statement_size ||
        (token.is_comment() && (has_secret || is_shortened))) {
      return;
    }
    if (!result.empty()) {
      const std::string_view gap(previous.text.end(), token.text.begin());
      result += (has_secret || is_shortened) && !gap.empty() ? " " : gap;
    }
    const bool is_string =
        token.kind == PG_QUERY__TOKEN__SCONST || token.kind == PG_QUERY__TOKEN__USCONST;
    // SET also takes a value without quotes.
    const bool is_setting_value =
        names_second_password && (previous.text == "=" || previous.kind == PG_QUERY__TOKEN__TO);
    names_second_password |= has_secret && contains_word(token.text, "second_password");
    result +=
        is_setting_value || (has_secret && is_string && previous.kind != PG_QUERY__TOKEN__UNTIL)
            ? "'<redacted>'"
            : token.text.substr(0, max_statement_size + 1);
    previous = token;
  });
  if (result.size() > max_statement_size) {
    std::size_t size = max_statement_size;
    while ((static_cast<unsigned char>(result[size]) & 0xC0U) == 0x80U) {
      --size;
    }
    result.replace(size, std::string::npos, "...");
  }
  return result;
}

}  // namespace quorate::sql

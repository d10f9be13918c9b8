#include "sql/routines/token_stream.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include "sql/parser/nodes.h"
#include "sql/parser/parser.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/text.h"

namespace quorate::sql {

TokenStream::TokenStream(std::string_view text) {
  const char* counted_end = text.begin();
  std::uint32_t line = 1;
  StepCounter steps;
  visit_tokens(text, [&](const Token& token) {
    steps.count_step();
    if (tokens_.size() == max_token_count) {
      throw_sql_error(SqlState::program_limit_exceeded, "the body has more than {} tokens",
                      max_token_count);
    }
    if (!token.is_comment() && !token.text.empty()) {
      line += static_cast<std::uint32_t>(std::count(counted_end, token.text.begin(), '\n'));
      counted_end = token.text.begin();
      tokens_.push_back(token);
      lines_.push_back(line);
    }
  });
}

bool TokenStream::is_next(std::string_view spelling, std::size_t offset) const {
  return index_ + offset < tokens_.size() &&
         std::ranges::equal(tokens_[index_ + offset].text, spelling, {}, absl::ascii_tolower);
}

bool TokenStream::is_next_any(Spellings spellings, std::size_t offset) const {
  return std::ranges::any_of(spellings,
                             [&](std::string_view spelling) { return is_next(spelling, offset); });
}

bool TokenStream::is_next_string() const {
  return !is_at_end() && tokens_[index_].kind == PG_QUERY__TOKEN__SCONST;
}

bool TokenStream::is_next_name(std::size_t offset) const {
  if (index_ + offset >= tokens_.size()) {
    return false;
  }
  const auto& [kind, text] = tokens_[index_ + offset];
  const bool is_word = kind == PG_QUERY__TOKEN__IDENT || kind == PG_QUERY__TOKEN__PARAM ||
                       std::ranges::all_of(text, [](char character) {
                         return absl::ascii_isalpha(character) || character == '_';
                       });
  return is_word &&
         !is_next_any({"all",  "begin",   "by",     "case", "declare", "else",  "end",  "execute",
                       "for",  "foreach", "from",   "if",   "in",      "into",  "loop", "not",
                       "null", "or",      "strict", "then", "to",      "using", "when", "while"},
                      offset);
}

std::string TokenStream::peek_name() const {
  if (!is_next_name()) {
    throw_syntax_error();
  }
  const std::string_view text = tokens_[index_].text;
  return std::string(truncate_name(
      text.starts_with('"')
          ? absl::StrReplaceAll(std::string(text.substr(1, text.size() - 2)), {{"\"\"", "\""}})
          : absl::AsciiStrToLower(std::string(text))));
}

std::string_view TokenStream::read_token() {
  if (is_at_end()) {
    throw_syntax_error();
  }
  return tokens_[index_++].text;
}

bool TokenStream::accept_token(std::string_view spelling) {
  const bool is_accepted = is_next(spelling);
  index_ += is_accepted ? 1 : 0;
  return is_accepted;
}

void TokenStream::expect_token(std::string_view spelling) {
  if (!accept_token(spelling)) {
    throw_syntax_error();
  }
}

std::string TokenStream::read_name() {
  std::string name = peek_name();
  ++index_;
  return name;
}

std::string TokenStream::read_string() {
  if (!is_next_string()) {
    throw_syntax_error();
  }
  const ParsedStatement literal = parse_expression(read_token());
  if (literal.node->node_case != PG_QUERY__NODE__NODE_A_CONST ||
      literal.node->a_const->val_case != PG_QUERY__A__CONST__VAL_SVAL) {
    throw_syntax_error();
  }
  return literal.node->a_const->sval->sval;
}

void TokenStream::skip_term() {
  int depth = 0;
  do {
    depth += is_next_any({"(", "["}) ? 1 : is_next_any({")", "]"}) ? -1 : 0;
    if (depth < 0 || (depth == 0 && is_next(";"))) {
      throw_syntax_error();
    }
    read_token();
  } while (depth > 0);
}

std::string_view TokenStream::read_until(Spellings terminators) {
  const std::size_t start = index_;
  while (!is_next_any(terminators)) {
    skip_term();
    // A keyword after a dot names a field.
    while (accept_token(".")) {
      skip_term();
    }
  }
  if (index_ == start) {
    throw_syntax_error();
  }
  return get_text_since(start);
}

std::string_view TokenStream::get_text_since(std::size_t position) const {
  return position == index_
             ? std::string_view()
             : std::string_view(tokens_[position].text.begin(), tokens_[index_ - 1].text.end());
}

std::uint32_t TokenStream::get_line() const {
  return lines_.empty() ? 1 : lines_[std::min(index_, lines_.size() - 1)];
}

void TokenStream::throw_syntax_error() const {
  throw SqlError(SqlState::syntax_error,
                 is_at_end() ? "syntax error at end of input"
                             : fmt::format("syntax error at or near \"{}\"", tokens_[index_].text));
}

}  // namespace quorate::sql

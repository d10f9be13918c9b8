#pragma once

#include <initializer_list>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/tokens.h"

namespace quorate::sql {

// The SQL tokens of a body, without its comments. A `spelling` is a symbol or a lower-case keyword.
// Methods that expect something throw 42601.
class TokenStream {
 public:
  using Spellings = std::initializer_list<std::string_view>;

  // `text` must outlive the stream. Throws 54000 above max_token_count.
  explicit TokenStream(std::string_view text);

  [[nodiscard]] bool is_at_end() const { return index_ >= tokens_.size(); }
  // `offset` counts the tokens to look ahead.
  [[nodiscard]] bool is_next(std::string_view spelling, std::size_t offset = 0) const;
  [[nodiscard]] bool is_next_any(Spellings spellings, std::size_t offset = 0) const;
  [[nodiscard]] bool is_next_string() const;
  // An identifier, a keyword that PL/pgSQL does not reserve, or $n.
  [[nodiscard]] bool is_next_name(std::size_t offset = 0) const;
  [[nodiscard]] std::string peek_name() const;

  // Returns its text.
  std::string_view read_token();
  bool accept_token(std::string_view spelling);
  void expect_token(std::string_view spelling);
  std::string read_name();
  std::string read_string();
  // Returns the text up to the next of `terminators` outside parentheses, which stays unread.
  std::string_view read_until(Spellings terminators);
  // Reads one token, or everything from an opening parenthesis or bracket to the closing one.
  void skip_term();

  [[nodiscard]] std::size_t get_position() const { return index_; }
  void set_position(std::size_t position) { index_ = position; }
  // From the token at `position` to the last one that was read.
  [[nodiscard]] std::string_view get_text_since(std::size_t position) const;
  // Of the next token, from 1.
  [[nodiscard]] std::uint32_t get_line() const;

  [[noreturn]] void throw_syntax_error() const;

 private:
  std::vector<Token> tokens_;
  std::vector<std::uint32_t> lines_;
  std::size_t index_ = 0;
};

}  // namespace quorate::sql

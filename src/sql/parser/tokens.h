#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/nodes.h"

namespace quorate::sql {

struct Token {
  PgQuery__Token kind;
  // Points into the scanned text.
  std::string_view text;

  [[nodiscard]] bool is_comment() const {
    return kind == PG_QUERY__TOKEN__SQL_COMMENT || kind == PG_QUERY__TOKEN__C_COMMENT;
  }
};
using TokenVisitor = absl::FunctionRef<void(const Token&)>;

// The E'' literal at the start of `text`, with its continuations on later lines. Empty if there is
// none, and all of `text` if it does not end. `visit_comment` gets the comments between its parts.
std::string_view read_escape_literal(std::string_view text,
                                     absl::FunctionRef<void(std::string_view)> visit_comment);

// Includes comments outside E'' literals. Returns false if it has stopped shortly before a lexical
// error, which is left for the parser to report. So is a long run of operator characters.
bool visit_tokens(std::string_view text, TokenVisitor visitor);

// The names in `text` that the parser truncates to 63 bytes. Fast if there is none.
[[nodiscard]] std::vector<std::string> list_long_identifiers(std::string_view text);

// For what the parse tree does not record. Omits comments.
// Precondition: `statement_text` has been parsed.
[[nodiscard]] std::vector<PgQuery__Token> list_tokens(std::string_view statement_text);

}  // namespace quorate::sql

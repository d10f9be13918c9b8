#include "sql/parser/tokens.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_replace.h>
#include <pg_query.h>

#include "runtime/fiber.h"
#include "sql/parser/tree_arena.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// The scanner returns all tokens at once, at 100 bytes each, so long text is scanned in chunks.
// Passes the complete tokens at the start of `chunk` to `visitor`, and returns their size in
// bytes.
std::size_t scan_chunk(std::string_view chunk, bool is_last, TokenVisitor visitor) {
  const PgQueryScanResult result = pg_query_scan(std::string(chunk).c_str());
  const absl::Cleanup free_result = [&] { pg_query_free_scan_result(result); };
  if (result.error != nullptr) {
    // The chunk may end inside a string or a comment, which the error points to.
    const std::size_t valid_size =
        find_character_offset(chunk, std::max(result.error->cursorpos, 1) - 1);
    if (valid_size == 0 || valid_size >= chunk.size()) {
      return 0;
    }
    return scan_chunk(chunk.substr(0, valid_size), false, visitor);
  }
  TreeArena arena;
  const auto& message = arena.unpack_message<PgQuery__ScanResult>(
      pg_query__scan_result__descriptor, {result.pbuf.data, result.pbuf.len});
  std::span tokens(message.tokens, message.n_tokens);
  // The last tokens may be the pieces of one that the chunk cuts, as in "1e+" or "U&".
  constexpr std::size_t uncertain_token_count = 3;
  std::size_t scanned_size = chunk.size();
  if (!is_last) {
    const std::size_t certain_count =
        tokens.size() - std::min(tokens.size(), uncertain_token_count);
    scanned_size = certain_count > 0 ? tokens[certain_count]->start : 0;
    tokens = tokens.first(certain_count);
  }
  for (std::size_t next = 1; const PgQuery__ScanToken* token : tokens) {
    std::size_t end = token->end;
    // The scanner reports a wrong end for U&'...'. Only white space precedes the next token.
    if (token->token == PG_QUERY__TOKEN__USCONST) {
      end = chunk.rfind('\'',
                        next < message.n_tokens ? message.tokens[next]->start - 1 : chunk.size()) +
            1;
    }
    visitor({token->token, chunk.substr(token->start, end - token->start)});
    ++next;
  }
  return scanned_size;
}

constexpr std::size_t max_name_size = 63;

bool is_name_byte(char byte) {
  return is_letter(byte) || is_digit(byte) || byte == '_' ||
         static_cast<unsigned char>(byte) >= 0x80;
}

// Disregards comments and the special forms of literals.
bool may_have_long_identifier(std::string_view text) {
  std::size_t start = 0;
  // Without quoted names, most bytes need not be read.
  if (text.find('"') == std::string_view::npos) {
    for (std::size_t end = start + max_name_size; end < text.size(); end = start + max_name_size) {
      for (; end > start && is_name_byte(text[end]); --end) {
      }
      if (is_name_byte(text[end])) {
        break;
      }
      start = end + 1;
    }
  }
  if (start + max_name_size >= text.size()) {
    return false;
  }
  char open_quote = '\0';
  std::size_t name_size = 0;
  return std::ranges::any_of(text, [&](char byte) {
    name_size = open_quote == '"' || (open_quote == '\0' && (is_name_byte(byte) || byte == '"'))
                    ? name_size + 1
                    : 0;
    if (open_quote != '\0' ? byte == open_quote : byte == '"' || byte == '\'') {
      open_quote = open_quote != '\0' ? '\0' : byte;
    }
    return name_size > max_name_size;
  });
}

}  // namespace

std::vector<std::string> list_long_identifiers(std::string_view text) {
  std::vector<std::string> names;
  if (!may_have_long_identifier(text)) {
    return names;
  }
  validate_utf8(text);
  visit_tokens(text, [&](const Token& token) {
    yield_if_time_slice_expired();
    if (token.kind != PG_QUERY__TOKEN__IDENT || token.text.size() <= max_name_size) {
      return;
    }
    std::string name =
        token.text[0] == '"'
            ? absl::StrReplaceAll(std::string(token.text.substr(1, token.text.size() - 2)),
                                  {{"\"\"", "\""}})
            : convert_to_lower_case(token.text);
    if (name.size() > max_name_size) {
      names.push_back(std::move(name));
    }
  });
  return names;
}

void visit_tokens(std::string_view text, TokenVisitor visitor) {
  constexpr std::size_t chunk_size_step = std::size_t{512} << 10U;
  for (std::size_t chunk_size = chunk_size_step; !text.empty();) {
    const bool is_last = chunk_size >= text.size();
    const std::size_t scanned_size = scan_chunk(text.substr(0, chunk_size), is_last, visitor);
    if (scanned_size == 0 && is_last) {
      break;
    }
    text.remove_prefix(scanned_size);
    chunk_size = scanned_size > 0 ? chunk_size_step : chunk_size + chunk_size_step;
  }
}

std::vector<PgQuery__Token> list_tokens(std::string_view statement_text) {
  std::vector<PgQuery__Token> tokens;
  visit_tokens(statement_text, [&](const Token& token) {
    if (!token.is_comment()) {
      tokens.push_back(token.kind);
    }
  });
  return tokens;
}

}  // namespace quorate::sql

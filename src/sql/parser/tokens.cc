#include "sql/parser/tokens.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_replace.h>
#include <pg_query.h>

#include "runtime/fiber.h"
#include "sql/parser/operator_runs.h"
#include "sql/parser/tree_arena.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// The scanner returns all tokens at once, at 100 bytes each, so long text is scanned in chunks.
// Passes the complete tokens among the first `chunk_size` bytes of `text` to `visitor`, and returns
// their size in bytes.
std::size_t scan_chunk(std::string_view text, std::size_t chunk_size, TokenVisitor visitor) {
  const std::string_view chunk = text.substr(0, chunk_size);
  const PgQueryScanResult result = pg_query_scan(std::string(chunk).c_str());
  const absl::Cleanup free_result = [&] { pg_query_free_scan_result(result); };
  if (result.error != nullptr) {
    // The chunk may end inside a string or a comment, which the error points to.
    const std::size_t valid_size =
        find_character_offset(chunk, std::max(result.error->cursorpos, 1) - 1);
    if (valid_size == 0 || valid_size >= chunk.size()) {
      return 0;
    }
    return scan_chunk(text, valid_size, visitor);
  }
  TreeArena arena;
  const auto& message = arena.unpack_message<PgQuery__ScanResult>(
      pg_query__scan_result__descriptor, {result.pbuf.data, result.pbuf.len});
  std::span tokens(message.tokens, message.n_tokens);
  // The last tokens may be the pieces of one that the chunk cuts, as in "1e+" or "U&".
  constexpr std::size_t uncertain_token_count = 3;
  std::size_t scanned_size = chunk.size();
  // After a comment, the scanner reads the next part of an E'' literal without its escapes.
  std::string_view continued_literal;
  const auto continued = std::ranges::find_if(tokens, [&](const PgQuery__ScanToken* token) {
    if (token->token != PG_QUERY__TOKEN__SCONST) {
      return false;
    }
    continued_literal = read_escape_literal(text.substr(token->start), [](std::string_view) {});
    return std::ssize(continued_literal) > token->end - token->start;
  });
  const bool has_continued_literal = continued != tokens.end();
  if (has_continued_literal) {
    scanned_size = (*continued)->start + continued_literal.size();
    tokens = tokens.first(continued - tokens.begin());
  } else if (chunk.size() < text.size()) {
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
  if (has_continued_literal) {
    visitor({PG_QUERY__TOKEN__SCONST, continued_literal});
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

std::string_view read_escape_literal(std::string_view text,
                                     absl::FunctionRef<void(std::string_view)> visit_comment) {
  if (!text.starts_with("E'") && !text.starts_with("e'")) {
    return {};
  }
  constexpr std::string_view white_space = " \t\n\r\f";
  for (std::size_t index = 2; index < text.size();) {
    if (text[index] != '\'' || text.substr(index).starts_with("''")) {
      index += text[index] == '\\' || text[index] == '\'' ? 2 : 1;
      continue;
    }
    const std::size_t part_end = ++index;
    std::vector<std::string_view> comments;
    index = text.find_first_not_of(white_space, index);
    while (index != std::string_view::npos && text.substr(index).starts_with("--")) {
      comments.push_back(text.substr(index, text.find_first_of("\n\r", index) - index));
      index = text.find_first_not_of(white_space, index + comments.back().size());
    }
    if (index == std::string_view::npos || text[index] != '\'' ||
        text.substr(part_end, index - part_end).find_first_of("\n\r") == std::string_view::npos) {
      return text.substr(0, part_end);
    }
    std::ranges::for_each(comments, visit_comment);
    ++index;
  }
  return text;
}

bool visit_tokens(std::string_view text, TokenVisitor visitor) {
  if (has_long_operator_run(text)) {
    return false;
  }
  constexpr std::size_t chunk_size_step = std::size_t{512} << 10U;
  constexpr std::size_t min_chunk_size = 64;
  for (std::size_t chunk_size = chunk_size_step; !text.empty();) {
    const std::size_t scanned_size = scan_chunk(text, chunk_size, visitor);
    if (scanned_size == 0 && chunk_size >= text.size()) {
      return false;
    }
    text.remove_prefix(scanned_size);
    // A continued literal wastes the rest of its chunk, so the size follows the progress.
    chunk_size = scanned_size > 0 ? std::clamp(2 * scanned_size, min_chunk_size, chunk_size_step)
                                  : chunk_size + std::min(chunk_size, chunk_size_step);
  }
  return true;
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

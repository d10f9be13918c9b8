#include "sql/types/text.h"

#include <algorithm>
#include <cstring>
#include <iterator>

#include <absl/strings/ascii.h>
#include <boost/locale/utf.hpp>
#include <fmt/format.h>
#include <pg_query.h>
#include <pg_query/pg_query.pb-c.h>

#include "sql/types/evaluation_scope.h"
#include "sql/types/sql_error.h"

namespace quorate::sql {
namespace {

using Utf8 = boost::locale::utf::utf_traits<char>;

constexpr std::size_t max_name_size = 63;

[[noreturn]] void throw_invalid_utf8(std::string_view remainder) {
  std::string bytes;
  for (const char byte : remainder.substr(0, get_character_size(remainder[0]))) {
    bytes += fmt::format(" 0x{:02x}", static_cast<unsigned char>(byte));
  }
  throw_sql_error(SqlState::character_not_in_repertoire,
                  "invalid byte sequence for encoding \"UTF8\":{}", bytes);
}

// True if all eight bytes are in 1 to 127.
bool is_ascii_word(const char* bytes) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return ((word | (word - 0x0101010101010101U)) & 0x8080808080808080U) == 0;
}

bool is_reserved_word(std::string_view word) {
  const PgQueryScanResult result = pg_query_scan(std::string(word).c_str());
  PgQuery__ScanResult* scan = pg_query__scan_result__unpack(
      nullptr, result.pbuf.len, reinterpret_cast<const std::uint8_t*>(result.pbuf.data));
  const bool is_reserved = scan->n_tokens == 1 && scan->tokens[0]->keyword_kind >
                                                      PG_QUERY__KEYWORD_KIND__UNRESERVED_KEYWORD;
  pg_query__scan_result__free_unpacked(scan, nullptr);
  pg_query_free_scan_result(result);
  return is_reserved;
}

[[noreturn]] void throw_invalid_name() {
  throw_sql_error(SqlState::invalid_name, "invalid name syntax");
}

std::string consume_quoted_identifier(std::string_view& input) {
  std::string identifier;
  while (true) {
    identifier += consume_while(input, [](char character) { return character != '"'; });
    if (!consume_character(input, '"')) {
      throw_invalid_name();
    }
    if (!consume_character(input, '"')) {
      return identifier;
    }
    identifier += '"';
  }
}

// Returns `prefix`, then `text` with `quote` and `escape` doubled, then `quote`.
std::string quote_text(std::string_view text, std::string_view prefix, char quote, char escape) {
  const auto is_doubled = [&](char character) { return character == quote || character == escape; };
  const std::size_t size = prefix.size() + text.size() +
                           static_cast<std::size_t>(std::ranges::count_if(text, is_doubled)) + 1;
  EvaluationScope::check_allocation(size);
  std::string result(size, quote);
  std::size_t offset = prefix.copy(result.data(), prefix.size());
  for (StepCounter steps; const char character : text) {
    steps.count_step();
    result[offset++] = character;
    if (is_doubled(character)) {
      result[offset++] = character;
    }
  }
  return result;
}

}  // namespace

void validate_utf8(std::string_view text) {
  const char* position = text.data();
  const char* const end = position + text.size();
  while (position != end) {
    if (end - position >= 8 && is_ascii_word(position)) {
      position += 8;
      continue;
    }
    if (static_cast<signed char>(*position) > 0) {
      ++position;
      continue;
    }
    const char* const start = position;
    const auto code_point = Utf8::decode(position, end);
    if (code_point == 0 || code_point == boost::locale::utf::illegal ||
        code_point == boost::locale::utf::incomplete) {
      throw_invalid_utf8({start, end});
    }
  }
}

std::size_t count_characters(std::string_view text) {
  return text.size() - static_cast<std::size_t>(std::ranges::count_if(text, is_continuation_byte));
}

std::size_t find_character_offset(std::string_view text, std::size_t character_index) {
  if (character_index >= text.size()) {
    return text.size();
  }
  std::size_t offset = 0;
  for (; character_index > 0 && offset < text.size(); --character_index) {
    offset += get_character_size(text[offset]);
  }
  return std::min(offset, text.size());
}

char32_t decode_code_point(std::string_view text) {
  const char* position = text.data();
  return Utf8::decode(position, text.data() + text.size());
}

void append_code_point(std::string& output, char32_t code_point) {
  Utf8::encode(code_point, std::back_inserter(output));
}

std::string_view truncate_text(std::string_view text, std::size_t max_size) {
  std::size_t size = std::min(text.size(), max_size);
  while (size > 0 && size < text.size() && is_continuation_byte(text[size])) {
    --size;
  }
  return text.substr(0, size);
}

std::string_view truncate_name(std::string_view name) {
  return truncate_text(name, max_name_size);
}

std::string convert_to_lower_case(std::string_view text) {
  std::string result(text);
  // The compiler vectorizes this, unlike a look-up table.
  for (char& byte : result) {
    byte = static_cast<char>(byte | (byte >= 'A' && byte <= 'Z' ? 'a' - 'A' : 0));
  }
  return result;
}

std::string_view trim_whitespace(std::string_view text) {
  consume_while(text, is_whitespace);
  while (!text.empty() && is_whitespace(text.back())) {
    text.remove_suffix(1);
  }
  return text;
}

void throw_invalid_input(std::string_view type_name, std::string_view text) {
  throw_sql_error(SqlState::invalid_text_representation, "invalid input syntax for type {}: \"{}\"",
                  type_name, truncate_text(text, SqlError::max_field_size));
}

std::string quote_identifier(std::string_view identifier) {
  const auto is_safe = [](char character) {
    return (character >= 'a' && character <= 'z') || is_digit(character) || character == '_';
  };
  if (!identifier.empty() && !is_digit(identifier[0]) && std::ranges::all_of(identifier, is_safe) &&
      (identifier.size() > max_name_size || !is_reserved_word(identifier))) {
    return std::string(identifier);
  }
  return quote_text(identifier, "\"", '"', '"');
}

std::string quote_literal(std::string_view text) {
  return quote_text(text, text.find('\\') == std::string_view::npos ? "'" : "E'", '\'', '\\');
}

std::vector<std::string> split_identifiers(std::string_view text, char separator) {
  std::vector<std::string> identifiers;
  if (trim_whitespace(text).empty()) {
    return identifiers;
  }
  do {
    consume_while(text, is_whitespace);
    std::string identifier;
    if (consume_character(text, '"')) {
      identifier = consume_quoted_identifier(text);
    } else {
      identifier = convert_to_lower_case(consume_while(text, [separator](char character) {
        return character != separator && !is_whitespace(character);
      }));
      if (identifier.empty()) {
        throw_invalid_name();
      }
    }
    identifiers.emplace_back(truncate_name(identifier));
    consume_while(text, is_whitespace);
  } while (consume_character(text, separator));
  if (!text.empty()) {
    throw_invalid_name();
  }
  return identifiers;
}

std::size_t find_substring(std::string_view text, std::string_view substring,
                           std::size_t start_offset) {
  const void* match = memmem(text.data() + start_offset, text.size() - start_offset,
                             substring.data(), substring.size());
  return match == nullptr ? std::string_view::npos
                          : static_cast<std::size_t>(static_cast<const char*>(match) - text.data());
}

}  // namespace quorate::sql

#pragma once

// The single-byte encodings of clients and files. The C library's iconv converts them.

#include <span>
#include <string>
#include <string_view>

#include "sql/types/sql_error.h"

namespace quorate::sql {

struct TextEncoding {
  // As pg_encoding_to_char() takes it.
  int number = 0;
  std::string_view name;
  // Null if no conversion is needed, or none is implemented.
  const char* iconv_name = nullptr;

  // Appends UTF-8, and returns the rest of `bytes` from the first one that the encoding lacks.
  [[nodiscard]] std::string_view decode_prefix(std::string& output, std::string_view bytes) const;
  // 22P05.
  [[nodiscard]] SqlError make_decoding_error(char byte) const;
  [[nodiscard]] std::string decode_text(std::string_view bytes) const;
  // Converts the UTF-8 of `text` from `offset` on. A character that the encoding lacks throws
  // 22P05, or becomes a question mark if `is_lossy`.
  void encode_suffix(std::string& text, std::size_t offset, bool is_lossy = false) const;
};

[[nodiscard]] std::span<const TextEncoding> list_encodings();
// Ignores case and punctuation, and accepts PostgreSQL's aliases. Null if there is none.
[[nodiscard]] const TextEncoding* find_encoding(std::string_view name);
// Returns null for UTF8 and SQL_ASCII, whose bytes must be UTF-8 too. Throws 22023 for an unknown
// name, and 0A000 for an encoding that is not implemented.
[[nodiscard]] const TextEncoding* resolve_conversion(std::string_view name);

}  // namespace quorate::sql

#pragma once

// The text forms of bytea and uuid.

#include <string>
#include <string_view>

namespace quorate::sql {

inline constexpr std::size_t uuid_size = 16;

void append_hex(std::string& output, std::string_view bytes);
// Ignores whitespace between bytes. Throws 22023.
[[nodiscard]] std::string decode_hex(std::string_view text);
// Decodes backslash escapes. Throws 22P02.
[[nodiscard]] std::string decode_escaped_bytes(std::string_view text);
// Accepts the hex format and the escape format.
[[nodiscard]] std::string parse_bytea(std::string_view text);
[[nodiscard]] std::string parse_uuid(std::string_view text);
void append_uuid(std::string& output, std::string_view bytes);

}  // namespace quorate::sql

#pragma once

#include <string>
#include <string_view>

namespace quorate::sql {

// Whether the text has a statement that stores a password or a connection string, be it in a
// routine's body or in a string constant.
[[nodiscard]] bool may_store_secret(std::string_view text);

// Returns a statement for the audit trail. If it mentions a password or has a connection string,
// its string constants become '<redacted>', except that of VALID UNTIL, and its comments are
// removed. A text above 64 KiB is truncated, and ends with "...". Precondition: it has been parsed.
[[nodiscard]] std::string redact_statement(std::string_view text);

}  // namespace quorate::sql

#pragma once

#include <string>
#include <string_view>

namespace quorate::sql {

struct PathToken {
  enum class Kind : std::uint8_t { end, symbol, word, string, variable, number };

  Kind kind = Kind::end;
  // With escapes resolved.
  std::string text;
};

// Removes one token of a jsonpath from `input`.
[[nodiscard]] PathToken consume_path_token(std::string_view& input);

// Throws 42601. `text` is empty at the end of the path.
[[noreturn]] void throw_path_syntax_error(std::string_view text);

}  // namespace quorate::sql

#pragma once

#include <string_view>

namespace quorate::sql {

// Whether a token of `text` is that identifier, or a string constant that contains it as a word.
[[nodiscard]] bool mentions_name(std::string_view text, std::string_view name);

}  // namespace quorate::sql

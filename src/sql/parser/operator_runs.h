#pragma once

#include <cstddef>
#include <string_view>

namespace quorate::sql {

inline constexpr std::size_t max_operator_run_size = 256;

// The scanner reads a whole run of operator characters for each operator or `/*` in it, and cannot
// be interrupted. Returns whether `text` has a longer run than max_operator_run_size outside its
// literals and comments, or one with as many `/*` inside a comment. Every run counts after an E''
// literal that has both a comment and a backslash.
[[nodiscard]] bool has_long_operator_run(std::string_view text);

}  // namespace quorate::sql

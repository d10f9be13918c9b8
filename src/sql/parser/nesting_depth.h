#pragma once

#include <string_view>

namespace quorate::sql {

// Throws 54001 if the tree of `text` could be deeper than max_nesting_depth. libpg_query serializes
// its tree recursively without a stack check, so this works on tokens, before any tree exists.
// Throws 54000 above max_token_count. Lexical errors are left for the parser to report.
void check_nesting_depth(std::string_view text);

}  // namespace quorate::sql

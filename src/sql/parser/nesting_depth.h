#pragma once

#include <string>

namespace quorate::sql {

// Throws 54001 if the tree of `text` could be deeper than max_nesting_depth. libpg_query serializes
// its tree recursively without a stack check, so this works on tokens, before any tree exists.
// Lexical errors are left for the parser to report.
void check_nesting_depth(const std::string& text);

}  // namespace quorate::sql

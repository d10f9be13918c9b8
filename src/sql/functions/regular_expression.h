#pragma once

// Runs PostgreSQL's regular expressions on RE2, in time linear in the input.

#include <memory>
#include <string>
#include <string_view>

namespace re2 {
class RE2;
}

namespace quorate::sql {

// `flags` are the letters of the regexp_* functions; "g" is ignored. Recent patterns are cached per
// thread. Throws 2201B for an invalid pattern, and 0A000 for back-references and lookaround.
[[nodiscard]] std::shared_ptr<const re2::RE2> compile_regular_expression(std::string_view pattern,
                                                                         std::string_view flags);

// Converts a SIMILAR TO pattern to a regular expression. `escape` has at most one character.
[[nodiscard]] std::string convert_similar_pattern(std::string_view pattern,
                                                  std::string_view escape);

}  // namespace quorate::sql

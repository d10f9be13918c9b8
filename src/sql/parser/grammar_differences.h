#pragma once

// libpg_query changes PostgreSQL's grammar in two ways, which these functions undo.

#include <string>
#include <string_view>

struct PgQuery__Node;

namespace quorate::sql {

// The library treats a comment as a token, and so rejects one inside NOT IN or between the parts of
// a continued literal. Returns `text` with spaces in place of comments, so that offsets still hold.
[[nodiscard]] std::string replace_comments(std::string_view text);

// The library accepts a parameter wherever a constant may stand, as in PASSWORD $1 or DATE $1.
// Throws 42601 for those.
void reject_misplaced_parameters(const PgQuery__Node& statement, std::string_view source_text);

}  // namespace quorate::sql

#pragma once

#include <string_view>
#include <vector>

#include "sql/parser/nodes.h"

namespace quorate::sql {

// For what the parse tree does not record. Precondition: `statement_text` has been parsed.
[[nodiscard]] std::vector<PgQuery__Token> list_tokens(std::string_view statement_text);

}  // namespace quorate::sql

#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "sql/types/sqlstate.h"

namespace quorate::sql {

// The one or two SQLSTATEs that have the condition name. Throws 42704.
[[nodiscard]] std::vector<SqlState> resolve_condition_name(std::string_view name);

// Nullopt unless `code` consists of five digits or capital letters.
[[nodiscard]] std::optional<SqlState> parse_sqlstate(std::string_view code);

// A `condition` that ends with 000 matches its class, and successful_completion stands for OTHERS.
[[nodiscard]] bool matches_condition(SqlState sqlstate, SqlState condition);

}  // namespace quorate::sql

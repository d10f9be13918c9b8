#pragma once

#include <string>

struct PgQuery__Node;

namespace quorate::sql {

// The name that PostgreSQL gives a result column or an index expression; "?column?" if none.
[[nodiscard]] std::string derive_column_name(const PgQuery__Node& expression);

}  // namespace quorate::sql

#pragma once

#include <cstdint>
#include <string_view>

#include "sql/ddl/utility.h"
#include "sql/parser/nodes.h"

namespace quorate::sql {

// Runs COPY FROM STDIN or COPY TO STDOUT, and returns the row count.
std::uint64_t execute_copy(const PgQuery__CopyStmt& statement, std::string_view source_text,
                           StatementContext& context, UtilityClient& client);

}  // namespace quorate::sql

#pragma once

#include "sql/context/statement_context.h"
#include "sql/table/change_record.h"

namespace quorate::sql {

// Runs TRUNCATE without a client.
void truncate_target_tables(const TruncationRecord& truncation, StatementContext& context);

}  // namespace quorate::sql

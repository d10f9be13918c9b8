#pragma once

#include <span>

#include "sql/session/session_state.h"

namespace quorate::sql {

// Binary COPY data has no types, so drivers encode it from the description of a query. Throws if
// such a description gave one of `columns` another binary format than it has now: ConflictError if
// the client would describe it again, and 0A000 if it has cached a named statement.
void check_table_descriptions(SessionState& session, const Relation& table,
                              std::span<const ColumnIndex> columns);

}  // namespace quorate::sql

#pragma once

#include <optional>

#include "sql/ddl/ddl_context.h"
#include "sql/table/table_lock.h"

namespace quorate::sql {

// Checks what depends on the objects that `ddl` has changed, waits for the writers of its tables
// unless `exclusion_mode` is nullopt, and writes the descriptors. The removal of temporary objects
// ends with it, like every statement.
void finish_catalog_edit(DdlContext& ddl, std::optional<WriterExclusionMode> exclusion_mode,
                         bool conflicts_with_row_locks);

}  // namespace quorate::sql

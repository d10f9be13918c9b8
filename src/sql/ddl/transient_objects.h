#pragma once

// Objects that one transaction both creates and drops. See journal/temporary-tables.md.

#include "sql/context/statement_context.h"

namespace quorate::sql {

// Call last before the commit. If such objects, and the temporary schema that held them, are the
// transaction's only schema changes, it commits without their descriptors and rows. It then aborts
// no other schema change, and frees their identifiers as a rollback does.
void omit_transient_objects(Transaction& transaction, const StatementContext& context);

}  // namespace quorate::sql

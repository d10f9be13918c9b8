#pragma once

// Routines that one transaction both creates and drops. See journal/temporary-tables.md.

#include "sql/context/statement_context.h"

namespace quorate::sql {

// Call last before the commit. If such routines, and the temporary schema that held them, are the
// transaction's only schema changes, it commits none. Later objects then reuse their OIDs. A type
// never qualifies, because values and descriptions that outlive the commit refer to its OID.
void omit_transient_routines(Transaction& transaction, const StatementContext& context);

}  // namespace quorate::sql

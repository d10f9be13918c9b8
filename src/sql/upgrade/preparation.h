#pragma once

// Finds the tables that release 0.1 may have written, suspends their expiry, and marks their
// indexes as unverified. Until that is complete, a node admits no session and a sequencer does not
// advance the log's timestamp.

#include "sql/context/statement_context.h"

namespace quorate::sql {

// The last step writes upgrade_prepared_key. Precondition: the catalog exists, and that key does
// not.
void commit_preparation_step(StatementContext& context);

}  // namespace quorate::sql

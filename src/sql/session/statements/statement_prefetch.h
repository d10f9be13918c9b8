#pragma once

#include "sql/session/session_state.h"

namespace quorate::sql {

// Implements TransactionClient::wait_for_disk(): overlaps `wait` with the other reads of the
// running statement, and with those of the Bind messages that have arrived after it. Each statement
// is examined once. See journal/read-prefetch.md.
void prefetch_statement_reads(SessionState& session, absl::FunctionRef<void()> wait);

}  // namespace quorate::sql

#pragma once

#include <string>
#include <vector>

#include "sql/session/session_state.h"

namespace quorate::sql {

// Implements TransactionClient::wait_for_disk(): overlaps `wait` with the other reads of the
// running statement, and with those of the Bind messages that have arrived after it. Each statement
// is examined once. See journal/read-prefetch.md.
void prefetch_statement_reads(SessionState& session, absl::FunctionRef<void()> wait);

// The KeyPredictor of a point write. The result is empty unless the same statement follows it.
[[nodiscard]] std::vector<std::vector<std::string>> predict_pipeline_keys(SessionState& session,
                                                                          const Portal& portal);

}  // namespace quorate::sql

#pragma once

#include <string>

#include "sql/session/session_state.h"

struct PgQuery__TransactionStmt;

namespace quorate::sql {

// Ends the transaction, also if it throws.
void commit_transaction(SessionState& session);
// Its last step, for a transaction that has committed without it.
void finish_committed_transaction(SessionState& session);
void roll_back_transaction(SessionState& session);

// Throws 25P01 outside a transaction block.
void require_block(const SessionState& session, std::string_view command_name);

// BEGIN, COMMIT, ROLLBACK and savepoints. Returns the command tag.
[[nodiscard]] std::string run_transaction_command(SessionState& session,
                                                  const PgQuery__TransactionStmt& command);

}  // namespace quorate::sql

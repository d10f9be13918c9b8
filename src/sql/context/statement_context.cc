#include "sql/context/statement_context.h"

#include "transaction/transaction.h"

namespace quorate::sql {

bool StatementContext::are_reads_current() const {
  return is_snapshot_current && !transaction->has_reads_after_grant();
}

void StatementContext::confirm_statement() {
  if (routine_depth != 0) {
    return;
  }
  if (transaction->is_read_committed()) {
    const bool has_negative_answer = std::exchange(needs_read_validation, false);
    transaction->lock_statement_writes(is_snapshot_current   ? StatementValidation::none
                                       : has_negative_answer ? StatementValidation::always
                                                             : StatementValidation::if_rows_read);
  } else if (is_in_block && std::exchange(needs_read_validation, false) && !are_reads_current()) {
    transaction->validate_reads(ReadScope::statement);
  }
}

}  // namespace quorate::sql

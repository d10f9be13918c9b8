// The methods of Session for the commit of a compiled request.

#include <utility>

#include "common/assert.h"
#include "sql/session/transaction_commands.h"

namespace quorate::sql {

void Session::allow_detached_commits() {
  state_->allows_detached_commits = true;
}

bool Session::has_detached_commit() const {
  return state_->detached_commit.is_pending();
}

void Session::submit_detached_commit(Task continuation, std::span<const std::byte> working_set) {
  SessionState& session = *state_;
  QUORATE_ASSERT(session.can_restart(), "a detached commit could not run again after a rejection");
  session.detached_commit.submit_write_set(session.monitor, std::move(continuation), working_set);
  session.monitor.begin_detached_wait();
}

void Session::finish_detached_commit(bool ends_query) {
  SessionState& session = *state_;
  session.monitor.end_detached_wait();
  try {
    session.transaction.record_commit(session.detached_commit.finish_commit());
  } catch (...) {
    // The rollback does this only with an attempt.
    session.environment.get_schema().finish_rollback();
    roll_back_transaction(session);
    if (ends_query) {
      session.retract_command_complete();
    }
    throw;
  }
  finish_committed_transaction(session);
}

}  // namespace quorate::sql

// How a transaction returns to an earlier point.

#include "transaction/transaction_state.h"

namespace quorate {
namespace {

void undo_writes(Transaction::State& state, WritePosition position) {
  state.writes.roll_back_to(position);
  state.record_undone_write();
  state.deadlines.roll_back_to(position);
}

}  // namespace

Savepoint Transaction::create_savepoint() {
  return {.writes = state_->writes.get_position(),
          .reads = state_->reads.mark_position(),
          .query_reads = state_->query_reads.mark_position(),
          .trace = state_->trace.get_position(),
          .lock_position = state_->locks.get_position()};
}

void Transaction::roll_back_to(const Savepoint& savepoint) {
  undo_writes(*state_, savepoint.writes);
  state_->trace.roll_back_to(savepoint.trace);
  state_->locks.release_locks_after(savepoint.lock_position);
  if (!has_unvalidated_reads() &&
      state_->locks.are_contended_locks_after(savepoint.lock_position)) {
    state_->lacks_holder_commits = false;
  }
}

void Transaction::discard_statement(const Savepoint& start) {
  State& state = *state_;
  undo_writes(state, start.writes);
  state.trace.discard_after(start.trace);
  state.reads.discard_after(start.reads);
  state.query_reads.discard_after(start.query_reads);
  if (state.is_read_committed()) {
    state.finish_write_reads(/*is_discarded=*/true);
  }
  state.locks.mark_unused_after(start.lock_position);
}

}  // namespace quorate

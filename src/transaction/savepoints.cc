// How a transaction returns to an earlier point.

#include "transaction/transaction_state.h"

namespace quorate {
namespace {

void undo_writes(Transaction::State& state, const Savepoint& savepoint, bool forgets_keys) {
  state.writes.roll_back_to(savepoint.writes, forgets_keys);
  state.record_undone_write();
  state.certifies_queries = savepoint.certifies_queries;
  state.deadlines.roll_back_to(savepoint.writes);
  state.uncommitted_keys.roll_back_to(savepoint.writes);
  state.locks.get_reference_locks().roll_back_parents(savepoint.parent_count);
}

}  // namespace

Savepoint Transaction::create_savepoint() {
  return {.writes = state_->writes.get_position(),
          .reads = state_->reads.mark_position(),
          .query_reads = state_->query_reads.mark_position(),
          .trace = state_->trace.get_position(),
          .lock_position = state_->locks.get_position(),
          .parent_count = state_->locks.get_reference_locks().get_parent_count(),
          .required_lock_count = state_->locks.get_required_lock_count(),
          .certifies_queries = state_->certifies_queries};
}

void Transaction::roll_back_to(const Savepoint& savepoint) {
  undo_writes(*state_, savepoint, /*forgets_keys=*/false);
  state_->trace.roll_back_to(savepoint.trace);
  state_->locks.release_locks_after(savepoint.lock_position);
  // The one request of a speculative run would include the keys that only undone writes need.
  if (state_->is_speculating() &&
      state_->locks.get_required_lock_count() != savepoint.required_lock_count) {
    state_->read_committed->requires_final_run = true;
  }
}

void Transaction::discard_statement(const Savepoint& start) {
  State& state = *state_;
  // A merge drops the reads of written keys, also those of earlier statements.
  undo_writes(state, start,
              /*forgets_keys=*/state.reads.is_position_valid(start.reads) &&
                  state.query_reads.is_position_valid(start.query_reads));
  state.trace.discard_after(start.trace);
  state.reads.discard_expiries_after(start.reads);
  state.query_reads.discard_expiries_after(start.query_reads);
  state.reads.discard_after(start.reads);
  state.query_reads.discard_after(start.query_reads);
  if (state.is_read_committed()) {
    state.finish_write_reads(/*is_discarded=*/true);
  }
  state.locks.reserve_locks_after(start.lock_position);
}

}  // namespace quorate

// How a running transaction learns that its reads are not stale.

#include <string>

#include "transaction/commit/revalidator.h"
#include "transaction/transaction_state.h"

namespace quorate {
namespace {

// Each compares all the reads of the transaction.
constexpr std::uint32_t max_full_validation_count = 64;

void validate_certified_reads(const Transaction::State& state, Revalidator& revalidator) {
  if (state.confirmation_scope == ConfirmationScope::last_command && state.trace.is_enabled()) {
    std::ignore = revalidator.validate_reads(state.encode_last_command_dependencies());
  } else {
    revalidator.advance_snapshot();
  }
}

void validate_scope(Transaction::State& state, ReadScope scope) {
  Revalidator revalidator(state, state.services.storage, *state.services.channel,
                          state.services.counters, state.client);
  if (scope == ReadScope::statement &&
      (!state.statement_reads || !state.get_statement_effects().contains(Effect::write))) {
    ++state.full_validation_count;
    scope = ReadScope::certified;
  }
  std::string reads;
  switch (scope) {
    case ReadScope::certified:
      validate_certified_reads(state, revalidator);
      return;
    case ReadScope::all:
      revalidator.advance_snapshot();
      state.query_reads.append_recorded_reads(reads);
      if (state.read_committed) {
        state.read_committed->write_reads.append_recorded_reads(reads);
      }
      break;
    case ReadScope::statement:
      state.statement_reads->reads.append_recorded_reads(reads);
      [[fallthrough]];
    case ReadScope::catalog:
      state.reads.append_untraced_reads(reads);
  }
  std::ignore = revalidator.validate_reads(reads);
}

}  // namespace

void Transaction::State::begin_statement_reads() {
  locks.begin_statement();
  has_statement_queried = false;
  statement_catalog_snapshot.reset();
  if (read_committed) [[unlikely]] {
    read_committed->is_run_validated = read_committed->requires_final_run = false;
    follows_unlocked_writes = read_committed->has_kept_snapshot &&
                              (writes.get_last_write() != nullptr || locks.has_deferred_locks());
  }
  if (is_read_committed() && !read_committed->write_reads.is_empty()) [[unlikely]] {
    finish_write_reads(/*is_discarded=*/false);
  }
  if (full_validation_count >= max_full_validation_count) [[unlikely]] {
    if (!statement_reads) {
      statement_reads = std::make_unique<DetachedReadSet>();
      reads.set_copy(statement_reads->reads);
    }
    statement_reads->reads.clear();
  }
}

bool Transaction::has_reads_after_grant() const {
  return state_->has_view_after_grant && !is_read_committed();
}

void Transaction::validate_reads_after_grants() {
  if (has_reads_after_grant() && has_stale_reads()) {
    require_retry(RetryReason::changed_rows);
  }
}

void Transaction::set_receive_count(std::uint64_t receive_count) {
  state_->receive_count = receive_count;
}

void Transaction::validate_reads(ReadScope scope) {
  State& state = *state_;
  // A replay's outcome is certified and ordered even when it is an error.
  if (state.is_replay) {
    return;
  }
  const SequenceNumber barrier_sequence_number =
      scope == ReadScope::statement ? state.wait_for_request_barrier() : state.wait_for_barrier();
  state.record_cursor_ranges();
  ++state.services.counters.revalidation_count;
  try {
    validate_scope(state, scope);
  } catch (ConflictError& conflict) {
    conflict.barrier_sequence_number = barrier_sequence_number;
    state.locks.get_implicit_locks().record_conflict(conflict);
    throw;
  }
}

}  // namespace quorate

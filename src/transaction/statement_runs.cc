// The speculative and the final run of a READ COMMITTED statement. See journal/two-runs.md.

#include <algorithm>
#include <string>
#include <utility>

#include "transaction/commit/snapshot_comparison.h"
#include "transaction/snapshot_reads.h"
#include "transaction/transaction_state.h"

namespace quorate {
namespace {

// Retries the statement if a row or a schema object that it has read differs after a barrier.
void validate_statement_reads(Transaction::State& state, StatementValidation validation) {
  std::string reads;
  state.record_cursor_ranges();
  state.read_committed->write_reads.append_recorded_reads(reads);
  if (validation != StatementValidation::none && !state.locks.has_statement_barrier()) {
    if (reads.empty() && validation != StatementValidation::always && !state.lacks_grants) {
      return;
    }
    // A client may act on a negative answer without a commit, and so on that of a deposed
    // sequencer.
    if (validation == StatementValidation::always || !state.locks.are_reads_certified()) {
      state.locks.wait_for_statement_barrier();
    }
  }
  state.reads.append_untraced_reads(reads);
  try {
    SnapshotComparison(state, *state.get_latest_snapshot()).validate_reads(reads);
  } catch (const ConflictError&) {
    state.request_retry(RetryReason::changed_rows);
    throw;
  }
}

// Whether the statement has read a row that it neither writes nor references.
bool has_unlocked_reads(Transaction::State& state) {
  state.record_cursor_ranges();
  bool is_found = state.get_statement_effects().contains(Effect::routine_call);
  state.read_committed->write_reads.visit_recorded_reads([&](const CertifiedRead& read) {
    is_found |= read.kind != ReadKind::existence && is_row_key(read.key);
  });
  return is_found;
}

// Throws ConflictError if a schema object, sequence or deadline that the transaction has used
// differs in `latest`. `deadline` is the earliest one of the running statement.
void validate_lasting_reads(const Transaction::State& state, const Snapshot& latest,
                            WallTime deadline) {
  state.validate_certified_reads(latest);
  if (latest.get_expiry_clock() >= deadline) {
    throw ConflictError({}, {}, state.snapshot->get_sequence_number());
  }
  std::string encoded_reads;
  state.read_committed->write_reads.append_untraced_reads(encoded_reads);
  SnapshotComparison(state, latest).validate_reads(encoded_reads);
}

// Throws ConflictError, without an effect, instead of retrying the statement.
void move_within_statement(Transaction::State& state) {
  const std::uint64_t release_position = state.services.lock_client.get_release_position();
  std::shared_ptr<const Snapshot> latest = state.get_latest_snapshot();
  if (latest->get_sequence_number() == state.snapshot->get_sequence_number()) {
    state.lacks_grants = state.has_view_after_grant = false;
    state.pending_refresh = PendingRefresh::none;
    return;
  }
  ReadCommittedState& read_committed = *state.read_committed;
  validate_lasting_reads(state, *latest, read_committed.write_deadlines.get_earliest_expiry());
  state.locks.get_pending_inserts().validate_keys(*latest);
  // From here on, the rows of the finished queries may change, and so they may expire.
  read_committed.write_reads.clear_expiries();
  read_committed.write_reads.add_expiries(read_committed.write_deadlines);
  state.finish_write_reads(/*is_discarded=*/false);
  state.locks.prepare_view_change();
  state.retire_snapshot(/*is_before_recheck=*/state.statement_run == StatementRun::final);
  if (!state.statement_catalog_snapshot &&
      latest->get_catalog_version() != state.snapshot->get_catalog_version()) {
    state.statement_catalog_snapshot = state.snapshot;
  }
  state.replace_snapshot(std::move(latest));
  state.release_position = release_position;
}

}  // namespace

void Transaction::begin_run(StatementRun run) {
  state_->statement_run = run;
}

StatementRun Transaction::get_statement_run() const {
  return is_direct() ? StatementRun::optimistic : state_->statement_run;
}

bool Transaction::is_speculating() const {
  return state_->is_speculating();
}

bool Transaction::is_speculation_empty() const {
  const State& state = *state_;
  return state.is_speculating() && !state.is_in_write() && !state.locks.has_unrequested_locks() &&
         state.cursors.empty() && state.read_committed->write_reads.is_empty() &&
         std::ranges::none_of(state.views, [&state](const ReadView* view) {
           return view->follows_lock() && !state.is_view_in_frame(*view);
         });
}

void Transaction::require_write_locks() {
  if (state_->statement_run != StatementRun::speculative) {
    return;
  }
  if (is_read_committed()) {
    state_->locks_writes = true;
  } else {
    request_retry(RetryReason::abandoned_speculation);
  }
}

std::string Transaction::State::encode_speculative_reads() {
  if (!is_speculating() || services.channel->get_cluster_version() < ClusterVersion::v6) {
    return {};
  }
  record_cursor_ranges();
  const ReadSet& write_reads = read_committed->write_reads;
  std::string read_set =
      begin_read_set({snapshot->get_sequence_number(),
                      std::min(write_reads.get_earliest_expiry(), reads.get_earliest_expiry())});
  write_reads.append_recorded_reads(read_set);
  reads.append_untraced_reads(read_set);
  return read_set.size() <= max_early_read_set_size ? read_set : std::string();
}

void Transaction::State::validate_speculative_run(StatementValidation validation) {
  // An open cursor would go on to read a snapshot that precedes the grants.
  const bool leaves_cursor = std::ranges::any_of(views, [this](const ReadView* view) {
    return view->follows_lock_ && !is_view_in_frame(*view);
  });
  if ((is_speculating() && read_committed->requires_final_run) ||
      (statement_run == StatementRun::speculative && leaves_cursor)) {
    require_retry(RetryReason::abandoned_speculation);
  }
  if (locks.has_pending_writes() && has_unlocked_reads(*this) &&
      (locks.get_transfers().has_pending_updates() ||
       locks.get_pending_inserts().wait_for_parents())) {
    require_retry(RetryReason::changed_rows);
  }
  locks.is_generated_insert = locks.is_generated_insert && !has_unlocked_reads(*this);
  const WriteLockResult result = locks.lock_statement_writes(validation);
  if (result == WriteLockResult::changed) {
    require_retry(RetryReason::changed_rows);
  }
  // It has read only its own keys, and the commit certifies the catalog.
  if (result == WriteLockResult::transferred || result == WriteLockResult::submitted) {
    validation = StatementValidation::none;
  }
  if (validation != StatementValidation::none || lacks_grants) {
    validate_statement_reads(*this, validation);
  }
  if (locks.is_conflicting_key_removed()) {
    request_retry(RetryReason::changed_rows);
  }
  read_committed->is_run_validated = true;
}

void Transaction::lock_statement_writes(StatementValidation validation) {
  State& state = *state_;
  ReadCommittedState& read_committed = *state.read_committed;
  const bool is_query =
      !state.get_statement_effects().contains(Effect::write) && state.get_view() != nullptr;
  if (validation != StatementValidation::always && read_committed.write_reads.is_empty() &&
      (is_query || (read_committed.is_run_validated && !state.locks.has_unrequested_locks()))) {
    return;
  }
  if (!state.is_locking_run()) {
    state.validate_speculative_run(validation);
  } else {
    // This is not a second run, so its snapshot may lag.
    if (validation != StatementValidation::none) {
      validate_statement_reads(state, validation);
    }
    if (state.locks.has_unrequested_locks() && state.locks.lock_plan_writes()) {
      require_retry(RetryReason::changed_dependency);
    }
  }
  state.finish_write_reads(/*is_discarded=*/false);
}

void Transaction::refresh_for_final_run() {
  State& state = *state_;
  state.set_isolation_level(IsolationLevel::read_committed);
  state.locks_writes = true;
  state.locks.get_transfers().resolve_updates();
  state.locks.resolve_pending_parents();
  state.locks.reserve_expected_keys();
  if (!state.locks.has_statement_barrier()) {
    wait_for_barrier();
  }
  if (!state.refresh_snapshot()) {
    throw ConflictError({}, {}, get_snapshot_sequence_number());
  }
  // If the snapshot has stayed, these are reads of earlier statements, which no recheck renews.
  if (!state.query_reads.is_empty()) {
    state.retire_snapshot();
  }
}

void Transaction::State::advance_snapshot() try {
  move_within_statement(*this);
} catch (const ConflictError&) {
  request_retry(RetryReason::changed_dependency);
  throw;
}

bool Transaction::refresh_within_statement(bool has_slept, bool replaces_catalog) {
  State& state = *state_;
  if (!state.is_locking_run() && !((has_slept || state.lacks_grants) && is_speculation_empty())) {
    return false;
  }
  state.locks.throw_if_lock_lost();
  if (state.lacks_grants || state.get_statement_effects().contains(Effect::write)) {
    state.advance_snapshot();
  } else {
    try {
      move_within_statement(state);
    } catch (const ConflictError&) {
      // A query is as valid on its snapshot.
      return false;
    }
  }
  if (replaces_catalog) {
    state.statement_catalog_snapshot.reset();
  }
  return true;
}

ConcurrentChange Transaction::find_concurrent_change(std::string_view key) const {
  const State& state = *state_;
  const Snapshot& earlier = *state.get_visible_snapshot(Visibility::statement_start);
  if (&earlier == state.snapshot.get() ||
      state.writes.find(key, state.get_visible_position(Visibility::statement_start)) != nullptr) {
    return ConcurrentChange::none;
  }
  const RowVersion version = read_row(*state.snapshot, key, nullptr);
  if (!version.is_present()) {
    return ConcurrentChange::deletion;
  }
  return version == read_row(earlier, key, nullptr) ? ConcurrentChange::none
                                                    : ConcurrentChange::update;
}

bool Transaction::has_stale_reads() {
  try {
    const std::shared_ptr<const Snapshot> latest = state_->get_latest_snapshot();
    if (is_read_committed()) {
      const ReadSet& write_reads = state_->read_committed->write_reads;
      validate_lasting_reads(*state_, *latest, write_reads.get_earliest_expiry());
      std::string encoded_reads;
      write_reads.append_recorded_reads(encoded_reads);
      SnapshotComparison(*state_, *latest).validate_reads(encoded_reads);
    } else {
      state_->compare_with_snapshot(*latest);
    }
    return false;
  } catch (const ConflictError&) {
    return true;
  }
}

}  // namespace quorate

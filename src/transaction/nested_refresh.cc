// How a READ COMMITTED transaction moves to a later snapshot between the statements of a routine.
// See journal/bugs/routines-kept-their-first-snapshot.md.

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include <absl/cleanup/cleanup.h>

#include "transaction/transaction_state.h"

namespace quorate {
namespace {

// Throws ConflictError if a schema object, sequence or deadline that the transaction has used
// differs in `latest`. `deadline` is the earliest one of the running statement.
void validate_lasting_reads(const Transaction::State& state, const Snapshot& latest,
                            WallTime deadline) {
  const ReadCommittedState& read_committed = *state.read_committed;
  state.validate_certified_reads(latest);
  if (latest.get_expiry_clock() >= deadline) {
    throw ConflictError({}, {}, state.snapshot->get_sequence_number());
  }
  std::string encoded_reads;
  read_committed.write_reads.append_untraced_reads(encoded_reads);
  SnapshotComparison(state, latest).validate_reads(encoded_reads);
}

}  // namespace

void Transaction::State::move_within_statement(std::shared_ptr<const Snapshot> latest,
                                               bool may_lag) {
  std::vector<ReadView*> stale_views;
  if (latest->get_sequence_number() != snapshot->get_sequence_number()) {
    for (ReadView* view : views) {
      if (!view->earlier_snapshot_ && (may_lag || (view->follows_lock_ && lacks_holder_commits))) {
        view->lacks_holder_commits_ = view->follows_lock_ && lacks_holder_commits;
        stale_views.push_back(view);
      }
    }
  }
  // Otherwise leave_snapshot() could forget the schema objects that running plans depend on.
  const absl::Cleanup restore_flag = [this, flag = std::exchange(requires_certification, true)] {
    requires_certification = flag;
  };
  if (stale_views.empty()) {
    leave_snapshot(*latest);
  } else {
    UnvalidatedViewReads& entry = read_committed->view_reads.emplace_back();
    entry.original = snapshot;
    entry.later = latest;
    redirect_cursors(read_committed->locked_reads, &entry.reads);
    if (may_lag) {
      redirect_cursors(read_committed->write_reads, &entry.reads);
    }
    entry.successor = &query_reads;
    leave_snapshot(*latest);
    entry.successor = stale_views.front()->earlier_reads_;
    entry.reads.set_copy(*entry.successor);
    for (ReadView* view : stale_views) {
      view->earlier_reads_ = &entry.reads;
    }
  }
  replace_snapshot(std::move(latest));
}

void Transaction::State::validate_earlier_views() {
  record_cursor_ranges();
  for (const UnvalidatedViewReads& entry : read_committed->view_reads) {
    const SnapshotComparison comparison(*entry.original, *entry.later);
    std::string encoded_reads;
    entry.reads.append_recorded_reads(encoded_reads);
    retry_if_changed(comparison, encoded_reads);
    validate_open_views(comparison, [&](const ReadView& view) {
      return view.lacks_holder_commits_ && view.earlier_reads_ == &entry.reads;
    });
  }
  finish_view_reads();
}

void Transaction::State::finish_view_reads() {
  for (const UnvalidatedViewReads& entry : read_committed->view_reads) {
    redirect_cursors(entry.reads, entry.successor);
    for (ReadView* view : views) {
      if (view->earlier_reads_ == &entry.reads) {
        view->earlier_reads_ = entry.successor;
      }
    }
  }
  read_committed->view_reads.clear();
}

void Transaction::validate_earlier_views() {
  if (state_->read_committed && !state_->read_committed->view_reads.empty()) [[unlikely]] {
    state_->validate_earlier_views();
  }
}

bool Transaction::refresh_within_statement(StatementValidation validation) {
  State& state = *state_;
  ReadCommittedState& read_committed = *state.read_committed;
  const bool may_lag = validation != StatementValidation::none;
  state.lock_writes();
  if (may_lag && !state.has_statement_grant()) {
    wait_for_barrier();
  }
  if (state.locks.wait_for_conflicting_key()) {
    require_retry(RetryReason::changed_rows);
  }
  const std::uint64_t release_position = state.services.lock_client.get_release_position();
  std::shared_ptr<const Snapshot> latest = state.get_latest_snapshot();
  if (may_lag || state.lacks_holder_commits) {
    std::string encoded_reads;
    state.record_cursor_ranges();
    (may_lag ? read_committed.write_reads : read_committed.locked_reads)
        .append_recorded_reads(encoded_reads);
    if (may_lag || state.has_view_after_grant) {
      state.reads.append_untraced_reads(encoded_reads);
    }
    state.retry_if_changed({state, *latest}, encoded_reads);
  }
  try {
    if (latest->get_sequence_number() != state.snapshot->get_sequence_number()) {
      validate_lasting_reads(state, *latest, read_committed.write_deadlines.get_earliest_expiry());
    }
  } catch (const ConflictError&) {
    if (!state.requires_certification && state.writes.is_empty()) {
      return false;
    }
    // The next run may be the first use of the object that has changed.
    state.request_retry(RetryReason::changed_rows);
    throw;
  }
  // From here on, the rows of the finished queries may change, and so they may expire.
  read_committed.locked_reads.clear_expiries();
  read_committed.write_reads.clear_expiries();
  read_committed.write_reads.add_expiries(read_committed.write_deadlines);
  state.move_within_statement(std::move(latest), may_lag);
  state.release_position = release_position;
  read_committed.locked_position = state.writes.get_position();
  return true;
}

void Transaction::refresh_for_nested_retry(RetryReason reason) {
  state_->finish_write_reads(/*is_discarded=*/true);
  state_->locks.prepare_view_change();
  state_->locks.throw_if_lock_lost();
  // A grant is a barrier too.
  if (reason != RetryReason::changed_rows) {
    wait_for_barrier();
  }
  if (!refresh_within_statement(StatementValidation::none)) {
    require_retry(RetryReason::changed_rows);
  }
}

bool Transaction::has_stale_reads() {
  try {
    const std::shared_ptr<const Snapshot> latest = state_->get_latest_snapshot();
    if (is_read_committed()) {
      validate_lasting_reads(*state_, *latest,
                             std::min(state_->read_committed->write_reads.get_earliest_expiry(),
                                      state_->read_committed->locked_reads.get_earliest_expiry()));
      std::string encoded_reads;
      state_->read_committed->write_reads.append_recorded_reads(encoded_reads);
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

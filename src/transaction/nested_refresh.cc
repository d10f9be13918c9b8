// How a READ COMMITTED transaction moves to a later snapshot between the statements of a routine.
// See journal/bugs/routines-kept-their-first-snapshot.md.

#include <string>
#include <utility>
#include <vector>

#include "transaction/schema_keys.h"
#include "transaction/transaction_state.h"

namespace quorate {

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
  // Running plans still depend on the schema objects that leave_snapshot() may forget.
  DetachedReadSet schema_reads;
  if (latest->get_catalog_version() != snapshot->get_catalog_version()) {
    reads.visit_recorded_reads([&](const CertifiedRead& read) {
      if (is_schema_key(read.key)) {
        schema_reads.reads.add(read);
      }
    });
  }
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
  if (reads.is_empty()) {
    reads.add_all(schema_reads.reads);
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

void Transaction::refresh_within_statement(StatementValidation validation) {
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
    state.move_within_statement(std::move(latest), may_lag);
  } catch (const ConflictError&) {
    // The next run may be the first use of the schema object that has changed.
    state.request_retry(RetryReason::changed_rows);
    throw;
  }
  state.release_position = release_position;
  read_committed.locked_position = state.writes.get_position();
}

void Transaction::refresh_for_nested_retry(RetryReason reason) {
  state_->finish_write_reads(/*is_discarded=*/true);
  state_->locks.prepare_view_change();
  state_->locks.throw_if_lock_lost();
  // A grant is a barrier too.
  if (reason != RetryReason::changed_rows) {
    wait_for_barrier();
  }
  refresh_within_statement(StatementValidation::none);
}

bool Transaction::is_key_certified(std::string_view key) const {
  bool is_certified = false;
  state_->reads.visit_recorded_reads([&](const CertifiedRead& read) {
    is_certified |= read.kind == ReadKind::range ? KeyRange{read.key, read.range_end}.contains(key)
                                                 : read.key == key;
  });
  return is_certified;
}

bool Transaction::has_stale_reads() {
  try {
    const std::shared_ptr<const Snapshot> latest = state_->get_latest_snapshot();
    if (is_read_committed()) {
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

// How a READ COMMITTED transaction takes a snapshot for each statement, and validates each write by
// itself. See journal/read-committed.md.

#include <algorithm>
#include <map>
#include <string>

#include "transaction/commit/snapshot_comparison.h"
#include "transaction/schema_keys.h"
#include "transaction/snapshot_reads.h"
#include "transaction/transaction_state.h"

namespace quorate {
namespace {

void validate_statement(Transaction::State& state, bool has_negative_answer) {
  std::string reads;
  state.record_cursor_ranges();
  state.read_committed->write_reads.append_recorded_reads(reads);
  if (!state.has_statement_grant()) {
    if (reads.empty() && !has_negative_answer) {
      return;
    }
    std::ignore = state.wait_for_barrier();
  }
  state.reads.append_untraced_reads(reads);
  state.retry_if_changed({state, *state.get_latest_snapshot()}, reads);
}

}  // namespace

// These are few: schema objects, sequences and deadlines.
void Transaction::State::validate_certified_reads(const Snapshot& latest) const {
  if (latest.get_expiry_clock() >= reads.get_earliest_expiry()) {
    throw ConflictError({}, {}, snapshot->get_sequence_number());
  }
  const bool has_same_catalog = latest.get_catalog_version() == snapshot->get_catalog_version();
  std::string encoded_reads;
  reads.visit_recorded_reads([&](const CertifiedRead& read) {
    if (!has_same_catalog || !is_schema_key(read.key)) {
      append_read(encoded_reads, read);
    }
  });
  // The writes of temporary objects' definitions have no locks.
  if (catalog_merger != nullptr) {
    const auto rows =
        writes.scan({{}, first_row_key}, ScanDirection::forward, writes.get_position());
    while (const StoredRow* row = rows ? read_next_row(*rows) : nullptr) {
      append_read(encoded_reads, {.key = row->key});
    }
  }
  SnapshotComparison(*this, latest).validate_reads(encoded_reads);
}

void Transaction::State::set_isolation_level(IsolationLevel level) {
  isolation_level = level;
  writes.hide_undone_keys(is_read_committed());
  if (is_read_committed() && !read_committed) {
    read_committed = std::make_unique<ReadCommittedState>(writes);
    has_been_read_committed = true;
  }
}

void Transaction::State::redirect_cursors(const ReadSet& source, ReadSet* target) {
  for (Cursor::State* cursor : cursors) {
    cursor->read_set = cursor->read_set == &source ? target : cursor->read_set;
    cursor->forget_observed_rows();
  }
}

void Transaction::State::retry_if_changed(SnapshotComparison comparison,
                                          std::string_view encoded_reads) {
  try {
    comparison.validate_reads(encoded_reads);
  } catch (const ConflictError&) {
    request_retry(RetryReason::changed_rows);
    throw;
  }
}

void Transaction::State::validate_open_views(SnapshotComparison comparison,
                                             absl::FunctionRef<bool(const ReadView&)> is_selected) {
  std::map<std::string_view, bool> are_tables_unchanged;
  const auto is_unchanged = [&](const std::string& prefix) {
    const auto [table, is_new] = are_tables_unchanged.try_emplace(prefix);
    if (is_new) {
      table->second = !comparison.find_conflict({ReadKind::range, prefix, get_prefix_end(prefix)});
    }
    return table->second;
  };
  for (ReadView* view : views) {
    if (is_selected(*view) && !is_view_in_frame(*view)) {
      // The next run keeps the locks, and so opens the cursor on a snapshot after their grants.
      request_retry(RetryReason::changed_rows);
      // The statement cannot run again. Its cursor fails only if it is fetched.
      view->precedes_lock_loss_ =
          !view->table_prefixes_ || !std::ranges::all_of(*view->table_prefixes_, is_unchanged);
    }
  }
}

void Transaction::State::lock_writes() {
  const WriteLockResult result = locks.lock_statement_writes();
  if (result == WriteLockResult::changed) {
    require_retry(RetryReason::changed_rows);
  }
  if (result == WriteLockResult::granted && !lacks_holder_commits) {
    record_cursor_ranges();
    const bool has_locked_reads =
        !read_committed->locked_reads.is_empty() ||
        std::ranges::any_of(views, [](const ReadView* view) { return view->follows_lock_; });
    lacks_holder_commits = has_locked_reads && may_follow_unlocked_holder();
  }
}

void Transaction::State::validate_locked_reads() {
  if (!lacks_holder_commits) {
    return;
  }
  const std::shared_ptr<const Snapshot> latest = get_latest_snapshot();
  validate_open_views({*this, *latest}, [](const ReadView& view) { return view.follows_lock_; });
  std::string reads_under_lock;
  record_cursor_ranges();
  read_committed->locked_reads.append_recorded_reads(reads_under_lock);
  if (get_statement_effects().contains(Effect::routine_call)) {
    // The routine has planned its statements with the snapshot's catalog.
    reads.append_untraced_reads(reads_under_lock);
  }
  retry_if_changed({*this, *latest}, reads_under_lock);
}

void Transaction::State::finish_locked_reads() {
  ReadSet& locked_reads = read_committed->locked_reads;
  ReadSet& write_reads = read_committed->write_reads;
  write_reads.add_expiries(locked_reads);
  write_reads.add_version(locked_reads.get_latest_version());
  redirect_cursors(locked_reads, &write_reads);
  locked_reads.clear();
  for (ReadView* view : views) {
    view->follows_lock_ = false;
  }
}

void Transaction::State::finish_write_reads(bool is_discarded) {
  ReadSet& write_reads = read_committed->write_reads;
  record_cursor_ranges();
  finish_locked_reads();
  // A routine may have left a cursor open.
  redirect_cursors(write_reads, &query_reads);
  write_reads.visit_recorded_reads([&](const CertifiedRead& read) {
    if (!is_row_key(read.key)) {
      reads.add(read);
    } else if (!is_discarded) {
      query_reads.add(read);
      query_reads.add_version(write_reads.get_latest_version());
    }
  });
  if (!is_discarded) {
    reads.add_expiries(write_reads);
  }
  write_reads.clear();
  read_committed->write_deadlines.clear();
}

void Transaction::State::leave_snapshot(const Snapshot& latest) {
  finish_write_reads(/*is_discarded=*/false);
  locks.prepare_view_change();
  if (latest.get_sequence_number() == snapshot->get_sequence_number()) {
    return;
  }
  try {
    validate_certified_reads(latest);
  } catch (const ConflictError& conflict) {
    if (requires_certification || !writes.is_empty()) {
      record_conflict(conflict);
      throw;
    }
    // A later write repeats the look-ups that it depends on.
    reads.clear();
  }
  if (query_reads.is_empty() && views.empty()) {
    return;
  }
  ReadSet& earlier_reads = read_committed->earlier_reads.select_read_set(snapshot);
  earlier_reads.add_all(query_reads);
  query_reads.clear();
  redirect_cursors(query_reads, &earlier_reads);
  for (ReadView* view : views) {
    if (!view->earlier_snapshot_) {
      view->earlier_snapshot_ = snapshot;
      view->earlier_reads_ = &earlier_reads;
    }
  }
}

void Transaction::State::keep_snapshot() {
  if (!is_read_committed()) {
    return;
  }
  ReadSet& write_reads = read_committed->write_reads;
  finish_locked_reads();
  reads.add_all(write_reads);
  write_reads.clear();
  read_committed->write_deadlines.clear();
  redirect_cursors(write_reads, &reads);
  read_committed->has_kept_snapshot = true;
  set_isolation_level(IsolationLevel::snapshot);
}

void Transaction::skip_plain_read_certification(bool is_enabled) {
  state_->skips_plain_reads =
      is_enabled && prepare_skipping_search() == ReadIntent::skipping_search;
  if (state_->skips_plain_reads) {
    record_untraced_read();
  }
}

void Transaction::keep_snapshot() {
  state_->keep_snapshot();
  if (ReadCommittedState* state = state_->read_committed.get();
      state != nullptr && state->has_kept_snapshot && !state->kept_snapshot_reads) {
    state->kept_snapshot_reads = std::make_unique<DetachedReadSet>();
    state_->query_reads.set_copy(state->kept_snapshot_reads->reads);
  }
}

void Transaction::forget_schema_reads(const Savepoint& start) {
  state_->reads.discard_after(start.reads);
}

void Transaction::record_query_read(std::string_view key) {
  state_->get_query_reads().add({.key = key});
}

void Transaction::certify_queries() {
  state_->certifies_queries = true;
}

bool Transaction::has_earlier_read(KeyRange range) const {
  return state_->read_committed && state_->read_committed->earlier_reads.intersects(KeyIntervalSet(
                                       {{std::string(range.begin), std::string(range.end)}}));
}

void Transaction::renew_earlier_read(std::string_view key) {
  if (state_->read_committed) {
    state_->read_committed->earlier_reads.validate_and_remove_key(key, *state_->snapshot);
  }
  certify_key(key);
}

bool Transaction::is_read_committed() const {
  return !is_direct() && state_->is_read_committed();
}

void Transaction::enable_write_locks(bool is_enabled) {
  state_->locks_writes = is_enabled;
}

bool Transaction::are_write_locks_enabled() const {
  return state_->locks_writes;
}

bool Transaction::has_unvalidated_reads() const {
  return state_->read_committed && !state_->read_committed->locked_reads.is_empty();
}

ReadIntent Transaction::prepare_skipping_search() {
  State& state = *state_;
  const bool is_certified =
      state.read_committed && !state.is_replay &&
      (state.is_view_under_lock() ||
       (!state.is_read_committed() && !state.locks.lock_writes_before_search()));
  return is_certified ? ReadIntent::plain : ReadIntent::skipping_search;
}

void Transaction::lock_statement_writes(StatementValidation validation) {
  State& state = *state_;
  if (validation != StatementValidation::always && !state.lacks_holder_commits &&
      !state.get_statement_effects().contains(Effect::write) &&
      state.read_committed->write_reads.is_empty() && state.get_view() != nullptr) {
    return;
  }
  state.lock_writes();
  state.validate_locked_reads();
  if (validation != StatementValidation::none) {
    validate_statement(state, validation == StatementValidation::always);
  }
  if (state.locks.wait_for_conflicting_key()) {
    require_retry(RetryReason::changed_rows);
  }
  state.finish_write_reads(/*is_discarded=*/false);
}

}  // namespace quorate

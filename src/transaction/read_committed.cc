// How a READ COMMITTED transaction takes a snapshot for each statement. See
// journal/read-committed.md.

#include <string>

#include "transaction/commit/snapshot_comparison.h"
#include "transaction/schema_keys.h"
#include "transaction/snapshot_reads.h"
#include "transaction/transaction_state.h"

namespace quorate {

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

void Transaction::State::finish_write_reads(bool is_discarded) {
  ReadSet& write_reads = read_committed->write_reads;
  record_cursor_ranges();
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
  retire_snapshot();
}

void Transaction::State::retire_snapshot(bool is_before_recheck) {
  if (query_reads.is_empty() && views.empty()) {
    return;
  }
  ReadSet& earlier_reads =
      read_committed->earlier_reads.select_read_set(snapshot, is_before_recheck);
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
  // The keys of its earlier writes precede the table locks of the change.
  if (is_speculating() && locks.has_unrequested_locks()) {
    request_retry(RetryReason::abandoned_speculation);
  }
  if (statement_run == StatementRun::speculative) {
    statement_run = StatementRun::optimistic;
  }
  leave_read_committed();
}

void Transaction::State::leave_read_committed() {
  if (!is_read_committed()) {
    return;
  }
  ReadSet& write_reads = read_committed->write_reads;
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

ReadIntent Transaction::prepare_skipping_search() {
  State& state = *state_;
  const bool is_certified =
      state.read_committed && !state.is_replay &&
      (state.is_view_under_lock() ||
       (!state.is_read_committed() && !state.locks.lock_writes_before_search()));
  return is_certified ? ReadIntent::plain : ReadIntent::skipping_search;
}

}  // namespace quorate

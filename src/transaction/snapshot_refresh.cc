// How a transaction moves to a later snapshot between its queries.

#include <algorithm>
#include <string>
#include <utility>

#include "transaction/commit/snapshot_comparison.h"
#include "transaction/schema_keys.h"
#include "transaction/transaction_state.h"

namespace quorate {

bool Transaction::State::is_snapshot_pinned() const {
  const auto pins_snapshot = [this](const ReadView* view) {
    return is_read_committed() ? is_view_in_frame(*view) : !view->earlier_snapshot_;
  };
  // At READ COMMITTED, a running statement's reads and writes are validated from one snapshot.
  return (is_read_committed() && is_in_nested_frame()) ||
         std::ranges::any_of(views, pins_snapshot) ||
         std::ranges::any_of(cursors, [](const Cursor::State* cursor) {
           return !cursor->has_view && (!cursor->is_started || cursor->current_row != nullptr);
         });
}

void Transaction::State::compare_with_snapshot(const Snapshot& later) {
  record_cursor_ranges();
  ReadSet all_reads(writes);
  all_reads.add_all(reads);
  all_reads.add_all(query_reads);
  if (later.get_expiry_clock() >= all_reads.get_earliest_expiry()) {
    throw ConflictError({}, {}, snapshot->get_sequence_number());
  }
  SnapshotComparison(*this, later).validate_transaction(all_reads, writes);
}

void Transaction::State::record_conflict(const ConflictError& conflict) {
  ++services.counters.conflict_count;
  locks.get_implicit_locks().record_conflict(conflict);
}

bool Transaction::State::merges_schema_changes() const {
  return catalog_merger != nullptr &&
         (writes.has_catalog_writes() ||
          (is_in_statement() && get_statement_effects().contains(Effect::schema_change)));
}

void Transaction::State::validate_catalog_lookup(const CertifiedRead& read) {
  if (!is_schema_key(read.key)) {
    return;
  }
  std::string encoded_read;
  append_read(encoded_read, read);
  try {
    SnapshotComparison(*this, *statement_catalog_snapshot, *snapshot).validate_reads(encoded_read);
  } catch (const ConflictError&) {
    if (is_read_committed()) {
      request_retry(RetryReason::changed_dependency);
    }
    throw;
  }
}

bool Transaction::State::move_to_snapshot(std::shared_ptr<const Snapshot> latest) {
  if (is_snapshot_pinned()) {
    return false;
  }
  if (is_read_committed()) {
    leave_snapshot(*latest);
  } else if (!replay_changed_commands(latest)) {
    compare_with_snapshot(*latest);
  }
  replace_snapshot(std::move(latest));
  return true;
}

void Transaction::State::replace_snapshot(std::shared_ptr<const Snapshot> latest) {
  locks.get_pending_inserts().follow_snapshot(*latest);
  ++services.counters.refresh_count;
  if (merges_schema_changes() && latest->get_catalog_version() != snapshot->get_catalog_version()) {
    has_passed_catalog_changes = true;
    if (is_in_statement() && !statement_catalog_snapshot) {
      statement_catalog_snapshot = snapshot;
    }
  }
  empty_ranges.clear();
  if (is_read_committed() && latest->get_sequence_number() != snapshot->get_sequence_number()) {
    trace.mark_accesses_outdated();
  }
  snapshot = std::move(latest);
  lacks_grants = has_view_after_grant = false;
  pending_refresh = PendingRefresh::none;
}

bool Transaction::State::refresh_snapshot() {
  const std::uint64_t position =
      read_committed ? services.lock_client.get_release_position() : release_position;
  std::shared_ptr<const Snapshot> latest = get_latest_snapshot();
  while (!is_in_statement() && locks.get_pending_inserts().wait_if_violated(*latest)) {
    latest = get_latest_snapshot();
  }
  const bool is_refreshed = move_to_snapshot(std::move(latest));
  release_position = is_refreshed ? position : release_position;
  return is_refreshed;
}

void Transaction::State::refresh_after_grants() {
  std::shared_ptr<const Snapshot> latest = get_latest_snapshot();
  // A utility statement keeps using the catalog with which it started.
  if (is_in_statement() && latest->get_catalog_version() != snapshot->get_catalog_version() &&
      !merges_schema_changes()) {
    return;
  }
  try {
    // Otherwise the commit finds out whether the reads under the locks were stale.
    requires_certification |= !move_to_snapshot(std::move(latest));
  } catch (const ConflictError& conflict) {
    requires_certification = true;
    if (std::exchange(pending_refresh, PendingRefresh::none) == PendingRefresh::required) {
      record_conflict(conflict);
      throw;
    }
  }
}

bool Transaction::refresh_snapshot() {
  return state_->refresh_snapshot();
}

bool Transaction::is_snapshot_pinned() const {
  return state_->is_snapshot_pinned();
}

void Transaction::refresh_after_grants(bool is_for_write) {
  // Each refresh compares all reads. A write's reads are certified with or without it.
  constexpr std::size_t max_eager_request_count = 64;
  State& state = *state_;
  if (state.pending_refresh == PendingRefresh::none || state.is_in_statement()) [[likely]] {
    return;
  }
  if (state.pending_refresh == PendingRefresh::required || !is_for_write ||
      state.locks.get_request_count() <= max_eager_request_count) {
    state.refresh_after_grants();
  }
}

bool Transaction::refresh_after_lost_search() {
  State& state = *state_;
  const ConflictHistory* history = state.locks.get_implicit_locks().find_history();
  if (history == nullptr || !history->has_read_conflict || state.is_snapshot_pinned()) {
    return false;
  }
  wait_for_barrier();
  try {
    return state.refresh_snapshot();
  } catch (const ConflictError&) {
    return false;
  }
}

bool Transaction::refresh_for_retry(RetryReason reason) {
  State& state = *state_;
  const bool is_optional =
      reason == RetryReason::implicit_lock || reason == RetryReason::forced_statement_retry;
  // A grant is a barrier too.
  if (!is_optional && reason != RetryReason::changed_rows &&
      reason != RetryReason::changed_dependency) {
    wait_for_barrier();
  }
  try {
    return state.refresh_snapshot() && !is_optional;
  } catch (const ConflictError& conflict) {
    if (reason == RetryReason::long_statement) {
      // The statement keeps its snapshot, which earlier statements have read.
      return false;
    }
    if (!is_optional) {
      state.record_conflict(conflict);
      throw;
    }
    // It may only read, and then must not abort. Otherwise it will lose, with the lock or without.
    state.locks.get_implicit_locks().release_retry_lock();
    return false;
  }
}

}  // namespace quorate

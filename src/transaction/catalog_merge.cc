#include "transaction/catalog_merge.h"

#include <algorithm>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "transaction/commit/snapshot_comparison.h"
#include "transaction/commit_driver.h"
#include "transaction/schema_keys.h"
#include "transaction/transaction_state.h"

namespace quorate {

void CatalogMerge::enable_merges(CatalogMerger& merger) {
  if (!state_.is_replay && state_.allows_revalidation && !state_.writes.has_catalog_writes() &&
      transaction_.get_cluster_version() >= ClusterVersion::v6) {
    state_.catalog_merger = &merger;
  }
}

void CatalogMerge::disable_merges() {
  if (!state_.writes.has_catalog_writes() && !state_.has_passed_catalog_changes) {
    state_.catalog_merger = nullptr;
  }
}

bool CatalogMerge::is_enabled() const {
  return state_.catalog_merger != nullptr;
}

bool CatalogMerge::has_passed_changes() const {
  return state_.has_passed_catalog_changes;
}

bool CatalogMerge::is_statement_catalog_stale() const {
  return state_.statement_catalog_snapshot != nullptr;
}

void CatalogMerge::validate_statement_changes() const {
  if (const std::shared_ptr<const Snapshot> original = state_.statement_catalog_snapshot;
      original && !state_.catalog_merger->can_merge_changes(state_, *original, *state_.snapshot)) {
    throw ConflictError(std::string(catalog_header_key), {}, original->get_sequence_number());
  }
}

void CatalogMerge::finish_statement() {
  if (!state_.is_in_statement()) {
    state_.statement_catalog_snapshot.reset();
  }
}

Transaction CatalogMerge::fork_snapshot_reader() const {
  return {state_.services, state_.snapshot, TransactionOptions{.client = state_.client}};
}

const Workspace& CatalogMerge::get_workspace() const {
  return state_;
}

void CatalogMerge::lock_header(Duration lifetime) {
  state_.locks.get_implicit_locks().lock_intervals(
      {KeyInterval::from_read({.key = catalog_header_key})}, lifetime, lifetime);
}

void CatalogMerge::merge_latest_catalog() {
  if (std::shared_ptr<const Snapshot> latest = state_.get_latest_snapshot();
      latest->get_catalog_version() != state_.snapshot->get_catalog_version()) {
    try {
      if (latest->get_expiry_clock() >= state_.reads.get_earliest_expiry()) {
        throw ConflictError({}, {}, state_.snapshot->get_sequence_number());
      }
      SnapshotComparison(state_, *latest).validate_transaction(state_.reads, state_.writes);
    } catch (const ConflictError& conflict) {
      state_.record_conflict(conflict);
      throw;
    }
    state_.replace_snapshot(std::move(latest));
  }
  if (state_.has_passed_catalog_changes && state_.writes.has_catalog_writes()) {
    state_.is_finished = false;
    const absl::Cleanup restore_flag = [this] { state_.is_finished = true; };
    state_.catalog_merger->write_merged_summary(transaction_);
  }
}

CommitResult CatalogMerge::commit_with_merges(const CommitOptions& options) {
  if (!state_.writes.has_catalog_writes() && options.replay_policy != ReplayPolicy::never) {
    state_.catalog_merger = nullptr;
    return drive_commit(state_, state_.locks, options);
  }
  for (int attempt_count = 1;; ++attempt_count) {
    const MonotonicTime start_time = SystemClock().get_monotonic_time();
    merge_latest_catalog();
    try {
      // The written header is valid only directly after that of the snapshot.
      const absl::Cleanup restore_merger = [this,
                                            merger = std::exchange(state_.catalog_merger, {})] {
        state_.catalog_merger = merger;
      };
      return drive_commit(state_, state_.locks, options);
    } catch (const ConflictError& conflict) {
      if (!is_catalog_summary_key(conflict.key) || attempt_count == max_transaction_retry_count) {
        throw;
      }
    }
    lock_header(std::max<Duration>(min_header_lock_lifetime,
                                   2 * (SystemClock().get_monotonic_time() - start_time)));
  }
}

}  // namespace quorate

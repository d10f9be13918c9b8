#include "transaction/commit/revalidator.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "transaction/commit/snapshot_comparison.h"
#include "transaction/errors.h"
#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

// Fewer rows are compared sooner than a reader thread has read the log.
constexpr std::uint64_t min_large_row_count = 1024;
// Checking this much log takes about as long as reading one key in two snapshots.
constexpr std::uint64_t log_size_per_key = 2048;

}  // namespace

Revalidator::Revalidator(const Workspace& workspace, const Storage& storage,
                         const CommitChannel& channel, TransactionCounters& counters,
                         TransactionClient* client)
    : workspace_(workspace),
      storage_(storage),
      channel_(channel),
      counters_(counters),
      client_(client),
      sequence_number_(workspace.snapshot->get_sequence_number()),
      base_snapshot_(workspace.snapshot) {
  const std::uint64_t key_count = workspace_.writes.get_index().estimate_key_count();
  if (key_count >= min_large_row_count && workspace_.own_entries.empty() &&
      workspace_.catalog_merger == nullptr) {
    remaining_log_size_ = key_count * log_size_per_key;
  }
}

std::shared_ptr<const Snapshot> Revalidator::get_latest_snapshot() const {
  std::shared_ptr<const Snapshot> latest = storage_.get_snapshot();
  // A node that discarded its data for a state transfer is behind its own earlier snapshots.
  if (latest->get_sequence_number() < sequence_number_) {
    throw NotSyncedError();
  }
  if (latest->get_expiry_clock() >= workspace_.reads.get_earliest_expiry()) {
    throw ConflictError({}, {}, workspace_.snapshot->get_sequence_number());
  }
  return latest;
}

SequenceNumber Revalidator::advance_snapshot() {
  if (!workspace_.allows_revalidation) {
    throw ConflictError({}, {}, workspace_.snapshot->get_sequence_number());
  }
  if (remaining_log_size_ == 0 || !follow_log()) {
    compare_snapshots();
  }
  return sequence_number_;
}

SequenceNumber Revalidator::validate_reads(std::string_view reads) const {
  const std::shared_ptr<const Snapshot> latest = get_latest_snapshot();
  SnapshotComparison comparison(workspace_, *latest);
  comparison.validate_reads(reads);
  counters_.revalidated_row_count += comparison.get_compared_count();
  return latest->get_sequence_number();
}

Outcome Revalidator::decide_outcome(const std::optional<std::string>& reads) {
  try {
    return {OutcomeKind::committed, reads ? validate_reads(*reads) : advance_snapshot()};
  } catch (const ConflictError& conflict) {
    return {.kind = OutcomeKind::conflict,
            .verdict = {VerdictKind::conflict, conflict.key, conflict.winning_sequence_number}};
  }
}

void Revalidator::compare_snapshots() {
  base_snapshot_ = get_latest_snapshot();
  SnapshotComparison comparison(workspace_, *base_snapshot_);
  comparison.validate_transaction(workspace_.reads, workspace_.writes);
  counters_.revalidated_row_count += comparison.get_compared_count();
  sequence_number_ = base_snapshot_->get_sequence_number();
  log_validator_.reset();
  remaining_log_size_ = 0;
  // Another comparison would end as far behind as this one.
  if (comparison.get_compared_count() >= min_large_row_count) {
    prefer_log();
  }
}

// Each pass covers the commits that were applied during the previous one, while those get fewer.
bool Revalidator::follow_log() {
  for (std::uint64_t previous_lag = std::numeric_limits<std::uint64_t>::max();;) {
    const SequenceNumber latest = get_latest_snapshot()->get_sequence_number();
    const std::uint64_t lag = latest - sequence_number_;
    if (lag >= std::exchange(previous_lag, lag) || lag == 0) {
      return true;
    }
    // An entry costs about as much as a key, however small it is.
    if (lag > remaining_log_size_ / log_size_per_key) {
      return false;
    }
    while (sequence_number_ < latest) {
      throw_if_interrupted(client_);
      bool has_advanced = false;
      run_on_reader_thread([&] { has_advanced = check_next_commits(latest); });
      if (!has_advanced) {
        return false;
      }
    }
  }
}

bool Revalidator::check_next_commits(SequenceNumber last_sequence_number) {
  const std::optional<OrderedTail> tail =
      channel_.read_applied_commits(sequence_number_, last_sequence_number);
  if (!tail) {
    return false;
  }
  for (const OrderedCommit& commit : tail->commits) {
    if (commit.mutations.size() > remaining_log_size_) {
      return false;
    }
    remaining_log_size_ -= commit.mutations.size();
  }
  if (!log_validator_) {
    log_validator_.emplace(workspace_, base_snapshot_);
  }
  if (!log_validator_->validate_commits(*tail)) {
    return false;
  }
  sequence_number_ = tail->last_sequence_number;
  return true;
}

}  // namespace quorate

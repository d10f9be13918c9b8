#include "transaction/revalidator.h"

#include <limits>

#include "transaction/revalidation.h"
#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

// Fewer rows are compared sooner than a reader thread has read the log.
constexpr std::uint64_t min_large_row_count = 1024;

}  // namespace

std::shared_ptr<const Snapshot> Revalidator::get_latest_snapshot() const {
  std::shared_ptr<const Snapshot> latest = transaction_.manager.storage.get_snapshot();
  // A node that discarded its data for a state transfer is behind its own earlier snapshots.
  if (latest->get_sequence_number() < sequence_number_) {
    throw NotSyncedError();
  }
  if (latest->get_timestamp() >= transaction_.reads.get_earliest_expiry()) {
    throw ConflictError({}, {}, transaction_.snapshot->get_sequence_number());
  }
  return latest;
}

SequenceNumber Revalidator::advance_snapshot() {
  if (!transaction_.allows_revalidation) {
    throw ConflictError({}, {}, transaction_.snapshot->get_sequence_number());
  }
  ++transaction_.manager.revalidation_count;
  if (!is_large_ || !follow_log()) {
    const std::shared_ptr<const Snapshot> latest = get_latest_snapshot();
    is_large_ = revalidate(transaction_.reads, transaction_.writes, *transaction_.snapshot,
                           *latest) >= min_large_row_count;
    sequence_number_ = latest->get_sequence_number();
  }
  return sequence_number_;
}

// Each pass covers the commits that were applied during the previous one, while those get fewer.
bool Revalidator::follow_log() {
  for (std::uint64_t previous_lag = std::numeric_limits<std::uint64_t>::max();;) {
    const SequenceNumber latest = get_latest_snapshot()->get_sequence_number();
    const std::uint64_t lag = latest - sequence_number_;
    if (lag >= std::exchange(previous_lag, lag) || lag == 0) {
      return true;
    }
    while (sequence_number_ < latest) {
      transaction_.throw_if_interrupted();
      bool has_advanced = false;
      run_on_reader_thread([&] { has_advanced = check_next_commits(latest); });
      if (!has_advanced) {
        return false;
      }
    }
  }
}

Revalidator::ReadKeys Revalidator::collect_read_keys() const {
  std::vector<KeyInterval> observed;
  std::vector<KeyInterval> referenced;
  transaction_.reads.visit_recorded_reads([&](const CertifiedRead& read) {
    (read.kind == ReadKind::existence ? referenced : observed)
        .push_back(KeyInterval::from_read(read));
  });
  return {KeyIntervalSet(std::move(observed)), KeyIntervalSet(std::move(referenced))};
}

bool Revalidator::check_next_commits(SequenceNumber last_sequence_number) {
  const std::optional<OrderedTail> tail =
      transaction_.manager.channel->read_applied_commits(sequence_number_, last_sequence_number);
  if (!tail) {
    return false;
  }
  if (!read_keys_) {
    read_keys_ = collect_read_keys();
  }
  const WriteBuffer& writes = transaction_.writes;
  std::vector<KeyInterval> staged_intervals;
  staged_intervals.reserve(tail->staged_spans.size());
  for (const KeySpan& span : tail->staged_spans) {
    staged_intervals.push_back({span.first_key, span.last_key + '\0'});
  }
  if (const KeyIntervalSet staged_keys(std::move(staged_intervals));
      staged_keys.intersects(writes) || staged_keys.intersects(read_keys_->observed) ||
      staged_keys.intersects(read_keys_->referenced)) {
    return false;
  }
  const auto is_certified_write = [&](std::string_view key) {
    const auto found = writes.get_latest_writes().find(key);
    return found != writes.get_latest_writes().end() &&
           (found->second == nullptr || !writes.is_merged(key));
  };
  for (const OrderedCommit& commit : tail->commits) {
    for (const Mutation& mutation : MutationReader(commit.mutations.get_view())) {
      const std::string_view key = mutation.key;
      if (mutation.kind != MutationKind::discard_range &&
          (is_certified_write(key) || read_keys_->observed.contains(key) ||
           (mutation.kind == MutationKind::remove && read_keys_->referenced.contains(key)))) {
        throw ConflictError(std::string(key), commit.sequence_number,
                            transaction_.snapshot->get_sequence_number());
      }
    }
  }
  sequence_number_ = tail->last_sequence_number;
  return true;
}

}  // namespace quorate

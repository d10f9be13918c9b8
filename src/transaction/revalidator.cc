#include "transaction/revalidator.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "transaction/errors.h"
#include "transaction/revalidation.h"
#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

// Fewer rows are compared sooner than a reader thread has read the log.
constexpr std::uint64_t min_large_row_count = 1024;
// Checking this much log takes about as long as reading one key in two snapshots.
constexpr std::uint64_t log_size_per_key = 2048;

}  // namespace

Revalidator::Revalidator(const Workspace& workspace, const Storage& storage,
                         const CommitChannel& channel, TransactionClient* client)
    : workspace_(workspace),
      storage_(storage),
      channel_(channel),
      client_(client),
      sequence_number_(workspace.snapshot->get_sequence_number()) {
  const std::uint64_t key_count = workspace_.writes.get_index().estimate_key_count();
  remaining_log_size_ = key_count >= min_large_row_count ? key_count * log_size_per_key : 0;
}

std::shared_ptr<const Snapshot> Revalidator::get_latest_snapshot() const {
  std::shared_ptr<const Snapshot> latest = storage_.get_snapshot();
  // A node that discarded its data for a state transfer is behind its own earlier snapshots.
  if (latest->get_sequence_number() < sequence_number_) {
    throw NotSyncedError();
  }
  if (latest->get_timestamp() >= workspace_.reads.get_earliest_expiry()) {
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
  revalidate_reads(reads, *workspace_.snapshot, *latest);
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
  const bool is_large = revalidate(workspace_.reads, workspace_.writes, *workspace_.snapshot,
                                   *base_snapshot_) >= min_large_row_count;
  sequence_number_ = base_snapshot_->get_sequence_number();
  independent_fragment_sizes_.clear();
  remaining_log_size_ = 0;
  // Another comparison would end as far behind as this one.
  if (is_large) {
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
  if (!certified_keys_) {
    certified_keys_.emplace(workspace_.reads, workspace_.writes);
  }
  for (const OrderedCommit& commit : tail->commits) {
    const std::string_view mutations = commit.mutations.get_view();
    if (mutations.size() > remaining_log_size_) {
      return false;
    }
    remaining_log_size_ -= mutations.size();
    if (const auto key = certified_keys_->find_conflict(mutations)) {
      throw ConflictError(std::string(*key), commit.sequence_number,
                          workspace_.snapshot->get_sequence_number());
    }
    check_fragments(mutations);
  }
  if (!std::ranges::all_of(tail->staged_commits, [this](const StagedMutations& staged) {
        return is_commit_independent(staged);
      })) {
    return false;
  }
  sequence_number_ = tail->last_sequence_number;
  return true;
}

// The storage discards fragments with their commit, so they are checked as they pass.
void Revalidator::check_fragments(std::string_view mutations) {
  for (const Mutation& mutation : MutationReader(mutations)) {
    if (!mutation.key.starts_with(fragment_key_prefix)) {
      return;
    }
    if (is_fragment_independent(mutation.value)) {
      independent_fragment_sizes_.emplace(mutation.key, mutation.value.size());
    }
  }
}

// The result is meaningful only if the fragment turns out to be a whole block.
bool Revalidator::is_fragment_independent(std::string_view fragment) const {
  try {
    return !certified_keys_->find_conflict(fragment);
  } catch (const DecodeError&) {
    return false;
  }
}

bool Revalidator::is_commit_independent(const StagedMutations& staged) {
  const Snapshot& base_snapshot = base_snapshot_ ? *base_snapshot_ : *workspace_.snapshot;
  std::string fragment;
  std::uint64_t offset = 0;
  return std::ranges::all_of(staged.blocks, [&](const StagedMutations::Block& block) {
    const std::string key = staged.make_fragment_key(offset);
    const std::uint64_t size = block.end_offset - std::exchange(offset, block.end_offset);
    const auto checked = independent_fragment_sizes_.extract(key);
    return (checked && checked.mapped() == size) ||
           !certified_keys_->intersects({block.first_key, block.last_key + '\0'}) ||
           (read_row(base_snapshot, key, &fragment).is_present() && fragment.size() == size &&
            is_fragment_independent(fragment));
  });
}

}  // namespace quorate

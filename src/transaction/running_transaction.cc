#include "transaction/running_transaction.h"

#include <algorithm>
#include <optional>
#include <stdexcept>
#include <utility>

#include "transaction/barrier.h"
#include "transaction/commit/snapshot_comparison.h"
#include "transaction/errors.h"
#include "transaction/interruptible_wait.h"
#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

// A statement that follows a sleep or a long one gets a barrier of its own, which also advances the
// expiry clock.
constexpr Duration max_request_barrier_age = std::chrono::milliseconds(100);

bool may_include_written_key(const OrderedTail& tail, const WriteBuffer& writes) {
  for (const OrderedCommit& commit : tail.commits) {
    for (const Mutation& mutation : MutationReader(commit.mutations.get_view())) {
      if (mutation.kind == MutationKind::remove &&
          writes.find(mutation.key, writes.get_position()) != nullptr) {
        return true;
      }
    }
  }
  return std::ranges::any_of(tail.staged_commits, [&](const StagedMutations& staged) {
    return std::ranges::any_of(staged.blocks, [&](const StagedMutations::Block& block) {
      return writes.intersects(
          KeyIntervalSet({KeyInterval::from_keys(block.first_key, block.last_key)}));
    });
  });
}

}  // namespace

RunningTransaction::RunningTransaction(TransactionServices& node_services,
                                       std::shared_ptr<const Snapshot> initial_snapshot,
                                       const TransactionOptions& options)
    : Workspace(std::move(initial_snapshot)),
      services(node_services),
      client(options.client),
      isolation_level(options.isolation_level),
      is_replay(options.is_replay) {
  allows_revalidation = options.allows_revalidation;
  has_been_read_committed = options.has_been_read_committed;
}

SequenceNumber RunningTransaction::wait_for_barrier() const {
  if (is_replay) {
    throw std::runtime_error("a replay cannot wait for a barrier");
  }
  const Outcome outcome =
      wait_for_barrier_outcome(services, client, BarrierScope::commits_and_time);
  throw_if_unavailable(outcome.kind);
  return outcome.sequence_number;
}

SequenceNumber RunningTransaction::wait_for_request_barrier() {
  if (receive_count == 0 || receive_count != request_barrier_.receive_count ||
      SystemClock().get_monotonic_time() - request_barrier_.end_time > max_request_barrier_age) {
    const SequenceNumber sequence_number = wait_for_barrier();
    request_barrier_ = {receive_count, sequence_number, SystemClock().get_monotonic_time()};
  }
  return request_barrier_.sequence_number;
}

std::shared_ptr<const Snapshot> RunningTransaction::get_latest_snapshot() const {
  std::shared_ptr<const Snapshot> latest = services.storage.get_snapshot();
  if (latest->get_sequence_number() < snapshot->get_sequence_number()) {
    throw NotSyncedError();
  }
  return latest;
}

void RunningTransaction::validate_catalog_reads() const {
  std::string catalog_reads;
  reads.append_untraced_reads(catalog_reads);
  SnapshotComparison(*this, *services.storage.get_snapshot()).validate_reads(catalog_reads);
}

bool RunningTransaction::has_row_changed(std::string_view key) const {
  return read_row(*services.storage.get_snapshot(), key, nullptr) !=
         read_row(*snapshot, key, nullptr);
}

bool RunningTransaction::may_follow_unlocked_holder() const {
  const SequenceNumber last = get_latest_snapshot()->get_sequence_number();
  for (SequenceNumber position = snapshot->get_sequence_number(); position < last;) {
    std::optional<OrderedTail> tail;
    run_on_reader_thread([&] { tail = services.channel->read_applied_commits(position, last); });
    if (!tail || tail->last_sequence_number <= position || may_include_written_key(*tail, writes)) {
      return true;
    }
    position = tail->last_sequence_number;
    throw_if_interrupted(client);
  }
  return false;
}

}  // namespace quorate

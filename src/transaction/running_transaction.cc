#include "transaction/running_transaction.h"

#include <stdexcept>
#include <utility>

#include "transaction/barrier.h"
#include "transaction/commit/snapshot_comparison.h"
#include "transaction/errors.h"
#include "transaction/interruptible_wait.h"
#include "transaction/snapshot_reads.h"

namespace quorate {

RunningTransaction::RunningTransaction(TransactionServices& node_services,
                                       std::shared_ptr<const Snapshot> initial_snapshot,
                                       const TransactionOptions& options)
    : Workspace(std::move(initial_snapshot)),
      services(node_services),
      client(options.client),
      isolation_level(options.isolation_level),
      is_replay(options.is_replay) {
  allows_revalidation = options.allows_revalidation;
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

}  // namespace quorate

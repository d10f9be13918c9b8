#include "transaction/running_transaction.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "transaction/commit/snapshot_comparison.h"
#include "transaction/interruptible_wait.h"
#include "transaction/snapshot_reads.h"
#include "transaction/transaction.h"

namespace quorate {
namespace {

// Larger tables count as changed.
constexpr std::uint64_t max_compared_table_size = std::uint64_t{1} << 20U;

bool are_tables_unchanged(const Snapshot& original, const Snapshot& later,
                          const std::vector<std::string>& prefixes) {
  std::uint64_t total_size = 0;
  return std::ranges::all_of(prefixes, [&](const std::string& prefix) {
    const std::string end = get_prefix_end(prefix);
    total_size += later.estimate_size({prefix, end});
    return total_size <= max_compared_table_size &&
           !SnapshotComparison(original, later).find_conflict({ReadKind::range, prefix, end});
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
}

SequenceNumber RunningTransaction::wait_for_barrier() const {
  if (is_replay) {
    throw std::runtime_error("a replay cannot wait for a barrier");
  }
  const Outcome outcome = wait_for_auxiliary_outcome(client, [this](OutcomeCallback callback) {
    services.channel->submit_barrier(std::move(callback));
  });
  throw_if_unavailable(outcome.kind);
  return outcome.sequence_number;
}

bool RunningTransaction::try_advance_snapshot(AdvancePoint point, bool preserves_cursors) {
  std::shared_ptr<const Snapshot> latest = services.storage.get_snapshot();
  if (latest->get_sequence_number() < snapshot->get_sequence_number()) {
    throw NotSyncedError();
  }
  if (point == AdvancePoint::within_command &&
      latest->get_catalog_version() != snapshot->get_catalog_version()) {
    return false;
  }
  if (preserves_cursors && client != nullptr && has_open_cursor() &&
      !are_tables_unchanged(*snapshot, *latest, client->list_cursor_table_prefixes())) {
    return false;
  }
  record_cursor_ranges();
  ReadSet all_reads(writes);
  all_reads.add_all(reads);
  all_reads.add_all(query_reads);
  if (latest->get_timestamp() >= all_reads.get_earliest_expiry()) {
    throw ConflictError({}, {}, snapshot->get_sequence_number());
  }
  SnapshotComparison(*this, *latest).validate_transaction(all_reads, writes);
  detach_snapshot();
  snapshot = std::move(latest);
  return true;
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

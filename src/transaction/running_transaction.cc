#include "transaction/running_transaction.h"

#include <algorithm>
#include <iterator>
#include <stdexcept>
#include <utility>

#include "transaction/commit/snapshot_comparison.h"
#include "transaction/interruptible_wait.h"
#include "transaction/limits.h"
#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

constexpr char catalog_end_prefix = catalog_key_prefix + 1;
constexpr KeyRange catalog_range{{&catalog_key_prefix, 1}, {&catalog_end_prefix, 1}};
// Every look-up in the catalog is compared with each of them.
constexpr std::size_t max_outdated_catalog_key_count = 1024;

}  // namespace

RunningTransaction::RunningTransaction(TransactionServices& services,
                                       std::shared_ptr<const Snapshot> snapshot,
                                       const TransactionOptions& options)
    : services_(services),
      client_(options.client),
      is_replay_(options.is_replay),
      workspace_(std::move(snapshot)),
      reader_(workspace_, options.isolation_level) {
  workspace_.allows_revalidation = options.allows_revalidation;
  if (options.is_replayable) {
    workspace_.trace.enable_recording();
  }
  // A replay's snapshot is microseconds old, so one range is as good as its many catalog keys.
  if (is_replay_) {
    workspace_.reads.add_read({ReadKind::range, catalog_range.begin, catalog_range.end});
  }
}

void RunningTransaction::begin_command() {
  outdated_catalog_keys_.clear();
  reader_.begin_command();
}

void RunningTransaction::certify_read(const CertifiedRead& read) {
  for (const std::string& key : outdated_catalog_keys_) {
    if (read.conflicts_with({MutationKind::remove, key})) {
      throw_outdated_catalog(key);
    }
  }
  if (!is_replay_ || read.kind == ReadKind::range || !read.key.starts_with(catalog_key_prefix)) {
    workspace_.reads.add_read(read);
  }
}

void RunningTransaction::throw_outdated_catalog(const std::string& key) const {
  throw ConflictError(key, {}, get_snapshot().get_sequence_number());
}

void RunningTransaction::add_write(const Mutation& mutation) {
  if (!outdated_catalog_keys_.empty() && mutation.key.starts_with(catalog_key_prefix))
      [[unlikely]] {
    throw_outdated_catalog(outdated_catalog_keys_.front());
  }
  if (mutation.kind == MutationKind::put && !is_key_less(mutation.key, first_row_key)) {
    services_.admission->require_disk_space(
        workspace_.writes.get_encoded_size() + mutation.key.size() + mutation.value.size(),
        /*adds_rows=*/true);
    workspace_.adds_rows = true;
  }
  workspace_.writes.add_mutation(mutation);
  workspace_.trace.record_access(CommandTrace::AccessKind::write, {.key = mutation.key});
  if (mutation.kind != MutationKind::discard_range) {
    workspace_.reads.drop_last_read(mutation.key);
  }
  // Last, because the caller's bytes need not survive a wait. commit() holds an encoded copy too.
  WriteBuffer& writes = workspace_.writes;
  write_memory_.grow_to(
      writes.get_memory_size() + std::min(writes.get_encoded_size(), staging_threshold), client_);
  const std::size_t max_tree_size = services_.write_memory.get_max_spilling_tree_size();
  if (write_memory_.is_spilling() && writes.is_spill_due(max_tree_size)) [[unlikely]] {
    run_on_reader_thread([&] { spill_writes(max_tree_size); });
  }
}

void RunningTransaction::spill_writes(std::size_t max_tree_size) {
  SpillOptions options{services_.write_memory.spill_directory};
  if (!workspace_.adds_rows) {
    // The commit writes the mutations twice: to the log, and to fragments or table files.
    options.removal_pending_byte_count = 2 * workspace_.writes.get_encoded_size() +
                                         services_.storage.get_statistics().unflushed_byte_count;
  }
  workspace_.writes.spill_to_files(options, max_tree_size);
}

void RunningTransaction::roll_back_to(WritePosition savepoint) {
  workspace_.writes.roll_back_to(savepoint);
  workspace_.trace.roll_back_to(savepoint);
  reader_.roll_back_to(savepoint);
}

void RunningTransaction::undo_statement() {
  workspace_.writes.roll_back_to(reader_.get_statement_start());
  workspace_.reads.remove_statement_reads();
  workspace_.query_reads.remove_statement_reads();
}

SequenceNumber RunningTransaction::wait_for_barrier() const {
  if (is_replay_) {
    throw std::runtime_error("a replay cannot wait for a barrier");
  }
  const Outcome outcome = wait_for_auxiliary_outcome(client_, [this](OutcomeCallback callback) {
    services_.channel->submit_barrier(std::move(callback));
  });
  throw_if_unavailable(outcome.kind);
  return outcome.sequence_number;
}

std::optional<std::vector<std::string>> RunningTransaction::list_catalog_changes(
    const Snapshot& latest) const {
  std::vector<std::string> keys;
  if (latest.get_catalog_version() == get_snapshot().get_catalog_version()) {
    return keys;
  }
  SnapshotComparison comparison(get_snapshot(), latest);
  std::string begin(catalog_range.begin);
  while (auto verdict = comparison.find_conflict({ReadKind::range, begin, catalog_range.end})) {
    if (workspace_.writes.has_catalog_writes() ||
        outdated_catalog_keys_.size() + keys.size() == max_outdated_catalog_key_count) {
      return std::nullopt;
    }
    begin = verdict->conflicting_key + '\0';
    keys.push_back(std::move(verdict->conflicting_key));
  }
  return keys;
}

bool RunningTransaction::try_advance_snapshot(AdvancePoint point, SequenceNumber ignored_entry) {
  std::shared_ptr<const Snapshot> latest = services_.storage.get_snapshot();
  if (latest->get_sequence_number() < workspace_.snapshot->get_sequence_number()) {
    throw NotSyncedError();
  }
  std::optional<std::vector<std::string>> catalog_changes = point == AdvancePoint::within_command
                                                                ? list_catalog_changes(*latest)
                                                                : std::vector<std::string>();
  if (!catalog_changes || !reader_.try_detach_snapshot()) {
    return false;
  }
  reader_.record_cursor_ranges();
  ReadSet all_reads(workspace_.writes);
  all_reads.add_all(workspace_.reads);
  all_reads.add_all(workspace_.query_reads);
  if (latest->get_timestamp() >= all_reads.get_earliest_expiry()) {
    throw ConflictError({}, {}, workspace_.snapshot->get_sequence_number());
  }
  SnapshotComparison(*workspace_.snapshot, *latest, ignored_entry)
      .validate_transaction(all_reads, workspace_.writes);
  std::ranges::move(*catalog_changes, std::back_inserter(outdated_catalog_keys_));
  workspace_.snapshot = std::move(latest);
  return true;
}

// Scans compare many neighbouring rows far sooner than point reads.
bool RunningTransaction::has_any_row_changed(std::span<const std::string> keys) const {
  std::vector<std::string_view> sorted_keys(keys.begin(), keys.end());
  std::ranges::sort(sorted_keys);
  const std::shared_ptr<const Snapshot> latest = services_.storage.get_snapshot();
  return SnapshotComparison(get_snapshot(), *latest).find_key_conflict(sorted_keys).has_value();
}

bool RunningTransaction::has_row_changed(std::string_view key) const {
  return read_row(*services_.storage.get_snapshot(), key, nullptr) !=
         read_row(*workspace_.snapshot, key, nullptr);
}

}  // namespace quorate

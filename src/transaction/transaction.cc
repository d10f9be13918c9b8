#include "transaction/transaction.h"

#include <algorithm>
#include <optional>

#include "common/assert.h"
#include "runtime/fiber.h"
#include "transaction/commit/revalidator.h"
#include "transaction/commit_driver.h"
#include "transaction/errors.h"
#include "transaction/locks/transaction_locks.h"
#include "transaction/running_transaction.h"
#include "transaction/snapshot_reads.h"

namespace quorate {

// Transaction passes each call to one of these two parts, or coordinates them.
struct Transaction::Parts {
  Parts(TransactionServices& services, std::shared_ptr<const Snapshot> snapshot,
        const TransactionOptions& options)
      : running(services, std::move(snapshot), options),
        locks(running, options.session_locks),
        confirmation_scope(options.confirmation_scope) {}

  RunningTransaction running;
  TransactionLocks locks;
  const ConfirmationScope confirmation_scope;
  bool is_finished = false;
};

std::string get_prefix_end(std::string_view prefix) {
  std::string end(prefix.substr(0, prefix.find_last_not_of('\xFF') + 1));
  if (end.empty()) {
    return std::string(key_space_end);
  }
  end.back() = static_cast<char>(static_cast<unsigned char>(end.back()) + 1);
  return end;
}

Transaction::Transaction(TransactionServices& services, std::shared_ptr<const Snapshot> snapshot,
                         const TransactionOptions& options)
    : parts_(std::make_unique<Parts>(services, std::move(snapshot), options)) {
  parts_->locks.get_implicit_locks().begin_attempt(options.attempt_kind);
}
Transaction::Transaction(Transaction&&) noexcept = default;
Transaction& Transaction::operator=(Transaction&&) noexcept = default;
Transaction::~Transaction() = default;

const Workspace& Transaction::get_workspace() const {
  return parts_->running.get_workspace();
}

WorkspaceReader& Transaction::get_reader() const {
  return parts_->running.get_reader();
}

WorkspaceReader& Transaction::prepare_read(KeyRange range, ReadMode mode) {
  if (mode.intent != ReadIntent::uncertified) {
    parts_->locks.get_implicit_locks().observe_read(range);
  }
  return get_reader();
}

void Transaction::add_write(const Mutation& mutation) {
  QUORATE_ASSERT(!parts_->is_finished, "transaction is written to after commit()");
  parts_->running.add_write(mutation);
}

bool Transaction::get_value(std::string_view key, std::string& value, ReadMode mode,
                            WallTime* expiry) {
  const RowVersion version = prepare_read({key, {}}, mode).read_visible_row(key, &value, mode);
  if (expiry != nullptr) {
    *expiry = version.expiry;
  }
  return version.is_present();
}

bool Transaction::contains(std::string_view key, ReadMode mode) {
  return prepare_read({key, {}}, mode).read_visible_row(key, nullptr, mode).is_present();
}

SequenceNumber Transaction::read_committed_version(std::string_view key) {
  certify_key(key);
  return read_row(*get_workspace().snapshot, key, nullptr).sequence_number;
}

Cursor Transaction::scan_range(KeyRange range, ScanDirection direction, ReadMode mode) {
  return prepare_read(range, mode).scan_range(range, direction, mode);
}

Cursor Transaction::scan_prefix(std::string_view prefix, ScanDirection direction, ReadMode mode) {
  return scan_range({prefix, get_prefix_end(prefix)}, direction, mode);
}

void Transaction::prefetch_rows(std::span<const std::string> keys) const {
  get_workspace().snapshot->prefetch_rows(keys);
}

std::uint64_t Transaction::estimate_range_size(KeyRange range) const {
  const WriteBuffer& writes = get_workspace().writes;
  const bool has_written_rows = writes.get_index().contains_key_in(range);
  return get_workspace().snapshot->estimate_size(range) +
         (has_written_rows ? writes.get_encoded_size() : 0);
}

void Transaction::find_empty_range(KeyRange range, std::string_view start_key) {
  get_reader().find_empty_range(range, start_key);
}

void Transaction::certify_key(std::string_view key) {
  parts_->running.certify_read({.key = key});
}

void Transaction::certify_range(KeyRange range) {
  parts_->running.certify_read({ReadKind::range, range.begin, range.end});
}

void Transaction::uncertify_key(std::string_view key) {
  get_reader().uncertify_key(key);
}

void Transaction::put_value(std::string_view key, std::string_view value, WallTime expiry) {
  add_write({MutationKind::put, key, value, expiry});
}

void Transaction::remove_key(std::string_view key) {
  add_write({.kind = MutationKind::remove, .key = key});
}

void Transaction::discard_range(KeyRange range) {
  range.end = std::min(range.end, key_space_end);
  if (range.begin < range.end) {
    add_write({MutationKind::discard_range, range.begin, range.end});
  }
}

void Transaction::change_ttl(std::string_view prefix, const TtlChange& change) {
  const Workspace& workspace = get_workspace();
  // Storage converts only the rows of earlier commits.
  if (const auto rows =
          workspace.writes.scan_range({prefix, get_prefix_end(prefix)}, ScanDirection::forward,
                                      workspace.writes.get_position())) {
    while (const StoredRow* row = rows->read_next()) {
      if (row->version.is_live_at(workspace.snapshot->get_expiry_time())) {
        put_value(row->key, row->value, change.convert_deadline(row->version.expiry));
      }
    }
  }
  put_value(make_ttl_change_key(prefix, get_snapshot_sequence_number(),
                                static_cast<std::uint32_t>(get_reader().get_ttl_change_count())),
            encode(change));
  get_reader().add_ttl_change(prefix, change);
}

WritePosition Transaction::begin_statement() {
  parts_->locks.begin_statement();
  return get_reader().begin_statement();
}

void Transaction::resume_statement(WritePosition statement_start) {
  get_reader().resume_statement(statement_start);
}

bool Transaction::is_written_by_current_statement(std::string_view key) const {
  const WriteBuffer& writes = get_workspace().writes;
  const BufferedWrite* write = writes.find_write(key, writes.get_position());
  return write != nullptr && write->position >= get_reader().get_statement_start().write_count;
}

WritePosition Transaction::create_savepoint() const {
  return get_workspace().writes.get_position();
}

void Transaction::roll_back_to(WritePosition savepoint) {
  parts_->running.roll_back_to(savepoint);
}

void Transaction::begin_command() {
  parts_->running.begin_command();
  parts_->locks.begin_command();
}

void Transaction::advance_past_own_commit(SequenceNumber entry) {
  if (!parts_->running.try_advance_snapshot(AdvancePoint::between_commands, entry)) {
    throw ConflictError({}, entry, get_snapshot_sequence_number());
  }
}

bool Transaction::has_used_range(KeyRange range) const {
  return get_reader().has_used_range(range);
}

TransactionLocks& Transaction::get_locks() {
  return parts_->locks;
}

CommandId Transaction::begin_traced_command() {
  CommandTrace& trace = parts_->running.get_trace();
  return trace.is_enabled() ? trace.begin_command() : no_command;
}

void Transaction::end_traced_command(bool is_replayable) {
  get_reader().record_cursor_ranges();
  parts_->running.get_trace().end_command(is_replayable, get_workspace().writes.get_position());
}

void Transaction::require_certification() {
  RunningTransaction& running = parts_->running;
  if (!is_replay() && running.get_services().channel->get_state() == NodeState::non_primary) {
    throw NotPrimaryError();
  }
  running.set_requires_certification(true);
  get_reader().mark_command_writing();
}

void Transaction::wait_for_barrier() {
  std::ignore = parts_->running.wait_for_barrier();
}

void Transaction::waive_certification() {
  parts_->running.set_requires_certification(false);
}

void Transaction::confirm_reads() {
  // A forwarded transaction's outcome is certified and ordered even when it is an error.
  if (is_replay()) {
    return;
  }
  const SequenceNumber barrier_sequence_number = parts_->running.wait_for_barrier();
  get_reader().record_cursor_ranges();
  TransactionServices& services = parts_->running.get_services();
  const Workspace& workspace = get_workspace();
  try {
    ++services.counters.revalidation_count;
    Revalidator revalidator(workspace, services.storage, *services.channel,
                            parts_->running.get_client());
    if (parts_->confirmation_scope == ConfirmationScope::last_command &&
        workspace.trace.is_enabled()) {
      std::ignore = revalidator.validate_reads(workspace.encode_last_command_dependencies());
    } else {
      revalidator.advance_snapshot();
    }
  } catch (ConflictError& conflict) {
    conflict.barrier_sequence_number = barrier_sequence_number;
    parts_->locks.get_implicit_locks().record_conflict(conflict);
    throw;
  }
}

CommitResult Transaction::commit(const CommitOptions& options) {
  QUORATE_ASSERT(!parts_->is_finished && !is_replay(), "commit() with is_finished={}, is_replay={}",
                 parts_->is_finished, is_replay());
  parts_->is_finished = true;
  if (!has_writes() && !requires_certification()) {
    parts_->locks.wait_for_grants();
    return {};
  }
  // The destructor reads these after the wait.
  add_fiber_working_set(&get_workspace().trace, sizeof(CommandTrace));
  add_fiber_working_set(&get_workspace().reads, sizeof(ReadSet));
  get_reader().record_cursor_ranges();
  return drive_commit(parts_->running, parts_->locks, options);
}

WriteSet Transaction::make_write_set() {
  get_reader().record_cursor_ranges();
  return get_workspace().make_write_set(get_snapshot_sequence_number());
}

std::optional<SequenceNumber> Transaction::get_catalog_version() const {
  return get_workspace().writes.has_catalog_writes()
             ? std::nullopt
             : get_workspace().snapshot->get_catalog_version();
}

SequenceNumber Transaction::get_snapshot_sequence_number() const {
  return get_workspace().snapshot->get_sequence_number();
}

ClusterVersion Transaction::get_cluster_version() const {
  return parts_->running.get_services().channel->get_cluster_version();
}

WallTime Transaction::get_snapshot_timestamp() const {
  return get_workspace().snapshot->get_timestamp();
}

bool Transaction::has_writes() const {
  return !get_workspace().writes.is_empty();
}

bool Transaction::requires_certification() const {
  return parts_->running.requires_certification();
}

std::size_t Transaction::get_written_byte_count() const {
  return get_workspace().writes.get_encoded_size();
}

bool Transaction::is_replay() const {
  return parts_->running.is_replay();
}

}  // namespace quorate

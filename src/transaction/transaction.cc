#include "transaction/transaction.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "common/assert.h"
#include "common/removal_spill_scope.h"
#include "runtime/fiber.h"
#include "transaction/catalog_merge.h"
#include "transaction/commit/snapshot_comparison.h"
#include "transaction/commit_driver.h"
#include "transaction/direct_workspace.h"
#include "transaction/errors.h"
#include "transaction/limits.h"
#include "transaction/outcome_keys.h"
#include "transaction/schema_keys.h"
#include "transaction/snapshot_reads.h"
#include "transaction/transaction_state.h"
#include "transaction/workspace/log_record.h"

namespace quorate {
namespace {

// The keys that a spilling transaction holds in memory. A larger tree would only miss the cache.
constexpr std::size_t max_spilling_tree_size = std::size_t{16} << 20U;
// Every point read tests each of them.
constexpr std::size_t max_empty_range_count = 8;

// A reference to a row that the snapshot has too does not depend on the command that updated it.
void trace_own_write(Transaction::State& state, const BufferedWrite& write, ReadIntent intent) {
  if (!state.trace.is_recording()) {
    return;
  }
  const Mutation& mutation = write.mutation;
  const bool is_reference = intent == ReadIntent::existence && mutation.kind == MutationKind::put &&
                            read_row(*state.snapshot, mutation.key, nullptr).is_present();
  state.trace.record_access(CommandTrace::AccessKind::uncertified_read,
                            {is_reference ? ReadKind::existence : ReadKind::key, mutation.key});
}

RowVersion read_visible_row(Transaction::State& state, std::string_view key, std::string* value,
                            ReadMode mode) {
  if (const auto* write = state.writes.find(key, state.get_visible_position(mode.visibility))) {
    trace_own_write(state, *write, mode.intent);
    const StoredRow row = make_uncommitted_row(*write);
    if (value != nullptr) {
      value->assign(state.writes.read_value(*write));
    }
    return row.version.is_live_at(state.get_write_expiry_time(mode.visibility)) ? row.version
                                                                                : RowVersion{};
  }
  state.locks.get_implicit_locks().observe_read({key, {}}, mode.intent);
  const Snapshot& snapshot = *state.get_visible_snapshot(mode.visibility);
  const bool is_absent = &snapshot == state.snapshot.get() &&
                         std::ranges::any_of(state.empty_ranges, [&](const auto& range) {
                           return KeyRange{range.begin, range.end}.contains(key);
                         });
  const RowVersion version =
      is_absent ? RowVersion{} : read_row(snapshot, key, value, state.client);
  if (!state.is_replay) {
    state.services.hot_keys.record_read(key, version, snapshot);
  }
  ReadSet* read_set = state.select_read_set(mode.intent);
  if (read_set != nullptr) {
    const bool is_reference = mode.intent == ReadIntent::existence && version.is_present();
    read_set->add({.kind = is_reference ? ReadKind::existence : ReadKind::key, .key = key});
    if (!is_reference) {
      read_set->add_version(version.sequence_number);
    }
  }
  return state.deadlines.observe_deadline(key, version, read_set);
}

// Blocks, so it runs outside a fiber.
void spill_writes(Transaction::State& state, std::size_t max_tree_size) {
  std::optional<RemovalSpillScope> scope;
  if (!state.adds_rows) {
    // The commit writes the mutations twice: to the log, and to fragments or table files.
    scope.emplace(2 * state.writes.get_encoded_size() +
                  state.services.storage.get_statistics().unflushed_byte_count);
  }
  state.writes.spill_to_files(state.services.write_memory.spill_directory, max_tree_size);
}

void require_primary(const Transaction::State& state) {
  if (!state.is_replay && state.services.channel->get_state() == NodeState::non_primary) {
    throw NotPrimaryError();
  }
}

// May wait for memory, or spill the writes.
void charge_writes(Transaction::State& state) {
  state.has_uncharged_writes = true;
  // commit() holds an encoded copy too.
  WriteBuffer& writes = state.writes;
  state.write_memory.grow_to(writes.get_memory_size() +
                                 std::min(writes.get_encoded_size(), staging_threshold) +
                                 state.locks.get_memory_size(),
                             state.client);
  const WriteMemoryPool& pool = state.services.write_memory;
  const std::size_t max_tree_size = std::min(pool.capacity / 4, max_spilling_tree_size);
  if (state.write_memory.is_exempt() && !pool.spill_directory.empty() &&
      writes.is_spill_due(max_tree_size)) [[unlikely]] {
    run_on_reader_thread([&] { spill_writes(state, max_tree_size); });
  }
  state.has_uncharged_writes = false;
}

void buffer_write(Transaction::State& state, Mutation mutation) {
  QUORATE_ASSERT(!state.is_finished, "transaction is written to after commit()");
  require_primary(state);
  // Only rows are locked. A schema change that merges decides for itself.
  if (state.is_read_committed() && !is_row_key(mutation.key) &&
      !mutation.key.starts_with(index_zone_key_prefix) &&
      !mutation.key.starts_with(outcome_key_prefix) && mutation.kind != MutationKind::log_record &&
      !state.merges_schema_changes()) [[unlikely]] {
    state.keep_snapshot();
  }
  if (mutation.kind == MutationKind::put && !is_key_less(mutation.key, first_row_key)) {
    state.services.admission->require_disk_space(
        state.writes.get_encoded_size() + mutation.key.size() + mutation.value.size(),
        /*adds_rows=*/true);
    state.adds_rows = true;
  }
  // A rollback to a savepoint frees no memory, so the buffer must not grow while it is over a
  // limit.
  std::string key_copy;
  std::string value_copy;
  if (state.has_uncharged_writes) [[unlikely]] {
    mutation.key = key_copy.assign(mutation.key);
    mutation.value = value_copy.assign(mutation.value);
    charge_writes(state);
  }
  state.writes.add(mutation);
  if (mutation.kind != MutationKind::log_record) {
    state.trace.record_access(CommandTrace::AccessKind::write, {.key = mutation.key});
  }
  if (mutation.kind <= MutationKind::remove) {
    state.reads.drop_last_read(mutation.key);
  }
  // Last, because the caller's bytes need not survive a wait.
  charge_writes(state);
}

}  // namespace

std::string get_prefix_end(std::string_view prefix) {
  std::string end(prefix.substr(0, prefix.find_last_not_of('\xFF') + 1));
  if (end.empty()) {
    return std::string(key_space_end);
  }
  end.back() = static_cast<char>(static_cast<unsigned char>(end.back()) + 1);
  return end;
}

Transaction::State::State(TransactionServices& node_services,
                          std::shared_ptr<const Snapshot> initial_snapshot,
                          const TransactionOptions& options)
    : RunningTransaction(node_services, std::move(initial_snapshot), options),
      locks(*this, options.session_locks),
      confirmation_scope(options.confirmation_scope),
      local_replayer(options.local_replayer) {
  if (is_read_committed()) {
    set_isolation_level(isolation_level);
  }
  if (options.is_replayable) {
    trace.enable_recording(&services.write_memory);
  }
}

Transaction::State::~State() {
  QUORATE_ASSERT(!is_in_statement(), "a transaction is destroyed within a statement");
  detach_views();
  for (Cursor::State* cursor : cursors) {
    cursor->transaction = nullptr;
    cursor->forget_observed_rows();
    cursor->rows.reset();
    cursor->dependent_reader.reset();
    cursor->snapshot.reset();
  }
}

void Transaction::State::add_write(Mutation mutation) {
  if (mutation.kind == MutationKind::remove &&
      (reads.has_write_expiry() || query_reads.has_write_expiry() || read_committed) &&
      writes.find(mutation.key, writes.get_position()) != nullptr) [[unlikely]] {
    record_undone_write();
  }
  buffer_write(*this, mutation);
}

void Transaction::State::charge_write_memory() {
  charge_writes(*this);
}

void Transaction::State::record_cursor_ranges() {
  for (const Cursor::State* cursor : cursors) {
    cursor->record_passed_range();
  }
}

Transaction::Transaction(TransactionServices& services, std::shared_ptr<const Snapshot> snapshot,
                         const TransactionOptions& options, std::uint64_t release_position)
    : state_{std::make_unique<State>(services, std::move(snapshot), options)} {
  state_->release_position = release_position;
  state_->locks.get_implicit_locks().begin_attempt(options.attempt_kind);
}
Transaction::Transaction(DirectWorkspace& workspace) : state_{.direct = &workspace} {}
Transaction::Transaction(Transaction&&) noexcept = default;
Transaction& Transaction::operator=(Transaction&&) noexcept = default;
Transaction::~Transaction() = default;

void Transaction::StatePointer::throw_exceeded() const {
  direct->throw_exceeded();
}

bool Transaction::get(std::string_view key, std::string& value, ReadMode mode, WallTime* expiry) {
  const RowVersion version = is_direct() ? state_.direct->read_visible_row(key, &value, mode)
                                         : read_visible_row(*state_, key, &value, mode);
  if (expiry != nullptr) {
    *expiry = version.expiry;
  }
  return version.is_present();
}

bool Transaction::contains(std::string_view key, ReadMode mode) {
  if (is_direct()) {
    return state_.direct->read_visible_row(key, nullptr, mode).is_present();
  }
  return read_visible_row(*state_, key, nullptr, mode).is_present();
}

SequenceNumber Transaction::read_commit_sequence_number(std::string_view key) {
  certify_key(key);
  return read_row(*state_->snapshot, key, nullptr).sequence_number;
}

Cursor Transaction::scan_prefix(std::string_view prefix, ScanDirection direction, ReadMode mode) {
  return scan({prefix, get_prefix_end(prefix)}, direction, mode);
}

std::uint64_t Transaction::estimate_range_size(KeyRange range) const {
  if (is_direct()) {
    return state_.direct->get_snapshot()->estimate_size(range);
  }
  const WriteBuffer& writes = state_->writes;
  const bool has_written_rows = writes.get_index().contains_key_in(range);
  return state_->snapshot->estimate_size(range) +
         (has_written_rows ? writes.get_encoded_size() : 0);
}

void Transaction::find_empty_range(KeyRange range, std::string_view start_key) {
  const auto find_first_key = [&] {
    const auto rows = state_->snapshot->scan(range, ScanDirection::forward);
    const StoredRow* row = read_next_row(*rows);
    return std::string(row != nullptr ? row->key : range.end);
  };
  std::string end_key = find_first_key();
  if (end_key != range.end) {
    if (start_key.empty()) {
      return;
    }
    range.begin = start_key;
    end_key = find_first_key();
  }
  if (state_->empty_ranges.size() == max_empty_range_count) {
    state_->empty_ranges.erase(state_->empty_ranges.begin());
  }
  state_->empty_ranges.push_back({std::string(range.begin), std::move(end_key)});
}

void Transaction::certify_key(std::string_view key) {
  if (is_direct()) {
    return state_.direct->record_read({.key = key});
  }
  state_->reads.add({.key = key});
  if (state_->statement_catalog_snapshot) [[unlikely]] {
    state_->validate_catalog_lookup({.key = key});
  }
}

void Transaction::certify_range(KeyRange range) {
  state_->reads.add({ReadKind::range, range.begin, range.end});
  if (state_->statement_catalog_snapshot && is_read_committed()) [[unlikely]] {
    state_->validate_catalog_lookup({ReadKind::range, range.begin, range.end});
  }
}

void Transaction::uncertify_key(std::string_view key) {
  state_->reads.remove_key(key);
}

void Transaction::ignore_own_commit(SequenceNumber entry) {
  state_->own_entries.push_back(entry);
}

void Transaction::ignore_own_removal(std::string_view key) {
  state_->own_removed_keys.emplace_back(key);
}

bool Transaction::has_own_commits() const {
  return !is_direct() && !state_->own_entries.empty();
}

void Transaction::put(std::string_view key, std::string_view value, WallTime expiry) {
  if (is_direct()) {
    return state_.direct->add_write({MutationKind::put, key, value, expiry});
  }
  state_->add_write({MutationKind::put, key, value, expiry});
}

void Transaction::remove(std::string_view key) {
  if (is_direct()) {
    return state_.direct->add_write({.kind = MutationKind::remove, .key = key});
  }
  state_->has_removals = true;
  state_->add_write({.kind = MutationKind::remove, .key = key});
}

void Transaction::discard_range(KeyRange range) {
  range.end = std::min(range.end, key_space_end);
  if (range.begin < range.end) {
    state_->record_undone_write();
    state_->add_write({MutationKind::discard_range, range.begin, range.end});
  }
}

void Transaction::append_log_record(LogRecordKind kind, std::string_view payload) {
  if (is_direct()) {
    return state_.direct->append_log_record(kind, payload);
  }
  CommandTrace& trace = state_->trace;
  trace.record_log_record(get_write_position());
  const LogRecordKey key{
      kind, state_->is_replay ? 2 * state_->replayed_command_count
                              : 2 * trace.get_last_command() + (trace.is_in_command() ? 0 : 1)};
  state_->add_write({MutationKind::log_record, encode(key), payload});
}

void Transaction::begin_replayed_command() {
  ++state_->replayed_command_count;
}

std::shared_ptr<const Snapshot> Transaction::share_snapshot() const {
  return state_->get_visible_snapshot(Visibility::statement_start);
}

WritePosition Transaction::get_write_position() const {
  return is_direct() ? state_.direct->get_write_position() : state_->writes.get_position();
}

bool Transaction::is_written_by_current_statement(std::string_view key,
                                                  std::optional<WritePosition> end) const {
  if (is_direct()) {
    return state_.direct->is_written_by_statement(key,
                                                  end.value_or(get_write_position()).write_count);
  }
  const auto* write = state_->writes.find(key, end.value_or(state_->writes.get_position()));
  return write != nullptr &&
         write->position >= state_->get_visible_position(Visibility::statement_start).write_count;
}

bool Transaction::has_written_key(std::string_view key) const {
  if (is_direct()) {
    return state_.direct->find_write(key) != nullptr;
  }
  return state_->writes.find(key, state_->writes.get_position()) != nullptr;
}

std::optional<WritePosition> Transaction::find_write_position(std::string_view key,
                                                              WritePosition end) const {
  const BufferedWrite* write = state_->writes.find(key, end);
  return write != nullptr ? std::optional(WritePosition{write->position}) : std::nullopt;
}

bool Transaction::has_removed_key(std::string_view key) const {
  if (is_direct()) {
    const Mutation* write = state_.direct->find_write(key);
    return write != nullptr && write->kind == MutationKind::remove;
  }
  const BufferedWrite* write =
      state_->has_removals ? state_->writes.find(key, state_->writes.get_position()) : nullptr;
  return write != nullptr && write->mutation.kind == MutationKind::remove;
}

void Transaction::set_isolation_level(IsolationLevel level) {
  state_->set_isolation_level(level);
}

bool Transaction::has_used_range(KeyRange range) const {
  const KeyIntervalSet keys({{std::string(range.begin), std::string(range.end)}});
  return !state_->cursors.empty() || state_->writes.get_index().contains_key_in(range) ||
         state_->reads.intersects(keys) || state_->query_reads.intersects(keys);
}

RowDeadlines& Transaction::get_deadlines() {
  return state_->deadlines;
}

WallTime Transaction::estimate_lifetime_start() const {
  if (is_direct()) {
    return std::max(get_expiry_clock(),
                    state_.direct->get_services().channel->estimate_lifetime_start());
  }
  return state_->deadlines.estimate_lifetime_start();
}

void Transaction::certify_deadline(WallTime deadline) {
  is_direct() ? state_.direct->record_expiry(deadline)
              : state_->deadlines.certify_deadline(deadline);
}

TransactionLocks& Transaction::get_locks() {
  return state_->locks;
}

TransactionClient* Transaction::get_client() const {
  return is_direct() ? &state_.direct->get_client() : state_->client;
}

CommandId Transaction::begin_traced_command() {
  return state_->trace.is_recording() ? state_->trace.begin_command() : no_command;
}

CommandTrace& Transaction::get_trace() {
  return state_->trace;
}

const Workspace& Transaction::get_workspace() const {
  return *state_;
}

CommandId Transaction::find_last_outdated_reader(const CommandList& replayed_commands) const {
  return state_->trace.find_last_outdated_reader(replayed_commands);
}

void Transaction::record_untraced_read() {
  state_->trace.record_untraced_read();
}

CommandId Transaction::find_last_untraced_reader(const CommandList& replayed_commands) const {
  return state_->trace.find_last_untraced_reader(replayed_commands);
}

void Transaction::end_traced_command(bool is_replayable) {
  state_->record_cursor_ranges();
  state_->trace.end_command(is_replayable);
}

void Transaction::require_certification() {
  if (is_direct()) {
    return state_.direct->require_certification();
  }
  require_primary(*state_);
  if (!state_->locks_writes) [[unlikely]] {
    state_->leave_read_committed();
  } else if (state_->read_committed) [[unlikely]] {
    state_->read_committed->is_run_validated = false;
  }
  state_->requires_certification = true;
  state_->record_effect(Effect::write);
  state_->begin_write();
  // A query has called a function that writes. Its reads are not kept apart from earlier ones.
  if (std::exchange(state_->has_statement_queried, false) && !is_read_committed()) [[unlikely]] {
    state_->reads.add_all(state_->query_reads);
    state_->redirect_cursors(state_->query_reads, &state_->reads);
  }
}

void Transaction::check_primary() const {
  is_direct() ? state_.direct->check_primary() : require_primary(*state_);
}

void Transaction::wait_for_barrier() {
  std::ignore = state_->wait_for_barrier();
}

void Transaction::waive_certification() {
  state_->requires_certification &= has_reads_after_grant();
}

CommitResult Transaction::commit(const CommitOptions& options) {
  State& state = *state_;
  QUORATE_ASSERT(!state.is_finished && !state.is_replay,
                 "commit() with is_finished={}, is_replay={}", state.is_finished, state.is_replay);
  state.is_finished = true;
  if (!state.writes.is_empty()) {
    state.locks.lock_unchanged_rows(/*is_for_commit=*/true);
  }
  state.locks.acquire_deferred_exclusions();
  state.locks.throw_if_lock_lost();
  if (state.writes.is_empty() && !state.requires_certification) {
    if (!state.locks.has_explicit_locks()) {
      return {};
    }
    // Only the sequencer knows whether the locks are still held. The reads need no certification.
    state.reads.clear();
    return drive_commit(state, state.locks, {});
  }
  // The sequencer may have forgotten the commits since the last statement.
  if (state.is_read_committed()) {
    state.refresh_snapshot();
  }
  state.reads.fix_write_expiry();
  // The destructor reads these after the wait.
  add_fiber_working_set(&state.trace, sizeof(state.trace));
  add_fiber_working_set(&state.reads, sizeof(state.reads));
  state.record_cursor_ranges();
  // A migration's queries decide which rows it converts before it drops their old form.
  // A serializable transaction has such reads from its cursors.
  const bool is_migration = state.certifies_queries || state.has_permanent_catalog_writes();
  if (is_migration ||
      (state.isolation_level == IsolationLevel::serializable && !state.writes.is_empty())) {
    state.reads.add_all(state.query_reads);
  } else if (state.read_committed && state.read_committed->kept_snapshot_reads &&
             !state.writes.is_empty()) {
    // The snapshot may lack commits that READ COMMITTED would have shown to these queries.
    state.reads.add_all(state.read_committed->kept_snapshot_reads->reads);
    state.reads.add_expiry(state.query_reads.get_earliest_expiry());
  }
  if (state.read_committed && is_migration) {
    state.read_committed->earlier_reads.validate_reads(*state.snapshot, [&](std::string_view key) {
      return state.writes.contains_key(key) || state.locks.holds_lock(key, LockMode::row_share);
    });
    state.read_committed->earlier_reads.copy_reads(state.reads);
  }
  return state.catalog_merger != nullptr ? CatalogMerge(*this).commit_with_merges(options)
                                         : drive_commit(state, state.locks, options);
}

WriteSet Transaction::make_write_set() {
  state_->record_cursor_ranges();
  return state_->make_write_set(get_snapshot_sequence_number());
}

std::optional<SequenceNumber> Transaction::get_catalog_version() const {
  if (is_direct()) {
    return state_.direct->get_snapshot()->get_catalog_version();
  }
  return state_->writes.has_catalog_writes() ? std::nullopt
                                             : state_->snapshot->get_catalog_version();
}

SequenceNumber Transaction::get_snapshot_sequence_number() const {
  return (is_direct() ? state_.direct->get_snapshot() : state_->snapshot)->get_sequence_number();
}

ClusterVersion Transaction::get_cluster_version() const {
  return (is_direct() ? state_.direct->get_services() : state_->services)
      .channel->get_cluster_version();
}

WallTime Transaction::estimate_earliest_time() const {
  return state_->services.channel->estimate_earliest_time();
}

WallTime Transaction::get_expiry_clock() const {
  return (is_direct() ? state_.direct->get_snapshot() : state_->snapshot)->get_expiry_clock();
}

bool Transaction::has_writes() const {
  return !state_->writes.is_empty();
}

bool Transaction::requires_certification() const {
  return state_->requires_certification;
}

std::size_t Transaction::get_written_byte_count() const {
  return state_->writes.get_encoded_size();
}

bool Transaction::is_replay() const {
  return !is_direct() && state_->is_replay;
}

}  // namespace quorate

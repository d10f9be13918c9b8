#include "transaction/transaction.h"

#include <algorithm>

#include "common/assert.h"
#include "common/prefetch.h"
#include "runtime/fiber.h"
#include "storage/overlay_iterator.h"
#include "transaction/interruptible_wait.h"
#include "transaction/limits.h"
#include "transaction/merge_request.h"
#include "transaction/rerun_worker.h"
#include "transaction/reservations.h"
#include "transaction/revalidator.h"
#include "transaction/snapshot_reads.h"
#include "transaction/staged_commit.h"
#include "transaction/transaction_state.h"

namespace quorate {
namespace {

// A staged commit that the sequencer rejects this often for writes between its keys reserves them.
constexpr int max_false_conflict_count = 3;
// A few round trips usually suffice. This much is lost if the origin dies.
constexpr Duration staged_reservation_timeout = std::chrono::milliseconds(500);
// Larger transactions are not worth running on the sequencer before they have lost.
constexpr std::size_t max_hot_transaction_key_count = 32;
// The keys that a spilling transaction holds in memory. A larger tree would only miss the cache.
constexpr std::size_t max_spilling_tree_size = std::size_t{16} << 20U;
// Every point read tests each of them.
constexpr std::size_t max_empty_range_count = 8;

RowVersion read_visible_row(Transaction::State& state, std::string_view key, std::string* value,
                            ReadMode mode) {
  state.count_operation();
  if (const auto* write = state.writes.find(key, state.get_visible_position(mode.visibility))) {
    if (mode.intent != ReadIntent::existence && state.writes.is_merged(key)) {
      state.reads.add({.key = key});
    }
    const StoredRow row = make_uncommitted_row(*write);
    if (value != nullptr) {
      value->assign(row.value);
    }
    return row.version.is_live_at(state.snapshot->get_expiry_time()) ? row.version : RowVersion{};
  }
  const bool is_absent = std::ranges::any_of(state.empty_ranges, [&](const auto& range) {
    return KeyRange{range.first, range.second}.contains(key);
  });
  const RowVersion version = is_absent ? RowVersion{} : read_row(*state.snapshot, key, value);
  ReadSet* read_set = state.select_read_set(mode.intent);
  if (read_set != nullptr) {
    const bool is_reference = mode.intent == ReadIntent::existence && version.is_present();
    read_set->add({.kind = is_reference ? ReadKind::existence : ReadKind::key, .key = key});
  }
  return state.observe_deadline(key, version, read_set);
}

void add_write(Transaction::State& state, const Mutation& mutation,
               std::string_view increment = {}) {
  QUORATE_ASSERT(!state.is_finished, "transaction is written to after commit()");
  state.count_operation();
  if (mutation.kind == MutationKind::put && !is_key_less(mutation.key, first_row_key)) {
    state.manager.admission->require_disk_space(
        state.writes.get_encoded_size() + mutation.key.size() + mutation.value.size(),
        /*adds_rows=*/true);
    state.adds_rows = true;
  }
  state.writes.add(mutation, increment);
  if (increment.empty() && mutation.kind != MutationKind::discard_range) {
    state.reads.drop_last_read(mutation.key);
  }
  // Last, because the caller's bytes need not survive a wait. commit() holds an encoded copy too.
  WriteBuffer& writes = state.writes;
  state.write_memory.grow_to(
      writes.get_memory_size() + std::min(writes.get_encoded_size(), staging_threshold),
      state.client);
  const WriteMemoryPool& pool = state.manager.write_memory;
  const std::size_t max_tree_size = std::min(pool.capacity / 4, max_spilling_tree_size);
  if (state.write_memory.is_exempt() && !pool.spill_directory.empty() &&
      writes.is_spill_due(max_tree_size)) [[unlikely]] {
    run_on_reader_thread([&] { writes.spill_to_files(pool.spill_directory, max_tree_size); });
  }
}

Outcome submit_write_set(Transaction::State& state, WriteSet write_set) {
  CommitChannel& channel = *state.manager.channel;
  if (state.writes.get_merged_keys().empty()) {
    return wait_for_commit_outcome(state.client, [&](OutcomeCallback callback) {
      channel.submit_write_set(std::move(write_set), std::move(callback));
    });
  }
  Outcome outcome =
      forward_request(channel, RequestKind::merge,
                      encode(make_merge_request(std::move(write_set), state.writes)), state.client);
  if (outcome.kind == OutcomeKind::committed && !outcome.result.empty()) {
    outcome.verdict = decode<Verdict>(std::string_view(outcome.result));
    outcome.kind = to_outcome_kind(outcome.verdict.kind);
  }
  return outcome;
}

// `last_entry` receives the sequence number of the entry that decided each submission.
SequenceNumber commit_directly(Transaction::State& state, SequenceNumber& last_entry) {
  Revalidator revalidator(state);
  for (WriteSet write_set = state.make_write_set();;) {
    Outcome outcome = submit_write_set(state, std::move(write_set));
    throw_if_unavailable(outcome.kind);
    last_entry = outcome.sequence_number;
    if (outcome.kind == OutcomeKind::committed) {
      return outcome.sequence_number;
    }
    if (outcome.kind == OutcomeKind::conflict) {
      throw ConflictError(std::move(outcome.verdict.conflicting_key),
                          outcome.verdict.winning_sequence_number,
                          state.snapshot->get_sequence_number());
    }
    state.throw_if_interrupted();
    if (outcome.kind != OutcomeKind::declined) {
      std::string mutations = state.writes.encode_mutations();
      write_set = {state.reads.encode(revalidator.advance_snapshot()), std::move(mutations)};
    } else if (!state.writes.get_merged_keys().empty()) {
      state.writes.stop_merging();
      // What it has validated so far excludes the merged keys.
      revalidator.restart();
      write_set = state.make_write_set();
    } else {
      throw std::logic_error("the sequencer declined the write-set as malformed");
    }
  }
}

// The sequencer certifies ranges that are wider than the keys, so only the origin confirms a
// conflict.
SequenceNumber commit_in_stages(Transaction::State& state, CommitReservation& reservation) {
  const StagedCommit staged(state);
  Revalidator revalidator(state);
  int false_conflict_count = 0;
  for (SequenceNumber snapshot = state.snapshot->get_sequence_number();;) {
    state.throw_if_interrupted();
    const Outcome outcome = submit_write_set(state, staged.make_write_set(snapshot));
    throw_if_unavailable(outcome.kind);
    if (outcome.kind == OutcomeKind::committed) {
      return outcome.sequence_number;
    }
    snapshot = revalidator.advance_snapshot();
    if (outcome.kind == OutcomeKind::conflict &&
        ++false_conflict_count >= max_false_conflict_count && !reservation.is_held()) {
      Reservation request{.timeout = staged_reservation_timeout};
      run_on_reader_thread([&] { request.keys = staged.get_certified_keys(); });
      reservation.reserve_keys(std::move(request));
      snapshot = revalidator.advance_snapshot();
    }
  }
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

void throw_if_unavailable(OutcomeKind kind) {
  switch (kind) {
    case OutcomeKind::not_primary:
      throw NotPrimaryError();
    case OutcomeKind::not_synced:
      throw NotSyncedError();
    case OutcomeKind::unknown:
      throw CommitOutcomeUnknownError();
    default:
      return;
  }
}

Transaction::State::~State() {
  for (Cursor::State* cursor : cursors) {
    cursor->transaction = nullptr;
    cursor->rows.reset();
  }
}

void Transaction::State::throw_operation_limit() {
  must_be_declined = true;
  remaining_operation_count = 1;
  throw TransactionLimitError(fmt::format("forwarded transaction exceeds {} row operations",
                                          max_forwarded_operation_count));
}

void Transaction::State::record_cursor_ranges() {
  for (const Cursor::State* cursor : cursors) {
    cursor->record_passed_range();
  }
}

WriteSet Transaction::State::make_write_set() {
  record_cursor_ranges();
  return {reads.encode(snapshot->get_sequence_number()), writes.encode_mutations()};
}

Transaction::Transaction(std::unique_ptr<State> state) : state_(std::move(state)) {}
Transaction::Transaction(Transaction&&) noexcept = default;
Transaction& Transaction::operator=(Transaction&&) noexcept = default;
Transaction::~Transaction() = default;

bool Transaction::get(std::string_view key, std::string& value, ReadMode mode, WallTime* expiry) {
  const RowVersion version = read_visible_row(*state_, key, &value, mode);
  if (expiry != nullptr) {
    *expiry = version.expiry;
  }
  return version.is_present();
}

bool Transaction::contains(std::string_view key, ReadMode mode) {
  return read_visible_row(*state_, key, nullptr, mode).is_present();
}

SequenceNumber Transaction::read_committed_version(std::string_view key) {
  certify_key(key);
  return read_row(*state_->snapshot, key, nullptr).sequence_number;
}

Cursor Transaction::scan(KeyRange range, ScanDirection direction, ReadMode mode) {
  auto cursor = std::make_unique<Cursor::State>();
  cursor->direction = direction;
  cursor->read_set = state_->select_read_set(mode.intent);
  if (cursor->read_set != nullptr) {
    cursor->begin = range.begin;
    cursor->end = range.end;
  }
  cursor->rows = state_->snapshot->scan(range, direction);
  if (auto written_rows =
          state_->writes.scan(range, direction, state_->get_visible_position(mode.visibility))) {
    cursor->rows = make_overlay_iterator(std::move(written_rows), std::move(cursor->rows),
                                         direction, state_->snapshot->get_expiry_time());
  }
  state_->cursors.push_back(cursor.get());
  cursor->transaction = state_.get();
  return Cursor(std::move(cursor));
}

Cursor Transaction::scan_prefix(std::string_view prefix, ScanDirection direction, ReadMode mode) {
  return scan({prefix, get_prefix_end(prefix)}, direction, mode);
}

std::uint64_t Transaction::estimate_range_size(KeyRange range) const {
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
  state_->empty_ranges.emplace_back(range.begin, std::move(end_key));
}

void Transaction::certify_key(std::string_view key) {
  state_->reads.add({.key = key});
}

void Transaction::certify_range(KeyRange range) {
  state_->reads.add({ReadKind::range, range.begin, range.end});
}

void Transaction::uncertify_key(std::string_view key) {
  state_->reads.remove_key(key);
}

void Transaction::put(std::string_view key, std::string_view value, WallTime expiry) {
  add_write(*state_, {MutationKind::put, key, value, expiry});
}

void Transaction::put_increment(std::string_view key, std::string_view value,
                                std::string_view increment) {
  // Only a serializable transaction records every read that could have observed the row.
  const bool is_mergeable =
      state_->isolation_level == IsolationLevel::serializable && !state_->is_forwarded;
  add_write(*state_, {MutationKind::put, key, value},
            is_mergeable ? increment : std::string_view());
}

void Transaction::remove(std::string_view key) {
  add_write(*state_, {.kind = MutationKind::remove, .key = key});
}

void Transaction::discard_range(KeyRange range) {
  range.end = std::min(range.end, key_space_end);
  if (range.begin < range.end) {
    add_write(*state_, {MutationKind::discard_range, range.begin, range.end});
  }
}

WritePosition Transaction::begin_statement() {
  return state_->statement_start = state_->writes.get_position();
}

void Transaction::resume_statement(WritePosition statement_start) {
  state_->statement_start = statement_start;
}

bool Transaction::is_written_by_current_statement(std::string_view key) const {
  const auto* write = state_->writes.find(key, state_->writes.get_position());
  return write != nullptr && write->position >= state_->statement_start.write_count;
}

WritePosition Transaction::create_savepoint() const {
  return state_->writes.get_position();
}

void Transaction::roll_back_to(WritePosition savepoint) {
  state_->writes.roll_back_to(savepoint);
  std::erase_if(state_->ttl_changes, [&](const State::UncommittedTtlChange& change) {
    return change.position.write_count > savepoint.write_count;
  });
}

void Transaction::begin_command() {
  state_->is_command_writing = state_->has_command_queried = false;
}

void Transaction::require_certification() {
  if (!state_->is_forwarded && state_->manager.channel->get_state() == NodeState::non_primary) {
    throw NotPrimaryError();
  }
  state_->requires_certification = state_->is_command_writing = true;
  // A query has called a function that writes. Its reads are not kept apart from earlier ones.
  if (std::exchange(state_->has_command_queried, false)) [[unlikely]] {
    state_->reads.add_all(state_->query_reads);
    for (Cursor::State* cursor : state_->cursors) {
      cursor->read_set = cursor->read_set != nullptr ? &state_->reads : nullptr;
    }
  }
}

void Transaction::certify_later_queries() {
  state_->certifies_queries = true;
}

void Transaction::waive_certification() {
  state_->requires_certification = false;
}

void Transaction::confirm_reads() {
  // A forwarded transaction's outcome is certified and ordered even when it is an error.
  if (state_->is_forwarded) {
    return;
  }
  const Outcome outcome =
      wait_for_auxiliary_outcome(state_->client, [this](OutcomeCallback callback) {
        state_->manager.channel->submit_barrier(std::move(callback));
      });
  throw_if_unavailable(outcome.kind);
  state_->record_cursor_ranges();
  try {
    Revalidator(*state_).advance_snapshot();
  } catch (ConflictError& conflict) {
    conflict.barrier_sequence_number = outcome.sequence_number;
    throw;
  }
}

SequenceNumber Transaction::commit() {
  State& state = *state_;
  QUORATE_ASSERT(!state.is_finished && !state.is_forwarded,
                 "commit() with is_finished={}, is_forwarded={}", state.is_finished,
                 state.is_forwarded);
  state.is_finished = true;
  // Only the members around the write buffer are used again after the wait.
  add_fiber_working_set(&state, cache_line_size);
  add_fiber_working_set(reinterpret_cast<const char*>(&state + 1) - 7 * cache_line_size,
                        7 * cache_line_size);
  if (state.writes.is_empty() && !state.requires_certification) {
    return {};
  }
  const std::size_t byte_count = state.writes.get_encoded_size();
  const bool is_staged =
      byte_count > (state.allows_revalidation ? staging_threshold : max_direct_mutations_size);
  const AdmissionPermit permit =
      is_staged ? nullptr : state.manager.admission->acquire_permit(byte_count, state.client);
  const MonotonicTime submission_time = SystemClock().get_monotonic_time();
  CommitReservation reservation(state, submission_time);
  reservation.wait_for_reserved_keys();
  SequenceNumber last_entry;
  try {
    const SequenceNumber sequence_number =
        is_staged ? commit_in_stages(state, reservation) : commit_directly(state, last_entry);
    state.manager.count_commit(submission_time);
    return sequence_number;
  } catch (ConflictError& conflict) {
    conflict.barrier_sequence_number = last_entry;
    ++state.manager.conflict_count;
    state.manager.contention.record_conflict(conflict.key,
                                             state.manager.storage.get_snapshot()->get_timestamp());
    reservation.record_loss(conflict.key);
    throw;
  }
}

std::optional<SequenceNumber> Transaction::get_catalog_version() const {
  return state_->writes.has_catalog_writes() ? std::nullopt
                                             : state_->snapshot->get_catalog_version();
}

SequenceNumber Transaction::get_snapshot_sequence_number() const {
  return state_->snapshot->get_sequence_number();
}

ClusterVersion Transaction::get_cluster_version() const {
  return state_->manager.channel->get_cluster_version();
}

WallTime Transaction::get_snapshot_timestamp() const {
  return state_->snapshot->get_timestamp();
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

bool Transaction::has_written_hot_key() const {
  const WriteIndex& index = state_->writes.get_index();
  if (index.estimate_key_count() > max_hot_transaction_key_count) {
    return false;
  }
  for (WriteIndex::Reader reader = index.read_entries(); const auto entry = reader.read_next();) {
    if (state_->manager.contention.renew_if_hot(entry->key, get_snapshot_timestamp())) {
      return true;
    }
  }
  return false;
}

bool Transaction::is_forwarded() const {
  return state_->is_forwarded;
}

}  // namespace quorate

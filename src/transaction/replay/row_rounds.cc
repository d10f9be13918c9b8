#include "transaction/replay/row_rounds.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "common/assert.h"
#include "runtime/fiber.h"
#include "transaction/commit/log_validator.h"
#include "transaction/errors.h"
#include "transaction/interruptible_wait.h"
#include "transaction/limits.h"
#include "transaction/snapshot_reads.h"
#include "transaction/transaction.h"
#include "transaction/workspace/log_record.h"

namespace quorate {
namespace {

using Access = CommandTrace::Access;
using AccessKind = CommandTrace::AccessKind;
using Use = RowIndex::Use;

// One execution takes at least this many rows, if there are that many, and holds their writes.
constexpr std::size_t min_chunk_row_count = 2048;
// Each execution of a chunk may meet further related rows.
constexpr int max_execution_count = 8;
constexpr std::size_t max_new_range_count = 16'384;

// A write that a routine has rolled back counts as a put.
MutationKind get_written_kind(const WriteBuffer& writes, std::string_view key) {
  const BufferedWrite* write = writes.find(key, writes.get_position());
  return write != nullptr ? write->mutation.kind : MutationKind::put;
}

void visit_accesses(const CommandTrace& trace, const auto& visit) {
  trace.find_access([&](const Access& access) {
    visit(access);
    yield_if_time_slice_expired();
    return false;
  });
}

void visit_untraced_reads(const Workspace& workspace, const auto& visit) {
  std::string reads;
  workspace.reads.append_untraced_reads(reads);
  workspace.query_reads.append_untraced_reads(reads);
  for (Decoder decoder{std::string_view(reads)}; !decoder.is_at_end();) {
    visit(Access{.kind = AccessKind::certified_read, .keys = decode_read(decoder)});
  }
}

}  // namespace

RowRounds::RowRounds(RunningTransaction& transaction, TransactionLocks& locks,
                     RowReplayer& replayer, std::string fragment_prefix)
    : transaction_(transaction),
      locks_(locks),
      replayer_(replayer),
      fragment_prefix_(std::move(fragment_prefix)),
      memory_(&transaction.services.write_memory),
      snapshot_(transaction.snapshot) {}

Outcome RowRounds::run_round(std::size_t forced_row_step, std::size_t max_locked_row_count) {
  try {
    if (transaction_.replacements == nullptr) {
      if (!replayer_.begin_rounds(transaction_.trace.find_batch())) {
        throw_conflict();
      }
      transaction_.replacements = &replacements_;
      run_on_reader_thread([this] { index_first_execution(); });
    }
    replacements_.changed_keys.clear();
    replacements_.replayed_row_count = 0;
    std::shared_ptr<const Snapshot> latest = transaction_.get_latest_snapshot();
    if (latest->get_sequence_number() < snapshot_->get_sequence_number()) {
      throw NotSyncedError();
    }
    const bool has_met_staged_commit = follow_log(latest->get_sequence_number());
    snapshot_ = std::move(latest);
    for (std::size_t row = 1; forced_row_step != 0 && row <= replayer_.get_row_count();
         row += forced_row_step) {
      found_rows_.push_back(static_cast<BatchRowId>(row));
    }
    withdraw_found_rows();
    // The changes of small commits would be as many behind the next lock.
    replacements_.has_released_lock =
        has_met_staged_commit && pending_rows_.size() > max_locked_row_count;
    if (replacements_.has_released_lock) {
      locks_.get_implicit_locks().release_retry_lock();
    }
    replay_pending_rows();
    if (snapshot_->get_expiry_clock() >= std::min(transaction_.reads.get_earliest_expiry(),
                                                  transaction_.query_reads.get_earliest_expiry())) {
      throw_conflict();
    }
    QUORATE_ASSERT(pending_rows_.empty() && found_rows_.empty(),
                   "a round has left pending_row_count={} and found_row_count={}",
                   pending_rows_.size(), found_rows_.size());
    return {OutcomeKind::committed, snapshot_->get_sequence_number()};
  } catch (const ConflictError& conflict) {
    return {.kind = OutcomeKind::conflict, .verdict = {VerdictKind::conflict, conflict.key}};
  }
}

void RowRounds::throw_conflict() const {
  throw ConflictError(changed_key_, {}, transaction_.snapshot->get_sequence_number());
}

void RowRounds::charge_memory() {
  const std::size_t key_count =
      replacements_.withdrawn_keys.size() + replacements_.changed_keys.size();
  if (!memory_.try_grow_to(index_.get_memory_size() + key_count * 2 * sizeof(std::string) +
                           withdrawn_size_ + replacements_.log_records.size() +
                           replacements_.results.size())) {
    throw_conflict();
  }
}

void RowRounds::index_first_execution() {
  CommandTrace& trace = transaction_.trace;
  scans_range_ = trace.scans_range();
  const std::size_t entry_count = scans_range_ ? replayer_.get_row_count() : 0;
  // Directly before the row's accesses, which usually have the same key.
  auto add_entries = [&, row = BatchRowId{1}](std::size_t last_row) mutable {
    for (; row <= std::min(last_row, entry_count); ++row) {
      index_.add_use(row, Use::entry, replayer_.get_entry_key(row));
    }
  };
  visit_accesses(trace, [&](const Access& access) {
    const BatchRowId row = trace.get_row_of(access);
    add_entries(row == input_range_row ? no_batch_row : row);
    add_access(row, access);
    charge_memory();
  });
  add_entries(entry_count);
  visit_untraced_reads(transaction_,
                       [&](const Access& access) { add_access(no_batch_row, access); });
  for (WriteBuffer::LogRecordReader records(transaction_.writes);
       const BufferedWrite* write = records.read_next();) {
    const bool is_in_batch =
        decode<LogRecordKey>(write->mutation.key).get_command() == trace.find_batch();
    add_log_record(is_in_batch ? trace.find_log_record_row({write->position}) : no_batch_row);
  }
  trace.stop_recording();
  finish_accesses();
}

void RowRounds::add_access(BatchRowId row, const Access& access) {
  if (access.keys.kind != ReadKind::range) {
    const Use use = access.kind == AccessKind::write          ? Use::write
                    : access.keys.kind == ReadKind::existence ? Use::reference
                                                              : Use::read;
    index_.add_use(row, use, access.keys.key);
    return;
  }
  (row == input_range_row ? new_input_ranges_ : new_retained_ranges_)
      .push_back(KeyInterval::from_read(access.keys));
  if (new_retained_ranges_.size() == max_new_range_count) {
    finish_accesses();
  }
}

void RowRounds::add_log_record(BatchRowId row) {
  index_.add_use(row, Use::log_record, encode(replacements_.log_record_count++));
}

// A wider retained range adds conflicts. A wider input range would add rows to the statement.
void RowRounds::finish_accesses() {
  if (!new_retained_ranges_.empty()) {
    retained_ranges_ = retained_ranges_.get_union(
        KeyIntervalSet(std::exchange(new_retained_ranges_, {})), max_read_set_size);
  }
  if (!new_input_ranges_.empty()) {
    input_ranges_ =
        input_ranges_.get_union(KeyIntervalSet(std::exchange(new_input_ranges_, {})), SIZE_MAX);
  }
  index_.index_uses();
  charge_memory();
}

bool RowRounds::follow_log(SequenceNumber last_sequence_number) {
  bool has_staged_commit = false;
  LogValidator validator(transaction_, snapshot_);
  validator.handle_change = [this](const Mutation& mutation) { handle_change(mutation); };
  validator.own_fragment_prefix = fragment_prefix_;
  for (SequenceNumber position = snapshot_->get_sequence_number();
       position < last_sequence_number;) {
    throw_if_interrupted(transaction_.client);
    run_on_reader_thread([&] {
      const std::optional<OrderedTail> tail =
          transaction_.services.channel->read_applied_commits(position, last_sequence_number);
      if (!tail || tail->last_sequence_number <= position || !validator.validate_commits(*tail)) {
        throw_conflict();
      }
      position = tail->last_sequence_number;
      has_staged_commit |= !tail->staged_commits.empty();
      charge_memory();
    });
  }
  return has_staged_commit;
}

void RowRounds::handle_change(const Mutation& mutation) {
  if (mutation.kind == MutationKind::put && input_ranges_.contains(mutation.key) &&
      index_.find_entry_row(mutation.key) == no_batch_row) {
    const BatchRowId row = replayer_.add_entry(mutation.key);
    if (row == no_batch_row) {
      throw_conflict();
    }
    index_.add_use(row, Use::entry, mutation.key);
    index_.index_uses();
  }
  find_dependent_rows(mutation.key, mutation.kind);
  if (!found_rows_.empty()) {
    changed_key_ = mutation.key;
    if (pending_rows_.size() >=
        (chunk_starts_.empty() ? 0 : chunk_starts_.back()) + min_chunk_row_count) {
      chunk_starts_.push_back(pending_rows_.size());
    }
    withdraw_found_rows();
  }
}

void RowRounds::find_dependent_rows(std::string_view key, MutationKind kind) {
  if (retained_ranges_.contains(key)) {
    found_rows_.push_back(no_batch_row);
  }
  if (const BatchRowId row = scans_range_ ? index_.find_entry_row(key) : no_batch_row;
      row != no_batch_row) {
    found_rows_.push_back(row);
  }
  index_.take_rows(Use::write, key, found_rows_);
  index_.take_rows(Use::read, key, found_rows_);
  if (kind == MutationKind::remove) {
    index_.take_rows(Use::reference, key, found_rows_);
  }
}

void RowRounds::withdraw_found_rows() {
  const auto withdraw_use = [this](Use use, std::string_view key) {
    if (use == Use::log_record) {
      replacements_.withdraw_log_record(decode<std::size_t>(key));
    } else if (use == Use::read) {
      index_.take_rows(Use::write, key, found_rows_);
    } else if (use == Use::write) {
      // A reference to a row that the transaction has inserted counts as a read.
      find_dependent_rows(key, MutationKind::put);
      withdrawn_size_ += replacements_.withdrawn_keys.emplace(key).second ? key.size() : 0;
      replacements_.changed_keys.emplace(key);
    }
  };
  is_pending_.resize(replayer_.get_row_count() + 1);
  while (!found_rows_.empty()) {
    const BatchRowId row = found_rows_.back();
    found_rows_.pop_back();
    if (row == no_batch_row) {
      throw_conflict();
    }
    if (!is_pending_[row]) {
      is_pending_[row] = true;
      pending_rows_.push_back(row);
      index_.remove_row(row, withdraw_use);
      yield_if_time_slice_expired();
    }
  }
}

void RowRounds::replay_pending_rows() {
  while (!pending_rows_.empty()) {
    const std::size_t start = chunk_starts_.empty() ? 0 : chunk_starts_.back();
    for (int execution_count = 1; start < pending_rows_.size(); ++execution_count) {
      const std::span<BatchRowId> rows = std::span(pending_rows_).subspan(start);
      std::ranges::sort(rows);
      if (try_replay_rows(rows)) {
        break;
      }
      if (execution_count == max_execution_count) {
        throw_conflict();
      }
    }
    for (; pending_rows_.size() > start; pending_rows_.pop_back()) {
      is_pending_[pending_rows_.back()] = false;
    }
    if (!chunk_starts_.empty()) {
      chunk_starts_.pop_back();
    }
    // After the end of the replay, whose writes may have been the ones that spill.
    transaction_.charge_write_memory();
  }
}

bool RowRounds::try_replay_rows(std::span<const BatchRowId> rows) {
  replacements_.replayed_row_count += rows.size();
  transaction_.services.counters.replayed_row_count += rows.size();
  Transaction replay(transaction_.services, snapshot_,
                     {.is_replayable = true,
                      .is_replay = true,
                      .has_been_read_committed = transaction_.has_been_read_committed});
  std::ignore = replay.begin_traced_command();
  std::ignore = replay.get_trace().try_begin_batch(/*scans_range=*/false);
  const std::optional<std::string> results = replayer_.replay_rows(replay, rows);
  replay.end_traced_command(/*is_replayable=*/true);
  if (!results || replay.get_trace().find_batch() == no_command) {
    throw_conflict();
  }
  find_related_rows(replay.get_workspace());
  // A row of another chunk will find this replay's accesses when it runs.
  const std::size_t pending_count = pending_rows_.size();
  withdraw_found_rows();
  if (pending_rows_.size() != pending_count) {
    return false;
  }
  add_claimed_rows(replay.get_locks());
  replacements_.results += *results;
  add_replay(replay.get_workspace());
  return true;
}

// The replay has seen none of the retained writes, and no retained read has seen its writes.
void RowRounds::find_related_rows(const Workspace& replay) {
  const WriteBuffer& writes = transaction_.writes;
  visit_accesses(replay.trace, [&](const Access& access) {
    const std::string_view key = access.keys.key;
    if (access.kind == AccessKind::write) {
      find_dependent_rows(key, get_written_kind(replay.writes, key));
      if (access.row == no_batch_row) {
        throw_conflict();
      }
    } else if (access.keys.kind == ReadKind::range) {
      if (writes.get_index().contains_key_in({key, access.keys.range_end})) {
        throw_conflict();
      }
    } else if (access.keys.conflicts_with({get_written_kind(writes, key), key})) {
      index_.take_rows(Use::write, key, found_rows_);
    }
  });
}

void RowRounds::add_claimed_rows(TransactionLocks& replay_locks) {
  if (!locks_.get_implicit_locks().try_add_replay(replay_locks.get_implicit_locks())) {
    throw_conflict();
  }
  for (const UnchangedRows::Row& row : replay_locks.get_unchanged_rows().get_rows()) {
    if (!row.keys.is_single_key()) {
      throw_conflict();
    }
    locks_.record_unchanged_row(row.keys.begin, row.kind);
  }
}

void RowRounds::add_replay(const Workspace& replay) {
  const auto add_dependency = [&](const Access& access) {
    add_access(access.row, access);
    const std::string_view key = access.keys.key;
    const BufferedWrite* write = access.kind == AccessKind::write
                                     ? replay.writes.find(key, replay.writes.get_position())
                                     : nullptr;
    if (write == nullptr) {
      // The commit certifies the input ranges and the written keys anyway.
      if (access.keys.kind == ReadKind::range ||
          (!input_ranges_.contains(key) &&
           replay.writes.find(key, replay.writes.get_position()) == nullptr)) {
        transaction_.reads.add(access.keys);
      }
      return;
    }
    Mutation mutation = write->mutation;
    mutation.value = replay.writes.read_value(*write);
    transaction_.writes.add(mutation);
    withdrawn_size_ -= replacements_.withdrawn_keys.erase(key) * key.size();
    replacements_.changed_keys.emplace(key);
  };
  visit_accesses(replay.trace, add_dependency);
  visit_untraced_reads(replay, add_dependency);
  for (WriteBuffer::LogRecordReader records(replay.writes);
       const BufferedWrite* write = records.read_next();) {
    add_log_record(replay.trace.find_log_record_row({write->position}));
    append_mutation(replacements_.log_records, write->mutation);
  }
  transaction_.adds_rows |= replay.adds_rows;
  transaction_.reads.add_expiry(
      std::min(replay.reads.get_earliest_expiry(), replay.query_reads.get_earliest_expiry()));
  finish_accesses();
}

}  // namespace quorate

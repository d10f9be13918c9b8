#pragma once

// Each round moves a batch to its origin's latest snapshot, by running only the rows that the
// commits since the previous round have affected. Invariant: after a round, the workspace is that
// of running the whole transaction on the round's snapshot. It rests on three rules, which
// tests/model/row_rounds.pml checks. See journal/row-rounds.md.
//
// 1. A row runs again if a key that it has used has changed, and so does a changed entry of a
//    scanned range, even if it had no effect before. Any other changed dependency is a conflict.
// 2. Rows that share a key which one of them writes, before or after the round, run together.
// 3. All earlier writes and log records of those rows are withdrawn.

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "certification/key_interval_set.h"
#include "transaction/locks/transaction_locks.h"
#include "transaction/replay/row_index.h"
#include "transaction/replay/row_replayer.h"
#include "transaction/workspace/row_replacements.h"

namespace quorate {

// Not thread-safe.
class RowRounds {
 public:
  // The references must outlive it. See LogValidator::own_fragment_prefix.
  RowRounds(RunningTransaction& transaction, TransactionLocks& locks, RowReplayer& replayer,
            std::string fragment_prefix);
  ~RowRounds() { transaction_.replacements = nullptr; }
  RowRounds(const RowRounds&) = delete;
  RowRounds& operator=(const RowRounds&) = delete;

  // Answers CommitProtocol::Revalidate, and suspends the fiber. Unless `forced_row_step` is zero,
  // one row in that many counts as changed. If it has met a staged commit, it releases the implicit
  // lock before it runs more than `max_locked_row_count` rows. After a conflict, the workspace
  // cannot commit.
  [[nodiscard]] Outcome run_round(std::size_t forced_row_step, std::size_t max_locked_row_count);

 private:
  // All of the following throw ConflictError.
  void index_first_execution();
  void add_access(BatchRowId row, const CommandTrace::Access& access);
  void add_log_record(BatchRowId row);
  void finish_accesses();
  // Returns whether it has met a staged commit.
  [[nodiscard]] bool follow_log(SequenceNumber last_sequence_number);
  void handle_change(const Mutation& mutation);
  // Appends the rows that depend on such a mutation of `key` to found_rows_.
  void find_dependent_rows(std::string_view key, MutationKind kind);
  // Moves found_rows_, and all rows that are related to them, to pending_rows_.
  void withdraw_found_rows();
  void replay_pending_rows();
  // Returns false instead if the rows are related to others, which it has added to pending_rows_.
  [[nodiscard]] bool try_replay_rows(std::span<const BatchRowId> rows);
  void find_related_rows(const Workspace& replay);
  // What the commit must not pass the holders of.
  void add_claimed_rows(TransactionLocks& replay_locks);
  void add_replay(const Workspace& replay);
  void charge_memory();
  [[noreturn]] void throw_conflict() const;

  RunningTransaction& transaction_;
  TransactionLocks& locks_;
  RowReplayer& replayer_;
  std::string fragment_prefix_;
  BatchMemory memory_;
  RowReplacements replacements_;
  // That of the running round, or else of the last one.
  std::shared_ptr<const Snapshot> snapshot_;
  RowIndex index_;
  bool scans_range_ = false;
  KeyIntervalSet input_ranges_;
  // The other ranges, which belong to no row. finish_accesses() adds the new ones to both.
  KeyIntervalSet retained_ranges_;
  std::vector<KeyInterval> new_input_ranges_;
  std::vector<KeyInterval> new_retained_ranges_;
  std::vector<BatchRowId> found_rows_;
  // Withdrawn, and not yet run again. Related rows are neighbours.
  std::vector<BatchRowId> pending_rows_;
  // Ascending offsets in those, at which they may be split.
  std::vector<std::size_t> chunk_starts_;
  // By row.
  std::vector<bool> is_pending_;
  // Of the keys that the sets of replacements_ have received.
  std::size_t withdrawn_size_ = 0;
  // The latest one that has affected a row.
  std::string changed_key_;
};

}  // namespace quorate

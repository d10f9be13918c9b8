#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "transaction/errors.h"
#include "transaction/locks/lock_requester.h"
#include "transaction/locks/referenced_rows.h"
#include "transaction/locks/unchanged_rows.h"
#include "transaction/locks/write_conflicts.h"

namespace quorate {

// Few enough intervals for one request that contain the rows of `intervals`. Omits the catalog,
// which many unrelated transactions read.
[[nodiscard]] std::vector<KeyInterval> cover_rows(std::vector<KeyInterval> intervals);

// The locks that give a transaction its turn without its asking: after it has lost repeatedly, and
// when its commit meets another's lock. They expire, and no commit depends on them. Not
// thread-safe.
class ImplicitLocks {
 public:
  ImplicitLocks(RunningTransaction& transaction, LockRequester& requester)
      : transaction_(transaction), requester_(requester) {}
  ImplicitLocks(const ImplicitLocks&) = delete;
  ImplicitLocks& operator=(const ImplicitLocks&) = delete;

  // Before the first read. May wait, and refresh the snapshot.
  void begin_attempt(AttemptKind kind);
  // Call before each read. A client's retry is recognized by its reading what the last attempt lost
  // on, and may then wait and throw RetryRequest. An empty `range.end` selects one key.
  void observe_read(KeyRange range, ReadIntent intent) {
    if (is_watching_reads_ && intent != ReadIntent::uncertified &&
        intent != ReadIntent::skipping_search) {
      adopt_matching_history(range);
    }
  }
  // The same, before a cursor over `table` pins the snapshot.
  void observe_cursor(KeyRange table);
  // After VerdictKind::locked for `key`. Waits until another submission is worthwhile.
  void wait_for_write_lock(std::string_view key, bool is_staged, bool may_take_turn,
                           UnchangedRows& unchanged_rows);
  // The commit waits for FOR UPDATE on these rows.
  [[nodiscard]] ReferencedRows& get_referenced_rows() { return referenced_rows_; }
  // The commit waits for FOR KEY SHARE on these rows, although it does not remove them: one of
  // their unique keys has changed, or another row has taken their primary key.
  [[nodiscard]] ReferencedRows& get_rekeyed_rows() { return rekeyed_rows_; }
  // For a replay. Whether `claim`, which is that of the first execution, has all those rows.
  [[nodiscard]] bool is_covered_by(const LockClaim& claim) const;
  // For the claim.
  [[nodiscard]] std::vector<std::string> list_referenced_rows() const;
  // For the claim of a commit whose writes or references the sequencer does not receive key by key.
  // Nullopt for any other.
  [[nodiscard]] std::optional<StagedKeys> make_staged_keys(bool is_staged);
  // Keeps other commits away from the intervals until this attempt ends. Waits, but
  // gives up after `blocker_timeout` behind one explicit lock, because later requests wait too.
  void lock_intervals(std::vector<KeyInterval> intervals, Duration lifetime,
                      Duration blocker_timeout, std::vector<LockMode> interval_modes = {},
                      Duration wait_budget = {});

  // A bounded number of intervals that cover the rows read, and the written keys. Of many written
  // keys, the new ones count only if `conflicting_key` was new too.
  [[nodiscard]] std::vector<KeyInterval> cover_keys(std::string_view conflicting_key) const;
  // A `wait_budget` for lock_intervals(): half of what remains for this transaction's locks.
  [[nodiscard]] Duration take_wait_budget();
  // The commit now includes the writes and references of `replay`.
  // Returns false if it has too many references.
  [[nodiscard]] bool try_add_replay(const ImplicitLocks& replay);

  void release_retry_lock() { retry_lock_.reset(); }

  // The next attempt will not certify the rows that this one only reads, so it needs no lock for
  // them.
  void expect_uncertified_rerun() { is_rerun_uncertified_ = true; }
  // Tells the next attempt what to lock.
  void record_conflict(const ConflictError& conflict, bool is_at_commit = false);
  void finish_commit();

  // The history that this attempt continues, or that it may yet turn out to continue.
  [[nodiscard]] const ConflictHistory* find_history() const;
  [[nodiscard]] bool holds_key(std::string_view key) const;
  [[nodiscard]] bool holds_intervals() const { return retry_lock_ && retry_lock_->is_granted(); }
  // Whether the lock of this attempt has ended because others have waited too long for it.
  [[nodiscard]] bool has_exceeded_wait_budget() const {
    return retry_lock_ && retry_lock_->get_ticket().state == LockState::over_budget;
  }
  [[nodiscard]] std::vector<LockHandle*> get_handles() const;

 private:
  // For ConflictHistory::interval_modes.
  [[nodiscard]] std::vector<LockMode> choose_interval_modes(const ConflictHistory& history) const;
  // Whether the lock of history_ has a budget.
  [[nodiscard]] bool requires_wait_budget() const;
  // Contains every written key. Precondition: the commit has begun.
  [[nodiscard]] const KeyIntervalSet& get_write_cover();
  [[nodiscard]] KeyIntervalSet compute_write_cover() const;
  [[nodiscard]] std::vector<KeyInterval> list_references() const;
  // Whether `key` is among those, and has_unlisted_rows() is false.
  [[nodiscard]] bool is_listed_reference(std::string_view key) const;
  // Whether this node compares the references with the locks, because they are too many to send.
  [[nodiscard]] bool has_large_references() const;
  // The same for the references or the rekeyed rows.
  [[nodiscard]] bool has_unlisted_rows() const;
  // The write cover, and with has_large_references() the spans of the references.
  [[nodiscard]] KeyIntervalSet compute_commit_cover();
  [[nodiscard]] WriteConflicts find_commit_conflicts(const KeyIntervalSet& cover);
  // Waits for the holders of `key`, and with `intervals` also takes a turn on those.
  void request_turn(std::string_view key, LockMode mode,
                    std::optional<std::vector<KeyInterval>> intervals);
  // The commit cover and `unchanged_rows`, in few enough intervals for one request.
  [[nodiscard]] std::vector<KeyInterval> compute_turn_cover(const UnchangedRows& unchanged_rows);
  // Makes later requests within `intervals` queue behind this commit, without waiting for the
  // earlier ones, which may be on rows that it does not write.
  void reserve_turn(std::vector<KeyInterval> intervals);
  void adopt_matching_history(KeyRange range);
  void adopt_own_history();
  void adopt_history(std::unique_ptr<ConflictHistory> history);
  // Returns false if it has not asked for a lock.
  bool lock_history();
  [[nodiscard]] KeyInterval find_read_interval(std::string_view key) const;
  [[nodiscard]] Duration get_attempt_duration() const;
  [[nodiscard]] Duration get_turn_lifetime() const;

  RunningTransaction& transaction_;
  LockRequester& requester_;
  AttemptKind kind_ = AttemptKind::first;
  bool is_watching_reads_ = false;
  // The first key of the table of the first cursor.
  std::string cursor_table_key_;
  bool was_blocked_ = false;
  bool is_rerun_uncertified_ = false;
  MonotonicTime start_time_;
  std::unique_ptr<ConflictHistory> history_;
  std::unique_ptr<LockHandle> retry_lock_;
  std::unique_ptr<LockHandle> write_turn_;
  std::unique_ptr<LockHandle> cover_reservation_;
  std::optional<KeyIntervalSet> write_cover_;
  ReferencedRows referenced_rows_;
  ReferencedRows rekeyed_rows_;
};

}  // namespace quorate

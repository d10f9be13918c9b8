#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "transaction/errors.h"
#include "transaction/locks/lock_requester.h"

namespace quorate {

// The locks that give a transaction its turn without its asking: after it has lost repeatedly, and
// when its commit meets another's lock. They expire, and no commit depends on them. Not
// thread-safe.
class ImplicitLocks {
 public:
  ImplicitLocks(RunningTransaction& transaction, LockRequester& requester)
      : transaction_(transaction), requester_(requester) {}

  // Before the first read. May wait, and advance the snapshot.
  void begin_attempt(AttemptKind kind);
  // Call before each read. A client's retry is recognized by its reading what the last attempt has
  // used, and may then wait and advance its snapshot. An empty `range.end` selects one key.
  void observe_read(KeyRange range) {
    if (is_watching_reads_) {
      adopt_matching_history(range);
    }
  }
  // After VerdictKind::locked for `key`. Waits until another submission is worthwhile.
  void wait_for_writers_turn(std::string_view key, bool is_staged);
  // Keeps other commits away from the keys until this attempt ends. Waits.
  void lock_keys(KeyCover cover, Duration lifetime);

  // Tells the next attempt what to lock. The attempt may have been about to write `locked_keys`.
  void record_conflict(const ConflictError& conflict, std::vector<KeyInterval> locked_keys = {});
  void finish_commit();

  // The history that this attempt continues, or that it may yet turn out to continue.
  [[nodiscard]] const ConflictHistory* find_history() const;
  [[nodiscard]] bool holds_key(std::string_view key) const;
  [[nodiscard]] bool holds_intervals() const { return retry_lock_ && retry_lock_->is_granted(); }
  [[nodiscard]] std::vector<LockHandle*> get_handles() const;

 private:
  void adopt_matching_history(KeyRange range);
  void lock_history(AdvancePoint point);
  void add_contended_intervals(ConflictHistory& history, std::string_view conflicting_key) const;
  [[nodiscard]] bool has_outlasted_lock() const;
  [[nodiscard]] KeyInterval find_read_interval(std::string_view key) const;
  [[nodiscard]] Duration get_attempt_duration() const;

  RunningTransaction& transaction_;
  LockRequester& requester_;
  AttemptKind kind_ = AttemptKind::first;
  bool is_watching_reads_ = false;
  bool was_blocked_ = false;
  MonotonicTime start_time_;
  std::unique_ptr<ConflictHistory> history_;
  std::unique_ptr<LockHandle> retry_lock_;
  // The requester's wait duration at the grant of retry_lock_.
  Duration granted_wait_duration_{0};
  std::unique_ptr<LockHandle> write_turn_;
};

}  // namespace quorate

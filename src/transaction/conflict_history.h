#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <list>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "certification/key_interval_set.h"
#include "common/time.h"
#include "locking/lock_mode.h"

namespace quorate {

// The consecutive aborts of one transaction and its retries.
struct ConflictHistory {
  int abort_count = 0;
  // What a retry should lock.
  std::vector<KeyInterval> intervals;
  // One for each interval, or empty if all are exclusive.
  std::vector<LockMode> interval_modes;
  // Covers all that the last attempt certified. Nullopt if it ended before its commit.
  std::optional<KeyIntervalSet> certified_keys;
  // One abort has wasted enough work to justify a lock.
  bool is_large = false;
  // The last conflict was on a key that the transaction had only read.
  bool has_read_conflict = false;
  // Set if an attempt had its lock, but a cursor pinned its snapshot: the first key of that
  // cursor's table. A retry is then recognized by its cursor, and locks before it.
  std::string cursor_table_key;
  // Of the last attempt, without its waits for locks.
  Duration attempt_duration{0};
  MonotonicTime abort_time;
  // The lock owner that ran the last attempt.
  std::uint64_t owner_number = 0;

  [[nodiscard]] bool is_expired(MonotonicTime current_time) const {
    return current_time - abort_time > std::chrono::seconds(10);
  }
};

// Copies of the histories of a node's sessions, for retries that a connection pool sends through
// another session. A mistake only changes who takes a lock. Thread-safe.
class SharedConflictHistories {
 public:
  // May evict the oldest history.
  void add_history(const ConflictHistory& history);
  void remove_history(const ConflictHistory& history);
  // Removes the oldest history with an interval that shares a bound with `range`: a scan that stops
  // early repeats only the bound at which it starts. Usually two atomic loads.
  [[nodiscard]] std::optional<ConflictHistory> take_history(KeyRange range);
  // Removes the oldest history with that cursor_table_key.
  [[nodiscard]] std::optional<ConflictHistory> take_cursor_history(std::string_view table_key);

 private:
  using HistoryList = std::list<ConflictHistory>;

  [[nodiscard]] std::atomic<int>& get_bound_count(std::string_view bound);
  void count_bounds(const ConflictHistory& history, int increment);
  ConflictHistory extract_history(HistoryList::iterator history);
  [[nodiscard]] std::optional<ConflictHistory> take_history_if(
      absl::FunctionRef<bool(const ConflictHistory&)> is_match);

  // By hash: how many bounds of the histories' intervals have it.
  std::array<std::atomic<int>, 4096> bound_counts_{};
  std::mutex mutex_;
  // Oldest first.
  HistoryList histories_;
};

}  // namespace quorate

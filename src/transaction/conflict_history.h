#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "certification/key_interval_set.h"
#include "common/time.h"

namespace quorate {

// The consecutive aborts of one transaction and its retries.
struct ConflictHistory {
  int abort_count = 0;
  // What a retry should lock. The last one holds the key of the last conflict.
  std::vector<KeyInterval> intervals;
  // One abort has wasted enough work to justify a lock.
  bool is_large = false;
  // The last conflict was on a key that the transaction had only read.
  bool has_read_conflict = false;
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
  // May evict the oldest history with a similar key.
  void add_history(const ConflictHistory& history);
  void remove_history(const ConflictHistory& history);
  // Removes the oldest history whose last interval begins at `key`. Usually one atomic load.
  [[nodiscard]] std::optional<ConflictHistory> take_history(std::string_view key);

 private:
  static constexpr std::size_t bucket_count = 256;

  [[nodiscard]] static std::size_t get_bucket_index(std::string_view key);

  std::array<std::atomic<bool>, bucket_count> is_bucket_used_{};
  std::mutex mutex_;
  std::array<std::vector<ConflictHistory>, bucket_count> buckets_;
};

}  // namespace quorate

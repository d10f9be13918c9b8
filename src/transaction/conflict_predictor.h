#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>

#include "common/identifiers.h"
#include "transaction/expiring_key_set.h"

namespace quorate {

// Finds the rows that are written often but have not lost yet. With skewed traffic, thousands of
// them together cause enough second round trips to set the p99. Each real conflict permits a few
// replays in advance, so a workload without conflicts has none. See journal/conflict-prediction.md.
// Thread-safe.
class ConflictPredictor {
 public:
  // A read marks its row if that was written within this many times the last conflict's window.
  static constexpr std::uint64_t windows_per_recent_write = 10;
  static constexpr std::int64_t max_replays_per_conflict = 64;
  // Bounds the load of the sequencer's replay thread.
  static constexpr std::uint64_t min_entries_per_replay = 32;

  // A write-set with that snapshot has lost, in the entry `rejection`.
  void record_conflict(SequenceNumber snapshot, SequenceNumber rejection, WallTime time);
  // `age` counts the entries between the row's last write and the snapshot.
  [[nodiscard]] bool is_recent_write(std::uint64_t age) const {
    return age < max_recent_age_.load(std::memory_order_relaxed);
  }
  void record_recent_write(std::string_view key, WallTime time);
  // Returns whether a transaction that writes `key` should be replayed in advance.
  [[nodiscard]] bool try_admit_replay(std::string_view key, WallTime time);
  // Whether it would, without counting that replay.
  [[nodiscard]] bool may_admit_replay(std::string_view key, WallTime time) {
    return has_credit(time) && frequent_keys_.contains_key(key, time);
  }

 private:
  [[nodiscard]] bool has_credit(WallTime time) const {
    return replay_credit_.load(std::memory_order_relaxed) > 0 && time < credit_deadline_.load();
  }

  std::atomic<std::uint64_t> max_recent_age_ = 0;
  std::atomic<std::int64_t> replay_credit_ = 0;
  std::atomic<WallTime> credit_deadline_{};
  std::atomic<SequenceNumber> last_rejection_{};
  ExpiringKeySet frequent_keys_{std::chrono::seconds(10)};
};

}  // namespace quorate

#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <string_view>
#include <vector>

#include "common/time.h"
#include "transaction/transaction_manager.h"

namespace quorate {

// Remembers, in constant memory, on which keys this node's transactions lose. It only chooses
// where a transaction runs, so it may forget or confuse keys. Times are the log's. Thread-safe.
class ContentionTracker {
 public:
  // A key is hot from a conflict until this node has not written it for this long.
  static constexpr Duration hot_key_lifetime = std::chrono::seconds(3);
  // After the sequencer declines a request, no key is hot for this long.
  static constexpr Duration decline_pause = std::chrono::milliseconds(100);

  void record_conflict(std::string_view key, WallTime time);
  void record_decline(WallTime time);
  // Returns whether `key` is hot, and if so extends its lifetime.
  bool renew_if_hot(std::string_view key, WallTime time);
  [[nodiscard]] std::vector<KeyConflictCount> get_most_conflicting_keys() const;

 private:
  static constexpr std::size_t slot_count = 16384;

  struct HotKey {
    std::atomic<std::uint64_t> hash;
    std::atomic<WallTime> deadline;
  };

  void count_conflict(std::string_view key);

  std::array<HotKey, slot_count> hot_keys_{};
  // One bit per slot that has held a key since it was last found cold. Unlike the slots, these stay
  // in the processor's cache.
  std::array<std::atomic<std::uint64_t>, slot_count / 64> used_slot_bits_{};
  std::atomic<WallTime> pause_deadline_{};
  mutable std::mutex mutex_;
  std::vector<KeyConflictCount> conflict_counts_;
};

}  // namespace quorate

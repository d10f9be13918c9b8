#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <string_view>
#include <vector>

#include "common/time.h"
#include "transaction/statistics.h"

namespace quorate {

// Remembers, in constant memory, on which keys this node's transactions lose. It only chooses
// where a transaction runs, so it may forget or confuse keys. Times are the log's. Thread-safe.
class HotKeyTable {
 public:
  // A key is hot from a conflict until this node has not written it for this long.
  static constexpr Duration hot_key_lifetime = std::chrono::seconds(3);

  void record_conflict(std::string_view key, WallTime time);
  [[nodiscard]] bool is_hot(std::string_view key, WallTime time) {
    return find_slot(key, time) != nullptr;
  }
  // Returns whether `key` is hot, and if so extends its lifetime.
  bool renew_if_hot(std::string_view key, WallTime time);
  [[nodiscard]] std::vector<KeyConflictCount> get_most_conflicting_keys() const;

 private:
  static constexpr std::size_t slot_count = 16384;

  struct HotKey {
    void extend_lifetime(WallTime time);

    std::atomic<std::uint64_t> hash;
    std::atomic<WallTime> deadline;
  };

  // Null unless `key` is hot.
  [[nodiscard]] HotKey* find_slot(std::string_view key, WallTime time);
  void count_conflict(std::string_view key);

  std::array<HotKey, slot_count> hot_keys_{};
  // One bit per slot that has held a key since it was last found cold. Unlike the slots, these stay
  // in the processor's cache.
  std::array<std::atomic<std::uint64_t>, slot_count / 64> used_slot_bits_{};
  mutable std::mutex mutex_;
  std::vector<KeyConflictCount> conflict_counts_;
};

}  // namespace quorate

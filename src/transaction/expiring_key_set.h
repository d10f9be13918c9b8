#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

#include "common/time.h"

namespace quorate {

// A set of keys in constant memory, which may forget or confuse them. Times are the log's.
// Thread-safe.
class ExpiringKeySet {
 public:
  // A key stays for `lifetime` after its insertion or last renewal.
  explicit ExpiringKeySet(Duration lifetime) : lifetime_(lifetime) {}

  void insert_key(std::string_view key, WallTime time);
  [[nodiscard]] bool contains_key(std::string_view key, WallTime time) {
    return find_slot(key, time) != nullptr;
  }
  // Returns false if `key` is absent.
  bool renew_key(std::string_view key, WallTime time);

 private:
  static constexpr std::size_t slot_count = 16384;

  struct Slot {
    std::atomic<std::uint64_t> hash;
    std::atomic<WallTime> deadline;
  };

  [[nodiscard]] Slot* find_slot(std::string_view key, WallTime time);
  void extend_lifetime(Slot& slot, WallTime time) const;

  const Duration lifetime_;
  std::array<Slot, slot_count> slots_{};
  // One bit per slot that has held a key since it was last found expired. Unlike the slots, these
  // stay in the processor's cache.
  std::array<std::atomic<std::uint64_t>, slot_count / 64> used_slot_bits_{};
};

}  // namespace quorate

#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>

#include "transaction/locks/lock_handle.h"

namespace quorate {

// The sequencer releases a transaction's locks in one step, which delays every commit.
inline constexpr std::size_t max_locked_row_count = 16'384;

struct HeldLock {
  // The parts of a reserved lock share it. See ReservedLocks.
  std::shared_ptr<LockHandle> handle;
  // What the transaction relies on.
  LockRequest request;
};

// Granted requests of one transaction, indexed by key. Not thread-safe.
class HeldLocks {
 public:
  // By position, which is a LockClient::reserve_number().
  using LockMap = std::map<std::uint64_t, HeldLock>;

  // One interval of a lock.
  struct Location {
    const HeldLock* lock = nullptr;
    std::size_t index = 0;
  };

  // Unless `position` is greater than get_position(), removing a later lock on one of its keys also
  // removes that key from the index.
  void add_lock(HeldLock lock, std::uint64_t position);
  // At the number of its request.
  void add_lock(HeldLock lock);

  // The lock is null unless one covers all of `keys` in `mode`, or in a mode that excludes more.
  [[nodiscard]] Location find_lock(const KeyInterval& keys, LockMode mode) const;
  [[nodiscard]] bool holds_key(std::string_view key, LockMode mode) const {
    return find_key(key, mode).lock != nullptr;
  }

  [[nodiscard]] std::uint64_t get_position() const {
    return locks_.empty() ? 0 : locks_.rbegin()->first;
  }
  // Removes the locks after `position`, and returns them in ascending order.
  std::vector<HeldLock> take_locks_after(std::uint64_t position);
  void erase_locks_after(std::uint64_t position) { std::ignore = take_locks_after(position); }

  // The caller may replace a handle.
  [[nodiscard]] LockMap& get_locks() { return locks_; }
  [[nodiscard]] const LockMap& get_locks() const { return locks_; }
  [[nodiscard]] std::size_t get_interval_count() const { return keys_.size() + ranges_.size(); }

 private:
  struct Range {
    std::string end;
    Location location;
  };
  // A mode and a first key.
  using RangeStart = std::pair<LockMode, std::string>;

  // Only compares the numbers of the modes.
  [[nodiscard]] Location find_interval(std::string_view key, LockMode mode) const;
  [[nodiscard]] Location find_key(std::string_view key, LockMode mode) const;
  void add_range(const KeyInterval& interval, LockMode mode, Location location);
  void remove_from_indexes(const HeldLock& lock);

  LockMap locks_;
  absl::btree_map<std::pair<std::string_view, LockMode>, Location> keys_;
  // Disjoint within each mode. The earliest lock has the keys that several cover.
  std::map<RangeStart, Range> ranges_;
};

// Adds an interval with its own mode. Unless request.kind permits several, all modes must be equal.
void append_interval(LockRequest& request, KeyInterval keys, LockMode mode);

}  // namespace quorate

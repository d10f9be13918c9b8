#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include <absl/container/btree_map.h>

#include "transaction/locks/key_versions.h"
#include "transaction/locks/lock_handle.h"

namespace quorate {

// The sequencer releases a transaction's locks in one step, which delays every commit.
inline constexpr std::size_t max_locked_row_count = 16'384;

struct HeldLock {
  std::unique_ptr<LockHandle> handle;
  // What the transaction relies on.
  LockRequest request;
  // Set for rows that may be locked again if the lock is lost.
  std::optional<KeyVersions> granted_versions;
  bool is_used = true;
};

// The granted requests that one transaction's commit depends on. Not thread-safe.
class HeldLocks {
 public:
  // By position: the number of the lock's first request.
  using LockMap = std::map<std::uint64_t, HeldLock>;

  void add_lock(HeldLock lock);
  // Whether a lock covers `key` in the row lock mode `mode`, or in a stronger one.
  [[nodiscard]] bool holds_key(std::string_view key, LockMode mode) const {
    return find_lock(key, mode) != nullptr;
  }
  // The same, unless the retry of a statement has not used that lock.
  [[nodiscard]] bool has_used_lock(std::string_view key, LockMode mode) const;
  // Whether there is such a lock. Marks it as used.
  [[nodiscard]] bool use_lock(std::string_view key, LockMode mode);
  // The same for a lock with the kind, mode and intervals of `request`.
  [[nodiscard]] bool use_equal_lock(const LockRequest& request);

  [[nodiscard]] std::uint64_t get_position() const {
    return locks_.empty() ? 0 : locks_.rbegin()->first;
  }
  void erase_locks_after(std::uint64_t position, bool keeps_used_locks);
  void mark_unused_after(std::uint64_t position);

  // The caller may replace a handle.
  [[nodiscard]] LockMap& get_locks() { return locks_; }
  [[nodiscard]] const LockMap& get_locks() const { return locks_; }
  [[nodiscard]] std::size_t get_interval_count() const { return keys_.size() + ranges_.size(); }

 private:
  struct Range {
    std::string end;
    HeldLock* lock;
  };
  // A mode and a first key.
  using RangeStart = std::pair<LockMode, std::string>;

  [[nodiscard]] HeldLock* find_lock(std::string_view key, LockMode mode) const;
  void add_range(const KeyInterval& interval, LockMode mode, HeldLock& lock);
  void remove_from_indexes(const HeldLock& lock);

  LockMap locks_;
  absl::btree_map<std::pair<std::string_view, LockMode>, HeldLock*> keys_;
  // Disjoint within each mode. The earliest lock has the keys that several cover.
  std::map<RangeStart, Range> ranges_;
};

}  // namespace quorate

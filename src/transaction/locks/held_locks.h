#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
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
  std::unique_ptr<LockHandle> handle;
  // What the transaction relies on.
  LockRequest request;
  // Empty unless the lock is inherited: an earlier run of the running statement has taken it. For
  // each interval, the position at which this run began to use it, or one of two special values.
  std::vector<std::uint64_t> use_positions;
  // The number of those that are not `unused`.
  std::size_t used_count = 0;

  static constexpr std::uint64_t unused = 0;
  // The run's next request includes the interval.
  static constexpr std::uint64_t pending = UINT64_MAX;
};

// The granted requests that one transaction's commit depends on. Not thread-safe.
class HeldLocks {
 public:
  // By position: the number of the lock's first request.
  using LockMap = std::map<std::uint64_t, HeldLock>;

  static constexpr std::uint64_t permanent_use = 1;

  void add_lock(HeldLock lock);
  // Whether a lock covers `key` in the row lock mode `mode`, or in a stronger one.
  [[nodiscard]] bool holds_key(std::string_view key, LockMode mode) const {
    return find_interval(key, mode).lock != nullptr;
  }
  // The same for a table lock mode, unless the key is inherited and unused.
  [[nodiscard]] bool has_used_lock(std::string_view key, LockMode mode) const;
  // Whether holds_key() is true, and the key is neither unused nor pending.
  [[nodiscard]] bool has_confirmed_lock(std::string_view key, LockMode mode) const;
  // Whether holds_key() is true. An unused key becomes pending.
  [[nodiscard]] bool use_lock(std::string_view key, LockMode mode);
  // The same for a table lock mode, but false for an inherited lock of which no key is used.
  [[nodiscard]] bool use_retained_lock(std::string_view key, LockMode mode);
  // As use_lock(), for a lock with the kind, mode and intervals of `request`.
  [[nodiscard]] bool use_equal_lock(const LockRequest& request);

  [[nodiscard]] std::uint64_t get_position() const {
    return std::max(locks_.empty() ? 0 : locks_.rbegin()->first, last_use_position_);
  }
  // Except those at `kept_positions`. Also makes the inherited keys unused whose use began after
  // `position`.
  void erase_locks_after(std::uint64_t position,
                         const std::set<std::uint64_t>& kept_positions = {});

  // These are for inherited locks, which all follow `position`.

  // Precondition: no lock is inherited.
  void mark_unused_after(std::uint64_t position);
  // Whether a key is unused or pending.
  [[nodiscard]] bool has_unconfirmed_keys() const { return unconfirmed_count_ > 0; }
  [[nodiscard]] bool has_pending_keys() const { return !pending_intervals_.empty(); }
  // The pending keys become used, until a rollback to before `use_position`. That is either
  // permanent_use or greater than get_position().
  void confirm_pending_keys(std::uint64_t use_position);
  // They become unused instead, and are appended to `request` unless that is null. Ranges, and keys
  // beyond a size limit, then stay pending.
  void cancel_pending_keys(LockRequest* request);
  // Erases the locks of which no key is used.
  void erase_unused_locks(std::uint64_t position);
  // Returns the part of `lock` that is not unused, or nullopt if that is all of it.
  [[nodiscard]] static std::optional<LockRequest> make_used_request(const HeldLock& lock);
  // `request` is that part, and `handle` its grant.
  void narrow_lock(HeldLock& lock, std::unique_ptr<LockHandle> handle, LockRequest request);
  // The locks are no longer inherited, and all their keys count as used.
  void finish_retry(std::uint64_t position);

  // The caller may replace a handle.
  [[nodiscard]] LockMap& get_locks() { return locks_; }
  [[nodiscard]] const LockMap& get_locks() const { return locks_; }
  [[nodiscard]] std::size_t get_interval_count() const { return keys_.size() + ranges_.size(); }

 private:
  // One interval of a lock.
  struct Location {
    HeldLock* lock = nullptr;
    std::size_t index = 0;

    [[nodiscard]] bool has_use_position(std::uint64_t position) const {
      return !lock->use_positions.empty() && lock->use_positions[index] == position;
    }
  };
  struct Range {
    std::string end;
    Location location;
  };
  // A mode and a first key.
  using RangeStart = std::pair<LockMode, std::string>;

  [[nodiscard]] Location find_interval(std::string_view key, LockMode mode) const;
  [[nodiscard]] Location find_table_interval(std::string_view key, LockMode mode) const;
  void use_interval(Location location);
  void set_use_position(Location location, std::uint64_t position);
  void add_range(const KeyInterval& interval, LockMode mode, Location location);
  void add_to_indexes(HeldLock& lock);
  void remove_from_indexes(HeldLock& lock);

  LockMap locks_;
  absl::btree_map<std::pair<std::string_view, LockMode>, Location> keys_;
  // Disjoint within each mode. The earliest lock has the keys that several cover.
  std::map<RangeStart, Range> ranges_;
  std::vector<Location> pending_intervals_;
  // The uses that a rollback can end, in ascending order of position.
  std::vector<Location> confirmed_intervals_;
  std::size_t unconfirmed_count_ = 0;
  std::uint64_t last_use_position_ = 0;
};

}  // namespace quorate

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "locking/lock_request.h"

namespace quorate {

// The order within a queue. A request waits for the conflicting ones of other owners that have a
// lower rank.
using LockRank = std::uint64_t;
inline constexpr LockRank granted_rank = 0;
// Waits for holders only.
inline constexpr LockRank front_rank = 1;
// Behind every request so far.
inline constexpr LockRank back_rank = UINT64_MAX;

struct QueuedLock {
  LockRequest request;
  LockRank rank = back_rank;
  std::uint64_t arrival_index = 0;

  [[nodiscard]] bool is_granted() const { return rank == granted_rank; }
};

// Lock requests, indexed by key and by owner. The bounds of all intervals divide the key space into
// segments, each with one queue, so keys and ranges are one case. Decides nothing. Not thread-safe.
class LockQueues {
 public:
  // Precondition: request.id is new. The result is valid until erase_lock().
  const QueuedLock& insert_lock(LockRequest request, LockRank rank);
  void erase_lock(const QueuedLock& lock);
  void set_rank(const QueuedLock& lock, LockRank rank);

  [[nodiscard]] const QueuedLock* find_lock(LockId id) const;
  [[nodiscard]] const std::map<LockId, QueuedLock>& get_locks() const { return locks_; }
  [[nodiscard]] std::vector<const QueuedLock*> list_locks_of(LockId owner) const;
  [[nodiscard]] bool is_waiting(LockId owner) const;
  [[nodiscard]] bool is_held_by(std::string_view key, LockId owner) const;

  // The first key for which a request with these properties would wait. An empty `range.end`
  // selects one key.
  [[nodiscard]] std::optional<std::string_view> find_blocked_key(KeyRange range, LockMode mode,
                                                                 LockId owner, LockRank rank) const;
  [[nodiscard]] bool is_blocked(KeyRange range, LockMode mode, LockId owner, LockRank rank) const {
    return find_blocked_key(range, mode, owner, rank).has_value();
  }
  [[nodiscard]] bool is_blocked(const LockRequest& request, LockRank rank) const;
  // The first key in `range` that has a granted request for which `is_selected` holds.
  [[nodiscard]] std::optional<std::string_view> find_held_key(
      KeyRange range, absl::FunctionRef<bool(const LockRequest&)> is_selected) const;
  // Visits, for each queue in which `lock` waits, the first request that it waits for.
  void visit_first_blockers(const QueuedLock& lock,
                            absl::FunctionRef<void(const LockRequest&)> visit) const;
  // Visits requests that wait for `lock`, some repeatedly. Unless `includes_indirect`, omits those
  // that also wait for a visited one.
  void visit_waiters(const QueuedLock& lock, bool includes_indirect,
                     absl::FunctionRef<void(const QueuedLock&)> visit) const;

  // An upper bound on the encoded size of the requests.
  [[nodiscard]] std::size_t get_encoded_size() const { return encoded_size_; }
  [[nodiscard]] std::size_t get_encoded_size_of(LockId owner) const;
  // The sum of the queues' lengths.
  [[nodiscard]] std::size_t get_slot_count() const { return slot_count_; }
  // An upper bound on the slots that insert_lock() copies, to divide the segments that contain
  // the bounds of `request`.
  [[nodiscard]] std::size_t count_copied_slots(const LockRequest& request) const;
  // Whether over `max_count` segments begin inside the intervals of `request`. insert_lock() adds
  // a slot to each.
  [[nodiscard]] bool exceeds_segment_count(const LockRequest& request, std::size_t max_count) const;

 private:
  using QueuePosition = std::pair<LockRank, std::uint64_t>;
  // Extends to the next one.
  struct Segment {
    absl::btree_map<QueuePosition, const QueuedLock*> queue;
    std::array<std::uint32_t, lock_mode_count> holder_counts{};
    // The intervals that begin or end here.
    std::uint32_t bound_count = 0;

    [[nodiscard]] bool is_blocked(LockMode mode, LockId owner, LockRank rank) const;
  };
  using SegmentMap = std::map<std::string, Segment, std::less<>>;

  void add_bound(const std::string& key);
  void remove_bound(const std::string& key);
  void link_lock(const QueuedLock& lock);
  void unlink_lock(const QueuedLock& lock);

  std::map<LockId, QueuedLock> locks_;
  absl::btree_map<std::pair<LockId, QueuePosition>, const QueuedLock*> locks_by_owner_;
  SegmentMap segments_;
  std::uint64_t last_arrival_index_ = front_rank;
  std::size_t encoded_size_ = 0;
  std::size_t slot_count_ = 0;
};

}  // namespace quorate

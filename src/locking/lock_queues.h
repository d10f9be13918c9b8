#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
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
  // Where is_still_blocked() last found a blocker.
  mutable std::size_t blocked_interval_index = 0;

  [[nodiscard]] bool is_granted() const { return rank == granted_rank; }
};

// Lock requests, indexed by key and by owner. Each single key has a queue. The bounds of the ranges
// divide the key space into segments, which have queues of their own, so a range costs nothing per
// locked key within it. Decides nothing. Not thread-safe.
class LockQueues {
 public:
  // Precondition: request.id is new. The result is valid until erase_lock().
  const QueuedLock& insert_lock(LockRequest request, LockRank rank);
  void erase_lock(const QueuedLock& lock);
  void set_rank(const QueuedLock& lock, LockRank rank);

  [[nodiscard]] const QueuedLock* find_lock(LockId id) const;
  [[nodiscard]] const std::map<LockId, QueuedLock>& get_locks() const { return locks_; }
  // The granted requests first, and then the waiting ones in the order of their queues.
  [[nodiscard]] std::vector<const QueuedLock*> list_locks_by_rank() const;
  [[nodiscard]] std::vector<const QueuedLock*> list_locks_of(LockId owner) const;
  [[nodiscard]] bool is_waiting(LockId owner) const;
  [[nodiscard]] bool is_held_by(std::string_view key, LockId owner) const;

  // Whether a request with these properties would wait. Here and below, an empty `range.end`
  // selects one key.
  [[nodiscard]] bool is_blocked(KeyRange range, LockMode mode, LockId owner, LockRank rank) const;
  [[nodiscard]] bool is_blocked(const LockRequest& request, LockRank rank) const;
  // By request: whether it waits for a lock that one owner holds.
  using DependencyCache = std::map<LockId, bool>;
  // As is_blocked() at the back, but ignores the waiters that wait for a lock of `owner`.
  [[nodiscard]] bool has_independent_blocker(KeyRange range, LockMode mode, LockId owner,
                                             DependencyCache& cache) const;
  [[nodiscard]] bool has_independent_blocker(const LockRequest& request) const;
  // The same for a waiting request. It resumes at the interval where the last call stopped, so
  // the removal of n blockers, one by one, takes time linear in n.
  [[nodiscard]] bool is_still_blocked(const QueuedLock& lock) const;
  using RequestPredicate = absl::FunctionRef<bool(const LockRequest&)>;
  // A key in `range` that a selected request holds in a mode which conflicts with `mode`.
  [[nodiscard]] std::optional<std::string_view> find_held_key(KeyRange range, LockMode mode,
                                                              RequestPredicate is_selected) const {
    return find_conflict(range, mode, front_rank, is_selected);
  }
  // Visits the requests that `lock` waits for, some repeatedly. With `visits_only_first`, that is
  // one for each interval: a holder, or else a waiter.
  void visit_blockers(const QueuedLock& lock, bool visits_only_first,
                      absl::FunctionRef<void(const LockRequest&)> visit) const;
  // Visits requests that wait for `lock`, some repeatedly. Unless `includes_indirect`, omits those
  // that also wait for a visited one.
  void visit_waiters(const QueuedLock& lock, bool includes_indirect,
                     absl::FunctionRef<void(const QueuedLock&)> visit) const;

  // An upper bound on the encoded size of the requests.
  [[nodiscard]] std::size_t get_encoded_size() const { return encoded_size_; }
  [[nodiscard]] std::size_t get_encoded_size_of(LockId owner) const;
  // The sum of the lengths of the segments' queues.
  [[nodiscard]] std::size_t get_slot_count() const { return slot_count_; }
  // Estimates the slots that insert_lock() would add. Stops counting at `max_count`.
  [[nodiscard]] std::size_t count_added_slots(const LockRequest& request,
                                              std::size_t max_count) const;

 private:
  using QueuePosition = std::pair<LockRank, std::uint64_t>;
  // One interval of a request in one queue.
  struct Slot {
    // Refers to the request. Empty in a segment.
    std::string_view key;
    LockRank rank = granted_rank;
    std::uint64_t arrival_index = 0;
    LockMode mode{};

    friend auto operator<=>(const Slot&, const Slot&) = default;
  };
  using SlotMap = absl::btree_map<Slot, const QueuedLock*>;
  // By mode, so that a search passes any number of compatible requests in one step.
  using SlotsByMode = std::array<SlotMap, lock_mode_count>;
  struct Queues {
    SlotsByMode slots_by_mode;
    SlotMap waiting_slots;

    // Both return the number of slots changed.
    std::size_t insert_slot(const Slot& slot, const QueuedLock& lock);
    std::size_t erase_slot(const Slot& slot);
    [[nodiscard]] std::size_t count_slots() const;
    [[nodiscard]] std::optional<std::string_view> find_conflict(KeyRange range, LockMode mode,
                                                                LockRank rank,
                                                                RequestPredicate is_selected) const;
    void visit_waiters(KeyRange range, LockMode mode, const QueuedLock& lock,
                       bool includes_indirect,
                       absl::FunctionRef<void(const QueuedLock&)> visit) const;
  };
  // Extends to the next one.
  struct Segment {
    Queues queue;
    // The ranges that begin or end here.
    std::uint32_t bound_count = 0;
  };
  using SegmentMap = std::map<std::string, Segment, std::less<>>;

  // A key in `range` for which a selected request below `rank` has a mode that conflicts with
  // `mode`.
  [[nodiscard]] std::optional<std::string_view> find_conflict(KeyRange range, LockMode mode,
                                                              LockRank rank,
                                                              RequestPredicate is_selected) const;
  void visit_slots(const QueuedLock& lock, absl::FunctionRef<void(Queues&, const Slot&)> visit);
  void add_bound(const std::string& key);
  void remove_bound(const std::string& key);
  void link_lock(const QueuedLock& lock);
  void unlink_lock(const QueuedLock& lock);

  std::map<LockId, QueuedLock> locks_;
  absl::btree_map<std::pair<LockId, QueuePosition>, const QueuedLock*> locks_by_owner_;
  Queues key_queues_;
  SegmentMap segments_;
  std::uint64_t last_arrival_index_ = front_rank;
  std::size_t encoded_size_ = 0;
  std::size_t slot_count_ = 0;
};

}  // namespace quorate

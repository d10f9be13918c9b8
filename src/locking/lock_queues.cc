#include "locking/lock_queues.h"

#include <algorithm>

namespace quorate {
namespace {

std::size_t get_max_encoded_size(const LockRequest& request) {
  constexpr std::size_t max_scalar_size = 96;
  constexpr std::size_t max_lengths_size = 4;
  std::size_t size = max_scalar_size + request.node_name.size();
  for (const KeyInterval& interval : request.intervals) {
    size += max_lengths_size + interval.begin.size() + interval.end.size();
  }
  return size;
}

bool is_conflicting(const LockRequest& earlier, LockMode mode, LockId owner) {
  return earlier.kind != LockKind::probe && do_modes_conflict(earlier.mode, mode) &&
         earlier.get_owner() != owner;
}

void visit_segments(auto& segments, const LockRequest& request, const auto& visit) {
  for (const KeyInterval& interval : request.intervals) {
    for (auto segment = segments.find(interval.begin); segment->first != interval.end; ++segment) {
      visit(segment->second);
    }
  }
}

// The first key of `range` in a segment for which `is_selected` holds.
std::optional<std::string_view> find_segment_key(const auto& segments, KeyRange range,
                                                 const auto& is_selected) {
  auto segment = segments.upper_bound(range.begin);
  if (segment != segments.begin() && is_selected(std::prev(segment)->second)) {
    return range.begin;
  }
  for (; segment != segments.end() && segment->first < range.end; ++segment) {
    if (is_selected(segment->second)) {
      return segment->first;
    }
  }
  return std::nullopt;
}

}  // namespace

const QueuedLock& LockQueues::insert_lock(LockRequest request, LockRank rank) {
  QueuedLock& lock = locks_[request.id];
  ++last_arrival_index_;
  lock = {std::move(request), std::min(rank, last_arrival_index_), last_arrival_index_};
  encoded_size_ += get_max_encoded_size(lock.request);
  for (const KeyInterval& interval : lock.request.intervals) {
    add_bound(interval.begin);
    add_bound(interval.end);
  }
  link_lock(lock);
  return lock;
}

void LockQueues::erase_lock(const QueuedLock& lock) {
  unlink_lock(lock);
  for (const KeyInterval& interval : lock.request.intervals) {
    remove_bound(interval.begin);
    remove_bound(interval.end);
  }
  encoded_size_ -= get_max_encoded_size(lock.request);
  locks_.erase(locks_.find(lock.request.id));
}

void LockQueues::set_rank(const QueuedLock& lock, LockRank rank) {
  unlink_lock(lock);
  locks_.at(lock.request.id).rank = rank;
  link_lock(lock);
}

void LockQueues::add_bound(const std::string& key) {
  const auto [segment, is_new] = segments_.try_emplace(key);
  if (is_new && segment != segments_.begin()) {
    const Segment& divided = std::prev(segment)->second;
    segment->second = {divided.queue, divided.holder_counts};
    slot_count_ += divided.queue.size();
  }
  ++segment->second.bound_count;
}

std::size_t LockQueues::count_copied_slots(const LockRequest& request) const {
  std::size_t slot_count = 0;
  for (const KeyInterval& interval : request.intervals) {
    for (const std::string* key : {&interval.begin, &interval.end}) {
      const auto next = segments_.upper_bound(*key);
      if (next != segments_.begin() && std::prev(next)->first != *key) {
        slot_count += std::prev(next)->second.queue.size();
      }
    }
  }
  return slot_count;
}

bool LockQueues::exceeds_segment_count(const LockRequest& request, std::size_t max_count) const {
  std::size_t segment_count = 0;
  for (const KeyInterval& interval : request.intervals) {
    for (auto segment = segments_.upper_bound(interval.begin);
         segment != segments_.end() && segment->first < interval.end; ++segment) {
      if (++segment_count > max_count) {
        return true;
      }
    }
  }
  return false;
}

// Without a bound, a segment's queue equals its predecessor's.
void LockQueues::remove_bound(const std::string& key) {
  if (const auto segment = segments_.find(key); --segment->second.bound_count == 0) {
    slot_count_ -= segment->second.queue.size();
    segments_.erase(segment);
  }
}

void LockQueues::link_lock(const QueuedLock& lock) {
  const QueuePosition position(lock.rank, lock.arrival_index);
  locks_by_owner_[{lock.request.get_owner(), position}] = &lock;
  visit_segments(segments_, lock.request, [&](Segment& segment) {
    if (segment.queue.emplace(position, &lock).second) {
      ++slot_count_;
      segment.holder_counts[static_cast<std::size_t>(lock.request.mode)] +=
          lock.is_granted() ? 1 : 0;
    }
  });
}

void LockQueues::unlink_lock(const QueuedLock& lock) {
  const QueuePosition position(lock.rank, lock.arrival_index);
  locks_by_owner_.erase({lock.request.get_owner(), position});
  visit_segments(segments_, lock.request, [&](Segment& segment) {
    if (segment.queue.erase(position) != 0) {
      --slot_count_;
      segment.holder_counts[static_cast<std::size_t>(lock.request.mode)] -=
          lock.is_granted() ? 1 : 0;
    }
  });
}

const QueuedLock* LockQueues::find_lock(LockId id) const {
  const auto found = locks_.find(id);
  return found == locks_.end() ? nullptr : &found->second;
}

std::vector<const QueuedLock*> LockQueues::list_locks_of(LockId owner) const {
  std::vector<const QueuedLock*> locks;
  for (auto entry = locks_by_owner_.lower_bound({owner, {}});
       entry != locks_by_owner_.end() && entry->first.first == owner; ++entry) {
    locks.push_back(entry->second);
  }
  return locks;
}

bool LockQueues::is_waiting(LockId owner) const {
  const auto entry = locks_by_owner_.lower_bound({owner, {front_rank, 0}});
  return entry != locks_by_owner_.end() && entry->first.first == owner;
}

bool LockQueues::is_held_by(std::string_view key, LockId owner) const {
  const auto next = segments_.upper_bound(key);
  if (next == segments_.begin()) {
    return false;
  }
  for (const auto& [position, lock] : std::prev(next)->second.queue) {
    if (!lock->is_granted() || lock->request.get_owner() == owner) {
      return lock->is_granted();
    }
  }
  return false;
}

bool LockQueues::Segment::is_blocked(LockMode mode, LockId owner, LockRank rank) const {
  // Thousands of compatible holders are passed in one step.
  LockRank first_rank = front_rank;
  for (std::size_t index = 0; index < lock_mode_count; ++index) {
    if (holder_counts[index] > 0 && do_modes_conflict(static_cast<LockMode>(index), mode)) {
      first_rank = granted_rank;
    }
  }
  for (auto entry = queue.lower_bound({first_rank, 0});
       entry != queue.end() && entry->first.first < rank; ++entry) {
    if (is_conflicting(entry->second->request, mode, owner)) {
      return true;
    }
  }
  return false;
}

std::optional<std::string_view> LockQueues::find_blocked_key(KeyRange range, LockMode mode,
                                                             LockId owner, LockRank rank) const {
  return find_segment_key(segments_, range, [&](const Segment& segment) {
    return segment.is_blocked(mode, owner, rank);
  });
}

bool LockQueues::is_blocked(const LockRequest& request, LockRank rank) const {
  return std::ranges::any_of(request.intervals, [&](const KeyInterval& interval) {
    return is_blocked({interval.begin, interval.end}, request.mode, request.get_owner(), rank);
  });
}

std::optional<std::string_view> LockQueues::find_held_key(
    KeyRange range, absl::FunctionRef<bool(const LockRequest&)> is_selected) const {
  return find_segment_key(segments_, range, [is_selected](const Segment& segment) {
    return std::any_of(
        segment.queue.begin(), segment.queue.lower_bound({front_rank, 0}),
        [is_selected](const auto& entry) { return is_selected(entry.second->request); });
  });
}

void LockQueues::visit_first_blockers(const QueuedLock& lock,
                                      absl::FunctionRef<void(const LockRequest&)> visit) const {
  visit_segments(segments_, lock.request, [&](const Segment& segment) {
    for (auto entry = segment.queue.begin(); entry->first.first < lock.rank; ++entry) {
      if (is_conflicting(entry->second->request, lock.request.mode, lock.request.get_owner())) {
        visit(entry->second->request);
        return;
      }
    }
  });
}

std::size_t LockQueues::get_encoded_size_of(LockId owner) const {
  std::size_t size = 0;
  for (const QueuedLock* lock : list_locks_of(owner)) {
    size += get_max_encoded_size(lock->request);
  }
  return size;
}

void LockQueues::visit_waiters(const QueuedLock& lock, bool includes_indirect,
                               absl::FunctionRef<void(const QueuedLock&)> visit) const {
  if (lock.request.kind == LockKind::probe) {
    return;
  }
  visit_segments(segments_, lock.request, [&](const Segment& segment) {
    // Every later request waits for this one, if `lock` can block it at all.
    const LockRequest* exclusive_waiter = nullptr;
    for (auto entry = segment.queue.lower_bound({lock.rank + 1, 0}); entry != segment.queue.end();
         ++entry) {
      const QueuedLock& waiter = *entry->second;
      const LockRequest& request = waiter.request;
      if (!is_conflicting(lock.request, request.mode, request.get_owner())) {
        continue;
      }
      visit(waiter);
      if (includes_indirect || waiter.rank == front_rank ||
          request.mode < std::max(lock.request.mode, LockMode::exclusive)) {
        continue;
      }
      // A request does not wait for its own owner, so it takes two owners to block all.
      if (exclusive_waiter != nullptr && exclusive_waiter->get_owner() != request.get_owner()) {
        break;
      }
      exclusive_waiter = &request;
    }
  });
}

}  // namespace quorate

#include "transaction/locks/held_locks.h"

#include <algorithm>

namespace quorate {

void HeldLocks::add_lock(HeldLock lock) {
  const std::uint64_t position = lock.handle->get_number();
  HeldLock& added = locks_[position] = std::move(lock);
  for (std::size_t index = 0; index < added.request.intervals.size(); ++index) {
    const KeyInterval& interval = added.request.intervals[index];
    if (interval.is_single_key()) {
      keys_.try_emplace({interval.begin, added.request.get_mode(index)}, &added);
    } else {
      add_range(interval, added.request.get_mode(index), added);
    }
  }
}

void HeldLocks::add_range(const KeyInterval& interval, LockMode mode, HeldLock& lock) {
  for (RangeStart start(mode, interval.begin); start.second < interval.end;) {
    const auto next = ranges_.upper_bound(start);
    auto range = next == ranges_.begin() ? ranges_.end() : std::prev(next);
    if (range == ranges_.end() || range->first.first != mode || range->second.end <= start.second) {
      const bool is_cut = next != ranges_.end() && next->first < RangeStart(mode, interval.end);
      range =
          ranges_.emplace(start, Range{is_cut ? next->first.second : interval.end, &lock}).first;
    }
    start.second = range->second.end;
  }
}

void HeldLocks::remove_from_indexes(const HeldLock& lock) {
  for (std::size_t index = 0; index < lock.request.intervals.size(); ++index) {
    const KeyInterval& interval = lock.request.intervals[index];
    const LockMode mode = lock.request.get_mode(index);
    if (interval.is_single_key()) {
      if (const auto key = keys_.find({interval.begin, mode});
          key != keys_.end() && key->second == &lock) {
        keys_.erase(key);
      }
      continue;
    }
    const auto end = ranges_.lower_bound({mode, interval.end});
    for (auto range = ranges_.lower_bound({mode, interval.begin}); range != end;) {
      range = range->second.lock == &lock ? ranges_.erase(range) : std::next(range);
    }
  }
}

HeldLock* HeldLocks::find_lock(std::string_view key, LockMode mode) const {
  if (const auto found = keys_.lower_bound({key, mode});
      found != keys_.end() && found->first.first == key) {
    return found->second;
  }
  // Each step searches the ranges of one mode.
  for (auto first = ranges_.lower_bound({mode, {}}); first != ranges_.end();) {
    const LockMode held_mode = first->first.first;
    const auto next = ranges_.upper_bound({held_mode, std::string(key)});
    if (next != first && key < std::prev(next)->second.end) {
      return std::prev(next)->second.lock;
    }
    first = ranges_.upper_bound({held_mode, std::string(key_space_end)});
  }
  return nullptr;
}

bool HeldLocks::has_used_lock(std::string_view key, LockMode mode) const {
  const HeldLock* lock = find_lock(key, mode);
  // Among the table lock modes, `share` alone does not exclude all that a lower one does.
  if (lock != nullptr && lock->request.mode == LockMode::share && mode != LockMode::share &&
      do_modes_conflict(mode, LockMode::share)) {
    lock = find_lock(key, LockMode::share_row_exclusive);
  }
  return lock != nullptr && lock->is_used;
}

bool HeldLocks::use_lock(std::string_view key, LockMode mode) {
  HeldLock* lock = find_lock(key, mode);
  if (lock != nullptr) {
    lock->is_used = true;
  }
  return lock != nullptr;
}

bool HeldLocks::use_equal_lock(const LockRequest& request) {
  for (auto& [position, lock] : locks_) {
    if (lock.request.kind == request.kind && lock.request.mode == request.mode &&
        lock.request.intervals == request.intervals) {
      lock.is_used = true;
      return true;
    }
  }
  return false;
}

void HeldLocks::erase_locks_after(std::uint64_t position, bool keeps_used_locks) {
  for (auto lock = locks_.upper_bound(position); lock != locks_.end();) {
    if (keeps_used_locks && lock->second.is_used) {
      ++lock;
    } else {
      remove_from_indexes(lock->second);
      lock = locks_.erase(lock);
    }
  }
}

void HeldLocks::mark_unused_after(std::uint64_t position) {
  for (auto lock = locks_.upper_bound(position); lock != locks_.end(); ++lock) {
    lock->second.is_used = false;
  }
}

}  // namespace quorate

#include "transaction/locks/held_locks.h"

#include <algorithm>

namespace quorate {

void append_interval(LockRequest& request, KeyInterval keys, LockMode mode) {
  request.mode = request.intervals.empty() ? mode : std::max(request.mode, mode);
  request.intervals.push_back(std::move(keys));
  if (request.kind > LockKind::probe) {
    request.interval_modes.push_back(mode);
  }
}

void HeldLocks::add_lock(HeldLock lock) {
  const std::uint64_t position = lock.handle->get_number();
  add_lock(std::move(lock), position);
}

void HeldLocks::add_lock(HeldLock lock, std::uint64_t position) {
  const HeldLock& added = locks_[position] = std::move(lock);
  for (std::size_t index = 0; index < added.request.intervals.size(); ++index) {
    const KeyInterval& interval = added.request.intervals[index];
    const LockMode mode = added.request.get_mode(index);
    if (interval.is_single_key()) {
      keys_.try_emplace({interval.begin, mode}, Location{&added, index});
    } else {
      add_range(interval, mode, {&added, index});
    }
  }
}

void HeldLocks::add_range(const KeyInterval& interval, LockMode mode, Location location) {
  for (RangeStart start(mode, interval.begin); start.second < interval.end;) {
    const auto next = ranges_.upper_bound(start);
    auto range = next == ranges_.begin() ? ranges_.end() : std::prev(next);
    if (range == ranges_.end() || range->first.first != mode || range->second.end <= start.second) {
      const bool is_cut = next != ranges_.end() && next->first < RangeStart(mode, interval.end);
      range =
          ranges_.emplace(start, Range{is_cut ? next->first.second : interval.end, location}).first;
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
          key != keys_.end() && key->second.lock == &lock) {
        keys_.erase(key);
      }
      continue;
    }
    const auto end = ranges_.lower_bound({mode, interval.end});
    for (auto range = ranges_.lower_bound({mode, interval.begin}); range != end;) {
      range = range->second.location.lock == &lock ? ranges_.erase(range) : std::next(range);
    }
  }
}

HeldLocks::Location HeldLocks::find_interval(std::string_view key, LockMode mode) const {
  if (const auto found = keys_.lower_bound({key, mode});
      found != keys_.end() && found->first.first == key) {
    return found->second;
  }
  // Each step searches the ranges of one mode.
  for (auto first = ranges_.lower_bound({mode, {}}); first != ranges_.end();) {
    const LockMode held_mode = first->first.first;
    const auto next = ranges_.upper_bound({held_mode, std::string(key)});
    if (next != first && key < std::prev(next)->second.end) {
      return std::prev(next)->second.location;
    }
    first = ranges_.upper_bound({held_mode, std::string(key_space_end)});
  }
  return {};
}

HeldLocks::Location HeldLocks::find_key(std::string_view key, LockMode mode) const {
  const Location location = find_interval(key, mode);
  // Among the table lock modes, `share` alone does not exclude all that a lower one does.
  if (location.lock != nullptr &&
      location.lock->request.get_mode(location.index) == LockMode::share &&
      mode != LockMode::share && do_modes_conflict(mode, LockMode::share)) {
    return find_interval(key, LockMode::share_row_exclusive);
  }
  return location;
}

HeldLocks::Location HeldLocks::find_lock(const KeyInterval& keys, LockMode mode) const {
  const Location location = find_key(keys.begin, mode);
  return location.lock != nullptr &&
                 keys.end <= location.lock->request.intervals[location.index].end
             ? location
             : Location();
}

std::vector<HeldLock> HeldLocks::take_locks_after(std::uint64_t position) {
  std::vector<HeldLock> taken_locks;
  for (auto lock = locks_.upper_bound(position); lock != locks_.end(); lock = locks_.erase(lock)) {
    remove_from_indexes(lock->second);
    taken_locks.push_back(std::move(lock->second));
  }
  return taken_locks;
}

}  // namespace quorate

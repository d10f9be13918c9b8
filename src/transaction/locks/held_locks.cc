#include "transaction/locks/held_locks.h"

#include <algorithm>
#include <ranges>

namespace quorate {
namespace {

// A request is one log entry.
constexpr std::size_t max_cancelled_key_size = std::size_t{256} << 10U;

}  // namespace

void HeldLocks::add_lock(HeldLock lock) {
  const std::uint64_t position = lock.handle->get_number();
  add_to_indexes(locks_[position] = std::move(lock));
}

void HeldLocks::add_to_indexes(HeldLock& lock) {
  for (std::size_t index = 0; index < lock.request.intervals.size(); ++index) {
    const KeyInterval& interval = lock.request.intervals[index];
    const LockMode mode = lock.request.get_mode(index);
    if (!interval.is_single_key()) {
      add_range(interval, mode, {&lock, index});
    } else if (const auto [key, is_new] =
                   keys_.try_emplace({interval.begin, mode}, Location{&lock, index});
               !is_new && key->second.has_use_position(HeldLock::unused)) {
      keys_.erase(key);
      keys_.try_emplace({interval.begin, mode}, Location{&lock, index});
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

void HeldLocks::remove_from_indexes(HeldLock& lock) {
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
  unconfirmed_count_ -= std::ranges::count(lock.use_positions, HeldLock::unused) +
                        std::ranges::count(lock.use_positions, HeldLock::pending);
  if (lock.used_count > 0) {
    const auto is_of_lock = [&lock](const Location& location) { return location.lock == &lock; };
    std::erase_if(pending_intervals_, is_of_lock);
    std::erase_if(confirmed_intervals_, is_of_lock);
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

HeldLocks::Location HeldLocks::find_table_interval(std::string_view key, LockMode mode) const {
  const Location location = find_interval(key, mode);
  // Among the table lock modes, `share` alone does not exclude all that a lower one does.
  if (location.lock != nullptr && location.lock->request.mode == LockMode::share &&
      mode != LockMode::share && do_modes_conflict(mode, LockMode::share)) {
    return find_interval(key, LockMode::share_row_exclusive);
  }
  return location;
}

bool HeldLocks::has_used_lock(std::string_view key, LockMode mode) const {
  const Location location = find_table_interval(key, mode);
  return location.lock != nullptr && !location.has_use_position(HeldLock::unused);
}

bool HeldLocks::has_confirmed_lock(std::string_view key, LockMode mode) const {
  const Location location = find_interval(key, mode);
  return location.lock != nullptr && !location.has_use_position(HeldLock::unused) &&
         !location.has_use_position(HeldLock::pending);
}

void HeldLocks::set_use_position(Location location, std::uint64_t position) {
  const auto is_unconfirmed = [](std::uint64_t value) {
    return value == HeldLock::unused || value == HeldLock::pending;
  };
  HeldLock& lock = *location.lock;
  const std::uint64_t previous = std::exchange(lock.use_positions[location.index], position);
  unconfirmed_count_ += (is_unconfirmed(position) ? 1 : 0) - (is_unconfirmed(previous) ? 1 : 0);
  lock.used_count +=
      (position != HeldLock::unused ? 1 : 0) - (previous != HeldLock::unused ? 1 : 0);
}

void HeldLocks::use_interval(Location location) {
  if (location.has_use_position(HeldLock::unused)) {
    set_use_position(location, HeldLock::pending);
    pending_intervals_.push_back(location);
  }
}

bool HeldLocks::use_lock(std::string_view key, LockMode mode) {
  const Location location = find_interval(key, mode);
  if (location.lock != nullptr) {
    use_interval(location);
  }
  return location.lock != nullptr;
}

bool HeldLocks::use_retained_lock(std::string_view key, LockMode mode) {
  const Location location = find_table_interval(key, mode);
  if (location.lock == nullptr ||
      (!location.lock->use_positions.empty() && location.lock->used_count == 0)) {
    return false;
  }
  use_interval(location);
  return true;
}

bool HeldLocks::use_equal_lock(const LockRequest& request) {
  for (auto& [position, lock] : locks_) {
    if (lock.request.kind == request.kind && lock.request.mode == request.mode &&
        lock.request.intervals == request.intervals) {
      for (std::size_t index = 0; index < request.intervals.size(); ++index) {
        use_interval({&lock, index});
      }
      return true;
    }
  }
  return false;
}

void HeldLocks::erase_locks_after(std::uint64_t position,
                                  const std::set<std::uint64_t>& kept_positions) {
  for (; !confirmed_intervals_.empty(); confirmed_intervals_.pop_back()) {
    const Location location = confirmed_intervals_.back();
    if (location.lock->use_positions[location.index] <= position) {
      break;
    }
    set_use_position(location, HeldLock::unused);
  }
  last_use_position_ = std::min(last_use_position_, position);
  for (auto lock = locks_.upper_bound(position); lock != locks_.end();) {
    if (kept_positions.contains(lock->first)) {
      ++lock;
    } else {
      remove_from_indexes(lock->second);
      lock = locks_.erase(lock);
    }
  }
}

void HeldLocks::mark_unused_after(std::uint64_t position) {
  for (auto& [number, lock] : std::ranges::subrange(locks_.upper_bound(position), locks_.end())) {
    lock.use_positions.assign(lock.request.intervals.size(), HeldLock::unused);
    unconfirmed_count_ += lock.use_positions.size();
  }
}

void HeldLocks::confirm_pending_keys(std::uint64_t use_position) {
  for (const Location location : std::exchange(pending_intervals_, {})) {
    set_use_position(location, use_position);
    if (use_position != permanent_use) {
      confirmed_intervals_.push_back(location);
      last_use_position_ = use_position;
    }
  }
}

void HeldLocks::cancel_pending_keys(LockRequest* request) {
  std::size_t key_size = 0;
  std::erase_if(pending_intervals_, [&](const Location location) {
    if (request != nullptr) {
      const KeyInterval& interval = location.lock->request.intervals[location.index];
      key_size += interval.begin.size();
      if (!interval.is_single_key() || key_size > max_cancelled_key_size) {
        return false;
      }
      request->intervals.push_back(interval);
      if (!request->interval_modes.empty()) {
        request->interval_modes.push_back(location.lock->request.get_mode(location.index));
        request->mode = std::max(request->mode, request->interval_modes.back());
      }
    }
    set_use_position(location, HeldLock::unused);
    return true;
  });
}

void HeldLocks::erase_unused_locks(std::uint64_t position) {
  for (auto entry = locks_.upper_bound(position); entry != locks_.end();) {
    if (HeldLock& lock = entry->second; lock.use_positions.empty() || lock.used_count > 0) {
      ++entry;
    } else {
      remove_from_indexes(lock);
      entry = locks_.erase(entry);
    }
  }
}

std::optional<LockRequest> HeldLocks::make_used_request(const HeldLock& lock) {
  if (lock.used_count == lock.use_positions.size()) {
    return std::nullopt;
  }
  LockRequest request{.kind = lock.request.kind, .mode = lock.request.mode};
  for (std::size_t index = 0; index < lock.use_positions.size(); ++index) {
    if (lock.use_positions[index] != HeldLock::unused) {
      request.intervals.push_back(lock.request.intervals[index]);
      if (!lock.request.interval_modes.empty()) {
        request.interval_modes.push_back(lock.request.interval_modes[index]);
      }
    }
  }
  if (!request.interval_modes.empty()) {
    request.mode = std::ranges::max(request.interval_modes);
  }
  return request;
}

void HeldLocks::narrow_lock(HeldLock& lock, std::unique_ptr<LockHandle> handle,
                            LockRequest request) {
  std::vector<std::size_t> new_indexes;
  for (std::size_t used_count = 0; const std::uint64_t position : lock.use_positions) {
    new_indexes.push_back(used_count);
    used_count += position != HeldLock::unused ? 1 : 0;
  }
  for (std::vector<Location>* locations : {&pending_intervals_, &confirmed_intervals_}) {
    for (Location& location : *locations) {
      location.index = location.lock == &lock ? new_indexes[location.index] : location.index;
    }
  }
  // Both lists must keep the lock's intervals.
  lock.used_count = 0;
  remove_from_indexes(lock);
  std::erase(lock.use_positions, HeldLock::unused);
  lock.used_count = lock.use_positions.size();
  unconfirmed_count_ += std::ranges::count(lock.use_positions, HeldLock::pending);
  lock.handle = std::move(handle);
  lock.request = std::move(request);
  add_to_indexes(lock);
}

void HeldLocks::finish_retry(std::uint64_t position) {
  for (auto& [number, lock] : std::ranges::subrange(locks_.upper_bound(position), locks_.end())) {
    lock.use_positions = std::vector<std::uint64_t>();
    lock.used_count = 0;
  }
  pending_intervals_.clear();
  confirmed_intervals_.clear();
  unconfirmed_count_ = 0;
}

}  // namespace quorate

#include "transaction/locks/reserved_locks.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

namespace quorate {

void ReservedLocks::add_lock(HeldLock lock) {
  if (is_empty()) {
    start_position_ = lock_client_.reserve_number();
  }
  locks_.add_lock(std::move(lock), lock_client_.reserve_number());
}

void ReservedLocks::reserve_held_locks(std::uint64_t position) {
  std::set<const LockHandle*> reserved_handles;
  for (const auto& [number, lock] : locks_.get_locks()) {
    reserved_handles.insert(lock.handle.get());
  }
  for (HeldLock& lock : held_locks_.take_locks_after(position)) {
    if (!reserved_handles.contains(lock.handle.get())) {
      add_lock(std::move(lock));
    }
  }
}

LockRequest ReservedLocks::find_missing_keys(const LockRequest& request) const {
  LockRequest missing{.kind = request.kind};
  for (std::size_t index = 0; index < request.intervals.size(); ++index) {
    if (!covers_keys(request.intervals[index], request.get_mode(index))) {
      append_interval(missing, request.intervals[index], request.get_mode(index));
    }
  }
  return missing;
}

void ReservedLocks::use_keys(const LockRequest& request) {
  std::map<const HeldLock*, std::set<std::size_t>> used_indexes;
  for (std::size_t index = 0; index < request.intervals.size(); ++index) {
    const KeyInterval& keys = request.intervals[index];
    if (const HeldLocks::Location location = locks_.find_lock(keys, request.get_mode(index));
        location.lock != nullptr &&
        held_locks_.find_lock(keys, request.get_mode(index)).lock == nullptr) {
      used_indexes[location.lock].insert(location.index);
    }
  }
  for (const auto& [lock, indexes] : used_indexes) {
    throw_if_lock_failed(lock->handle->get_ticket().state);
    HeldLock part{lock->handle, {.kind = lock->request.kind}};
    for (const std::size_t index : indexes) {
      append_interval(part.request, lock->request.intervals[index], lock->request.get_mode(index));
    }
    held_locks_.add_lock(std::move(part), lock_client_.reserve_number());
  }
}

std::vector<std::vector<bool>> ReservedLocks::list_uses() const {
  std::set<std::tuple<const LockHandle*, std::string_view, LockMode>> used_intervals;
  const HeldLocks::LockMap& held = held_locks_.get_locks();
  for (const auto& [position, part] :
       std::ranges::subrange(held.upper_bound(start_position_), held.end())) {
    for (std::size_t index = 0; index < part.request.intervals.size(); ++index) {
      used_intervals.emplace(part.handle.get(), part.request.intervals[index].begin,
                             part.request.get_mode(index));
    }
  }
  std::vector<std::vector<bool>> uses;
  for (const auto& [position, lock] : locks_.get_locks()) {
    std::vector<bool>& is_used = uses.emplace_back();
    for (std::size_t index = 0; index < lock.request.intervals.size(); ++index) {
      is_used.push_back(used_intervals.contains(
          {lock.handle.get(), lock.request.intervals[index].begin, lock.request.get_mode(index)}));
    }
  }
  return uses;
}

bool ReservedLocks::has_unused_keys() const {
  return !is_empty() && std::ranges::any_of(list_uses(), [](const std::vector<bool>& is_used) {
    return std::ranges::count(is_used, false) > 0;
  });
}

LockRequest ReservedLocks::release_unused_keys() {
  LockRequest released{.kind = LockKind::modification};
  if (is_empty()) {
    return released;
  }
  const std::vector<std::vector<bool>> uses = list_uses();
  // The locks that keep used keys, each with those keys.
  std::vector<std::pair<HeldLock, LockRequest>> used_locks;
  for (std::size_t lock_index = 0; HeldLock & lock : locks_.take_locks_after(0)) {
    LockRequest used_part{.kind = lock.request.kind};
    for (std::size_t index = 0; const bool is_used : uses[lock_index++]) {
      if (is_used || lock.request.kind == LockKind::modification) {
        append_interval(is_used ? used_part : released, lock.request.intervals[index],
                        lock.request.get_mode(index));
      }
      ++index;
    }
    if (!used_part.intervals.empty()) {
      used_locks.emplace_back(std::move(lock), std::move(used_part));
    }
  }
  for (auto& [lock, used_part] : used_locks) {
    // Otherwise the whole lock stays held, and is no longer reserved.
    if (used_part.intervals.size() == lock.request.intervals.size() ||
        try_narrow_lock(lock, std::move(used_part))) {
      locks_.add_lock(std::move(lock), lock_client_.reserve_number());
    }
  }
  return released;
}

// The sequencer releases whole requests, so the part is requested again first.
bool ReservedLocks::try_narrow_lock(HeldLock& lock, LockRequest used_part) {
  const std::shared_ptr<LockHandle> handle =
      requester_.submit_request({used_part, LockWaitPolicy::no_wait});
  // If the first grant has ended, the keys may have had another holder in between.
  if (requester_.wait_for_decision(*handle) != LockState::granted || !lock.handle->is_granted()) {
    return false;
  }
  HeldLocks::LockMap& held = held_locks_.get_locks();
  for (auto& [position, part] :
       std::ranges::subrange(held.upper_bound(start_position_), held.end())) {
    part.handle = part.handle == lock.handle ? handle : part.handle;
  }
  lock = {handle, std::move(used_part)};
  return true;
}

}  // namespace quorate

#include "locking/lock_queues.h"

#include <algorithm>

namespace quorate {
namespace {

std::size_t get_max_encoded_size(const LockRequest& request) {
  constexpr std::size_t max_scalar_size = 96;
  constexpr std::size_t max_lengths_and_mode_size = 5;
  std::size_t size = max_scalar_size + request.node_name.size();
  for (const KeyInterval& interval : request.intervals) {
    size += max_lengths_and_mode_size + interval.begin.size() + interval.end.size();
  }
  return size;
}

bool can_block(const LockRequest& earlier, LockId owner) {
  return earlier.kind != LockKind::probe && earlier.get_owner() != owner;
}

KeyRange make_range(const KeyInterval& interval) {
  return {interval.begin, interval.is_single_key() ? std::string_view() : interval.end};
}

// Precondition: `key` is not less than range.begin.
bool is_before_end(std::string_view key, KeyRange range) {
  return range.end.empty() ? key == range.begin : key < range.end;
}

auto find_segments(auto& segments, KeyRange range) {
  const auto next = segments.upper_bound(range.begin);
  return std::pair(next == segments.begin() ? next : std::prev(next),
                   range.end <= range.begin ? next : segments.lower_bound(range.end));
}

}  // namespace

std::size_t LockQueues::Queues::insert_slot(const Slot& slot, const QueuedLock& lock) {
  if (slot.rank != granted_rank) {
    waiting_slots.emplace(slot, &lock);
  }
  return slots_by_mode[static_cast<std::size_t>(slot.mode)].emplace(slot, &lock).second ? 1 : 0;
}

std::size_t LockQueues::Queues::erase_slot(const Slot& slot) {
  waiting_slots.erase(slot);
  return slots_by_mode[static_cast<std::size_t>(slot.mode)].erase(slot);
}

std::size_t LockQueues::Queues::count_slots() const {
  std::size_t slot_count = 0;
  for (const SlotMap& slots : slots_by_mode) {
    slot_count += slots.size();
  }
  return slot_count;
}

std::optional<std::string_view> LockQueues::Queues::find_conflict(
    KeyRange range, LockMode mode, LockRank rank, RequestPredicate is_selected) const {
  for (std::size_t mode_index = 0; mode_index < lock_mode_count; ++mode_index) {
    const SlotMap& slots = slots_by_mode[mode_index];
    if (slots.empty() || !do_modes_conflict(static_cast<LockMode>(mode_index), mode)) {
      continue;
    }
    for (auto entry = slots.lower_bound({range.begin});
         entry != slots.end() && is_before_end(entry->first.key, range);) {
      if (entry->first.rank >= rank) {
        entry = slots.lower_bound({entry->first.key, back_rank});
      } else if (is_selected(entry->second->request)) {
        return entry->first.key;
      } else {
        ++entry;
      }
    }
  }
  return std::nullopt;
}

void LockQueues::Queues::visit_waiters(KeyRange range, LockMode mode, const QueuedLock& lock,
                                       bool includes_indirect,
                                       absl::FunctionRef<void(const QueuedLock&)> visit) const {
  // Every later request for its key waits for this one, if `lock` can block it at all.
  auto exclusive_waiter = waiting_slots.end();
  for (auto next = waiting_slots.lower_bound({range.begin, lock.rank + 1});
       next != waiting_slots.end() && is_before_end(next->first.key, range);) {
    const auto entry = next++;
    const auto& [slot, waiter] = *entry;
    const LockId owner = waiter->request.get_owner();
    if (slot.rank <= lock.rank || !do_modes_conflict(mode, slot.mode) ||
        !can_block(lock.request, owner)) {
      continue;
    }
    visit(*waiter);
    if (includes_indirect || slot.rank == front_rank ||
        slot.mode < std::max(mode, LockMode::exclusive)) {
      continue;
    }
    // A request does not wait for its own owner, so it takes two owners to block all.
    if (exclusive_waiter != waiting_slots.end() && exclusive_waiter->first.key == slot.key &&
        exclusive_waiter->second->request.get_owner() != owner) {
      next = waiting_slots.lower_bound({slot.key, back_rank});
    }
    exclusive_waiter = entry;
  }
}

const QueuedLock& LockQueues::insert_lock(LockRequest request, LockRank rank) {
  QueuedLock& lock = locks_[request.id];
  ++last_arrival_index_;
  lock = {std::move(request), std::min(rank, last_arrival_index_), last_arrival_index_};
  encoded_size_ += get_max_encoded_size(lock.request);
  for (const KeyInterval& interval : lock.request.intervals) {
    if (!interval.is_single_key()) {
      add_bound(interval.begin);
      add_bound(interval.end);
    }
  }
  link_lock(lock);
  return lock;
}

void LockQueues::erase_lock(const QueuedLock& lock) {
  unlink_lock(lock);
  for (const KeyInterval& interval : lock.request.intervals) {
    if (!interval.is_single_key()) {
      remove_bound(interval.begin);
      remove_bound(interval.end);
    }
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
    segment->second.queue = std::prev(segment)->second.queue;
    slot_count_ += segment->second.queue.count_slots();
  }
  ++segment->second.bound_count;
}

std::size_t LockQueues::count_added_slots(const LockRequest& request, std::size_t max_count) const {
  std::size_t slot_count = 0;
  for (const KeyInterval& interval : request.intervals) {
    if (interval.is_single_key()) {
      continue;
    }
    // A new bound copies the queue of the segment that it divides.
    for (const std::string* key : {&interval.begin, &interval.end}) {
      const auto next = segments_.upper_bound(*key);
      if (next != segments_.begin() && std::prev(next)->first != *key) {
        slot_count += std::prev(next)->second.queue.count_slots();
      }
    }
    for (auto [segment, end] = find_segments(segments_, make_range(interval));
         segment != end && slot_count < max_count; ++segment) {
      ++slot_count;
    }
  }
  return slot_count;
}

// Without a bound, a segment's queue equals its predecessor's.
void LockQueues::remove_bound(const std::string& key) {
  if (const auto segment = segments_.find(key); --segment->second.bound_count == 0) {
    slot_count_ -= segment->second.queue.count_slots();
    segments_.erase(segment);
  }
}

void LockQueues::visit_slots(const QueuedLock& lock,
                             absl::FunctionRef<void(Queues&, const Slot&)> visit) {
  for (std::size_t index = 0; index < lock.request.intervals.size(); ++index) {
    const KeyRange range = make_range(lock.request.intervals[index]);
    const LockMode mode = lock.request.get_mode(index);
    if (range.end.empty()) {
      visit(key_queues_, {range.begin, lock.rank, lock.arrival_index, mode});
      continue;
    }
    for (auto [segment, end] = find_segments(segments_, range); segment != end; ++segment) {
      visit(segment->second.queue, {{}, lock.rank, lock.arrival_index, mode});
    }
  }
}

void LockQueues::link_lock(const QueuedLock& lock) {
  locks_by_owner_[{lock.request.get_owner(), {lock.rank, lock.arrival_index}}] = &lock;
  visit_slots(lock, [&](Queues& queues, const Slot& slot) {
    const std::size_t inserted_count = queues.insert_slot(slot, lock);
    slot_count_ += &queues == &key_queues_ ? 0 : inserted_count;
  });
}

void LockQueues::unlink_lock(const QueuedLock& lock) {
  locks_by_owner_.erase({lock.request.get_owner(), {lock.rank, lock.arrival_index}});
  visit_slots(lock, [&](Queues& queues, const Slot& slot) {
    const std::size_t erased_count = queues.erase_slot(slot);
    slot_count_ -= &queues == &key_queues_ ? 0 : erased_count;
  });
}

const QueuedLock* LockQueues::find_lock(LockId id) const {
  const auto found = locks_.find(id);
  return found == locks_.end() ? nullptr : &found->second;
}

std::vector<const QueuedLock*> LockQueues::list_locks_by_rank() const {
  std::vector<const QueuedLock*> locks;
  locks.reserve(locks_.size());
  for (const auto& [id, lock] : locks_) {
    locks.push_back(&lock);
  }
  std::ranges::sort(locks, {}, [](const QueuedLock* lock) {
    return QueuePosition(lock->rank, lock->arrival_index);
  });
  return locks;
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

std::optional<std::string_view> LockQueues::find_conflict(KeyRange range, LockMode mode,
                                                          LockRank rank,
                                                          RequestPredicate is_selected) const {
  for (auto [segment, end] = find_segments(segments_, range); segment != end; ++segment) {
    if (segment->second.queue.find_conflict({{}, {}}, mode, rank, is_selected)) {
      return std::max<std::string_view>(range.begin, segment->first);
    }
  }
  return key_queues_.find_conflict(range, mode, rank, is_selected);
}

bool LockQueues::is_held_by(std::string_view key, LockId owner) const {
  const auto is_own = [owner](const LockRequest& holder) { return holder.get_owner() == owner; };
  // This mode conflicts with all.
  return find_held_key({key, {}}, LockMode::access_exclusive, is_own).has_value();
}

bool LockQueues::is_blocked(KeyRange range, LockMode mode, LockId owner, LockRank rank) const {
  const auto is_selected = [owner](const LockRequest& other) { return can_block(other, owner); };
  return find_conflict(range, mode, rank, is_selected).has_value();
}

bool LockQueues::is_blocked(const LockRequest& request, LockRank rank) const {
  for (std::size_t index = 0; index < request.intervals.size(); ++index) {
    if (is_blocked(make_range(request.intervals[index]), request.get_mode(index),
                   request.get_owner(), rank)) {
      return true;
    }
  }
  return false;
}

bool LockQueues::has_independent_blocker(KeyRange range, LockMode mode, LockId owner,
                                         DependencyCache& cache) const {
  const auto is_own = [owner](const LockRequest& holder) { return holder.get_owner() == owner; };
  const auto waits_for_owner = [&](const LockRequest& waiter) {
    const auto [entry, is_new] = cache.try_emplace(waiter.id, false);
    for (std::size_t index = 0; is_new && !entry->second && index < waiter.intervals.size();
         ++index) {
      entry->second =
          find_held_key(make_range(waiter.intervals[index]), waiter.get_mode(index), is_own)
              .has_value();
    }
    return entry->second;
  };
  const auto is_independent = [&](const LockRequest& other) {
    return can_block(other, owner) && !waits_for_owner(other);
  };
  return is_blocked(range, mode, owner, front_rank) ||
         find_conflict(range, mode, back_rank, is_independent).has_value();
}

bool LockQueues::has_independent_blocker(const LockRequest& request) const {
  DependencyCache cache;
  for (std::size_t index = 0; index < request.intervals.size(); ++index) {
    if (has_independent_blocker(make_range(request.intervals[index]), request.get_mode(index),
                                request.get_owner(), cache)) {
      return true;
    }
  }
  return false;
}

bool LockQueues::is_still_blocked(const QueuedLock& lock) const {
  const LockRequest& request = lock.request;
  std::size_t& index = lock.blocked_interval_index;
  for (std::size_t count = 0; count < request.intervals.size(); ++count) {
    if (is_blocked(make_range(request.intervals[index]), request.get_mode(index),
                   request.get_owner(), lock.rank)) {
      return true;
    }
    index = (index + 1) % request.intervals.size();
  }
  return false;
}

void LockQueues::visit_blockers(const QueuedLock& lock, bool visits_only_first,
                                absl::FunctionRef<void(const LockRequest&)> visit) const {
  const LockRequest& request = lock.request;
  const auto try_visit = [&](const LockRequest& other) {
    const bool is_blocker = can_block(other, request.get_owner());
    if (is_blocker) {
      visit(other);
    }
    return is_blocker && visits_only_first;
  };
  for (std::size_t index = 0; index < request.intervals.size(); ++index) {
    for (const LockRank rank : {std::min(front_rank, lock.rank), lock.rank}) {
      if (find_conflict(make_range(request.intervals[index]), request.get_mode(index), rank,
                        try_visit)) {
        break;
      }
    }
  }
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
  // Consecutive keys usually lie in one segment.
  std::pair<const Segment*, LockMode> previous;
  for (std::size_t index = 0; index < lock.request.intervals.size(); ++index) {
    const KeyRange range = make_range(lock.request.intervals[index]);
    const LockMode mode = lock.request.get_mode(index);
    key_queues_.visit_waiters(range, mode, lock, includes_indirect, visit);
    for (auto [segment, end] = find_segments(segments_, range); segment != end; ++segment) {
      if (const std::pair current(&segment->second, mode);
          std::exchange(previous, current) != current) {
        segment->second.queue.visit_waiters({{}, {}}, mode, lock, includes_indirect, visit);
      }
    }
  }
}

}  // namespace quorate

#include "locking/lock_table.h"

#include <algorithm>
#include <deque>
#include <tuple>

namespace quorate {
namespace {

constexpr std::size_t max_overtaking_candidate_count = 16;
constexpr int max_overtaken_count = 8;

bool is_small_retry_lock(const LockRequest& request) {
  constexpr std::size_t max_interval_count = 32;
  // The mode `removal` reserves the keys of a commit that has already waited for its turn.
  return request.is_for_retry() && request.mode != LockMode::removal &&
         request.intervals.size() <= max_interval_count;
}

// Whether its release may let a retry pass other waiters.
bool allows_overtaking(const LockRequest& holder) {
  return is_small_retry_lock(holder) || holder.is_sequencer_turn();
}

}  // namespace

void LockTable::acquire_lock(LockRequest request, bool may_wait, bool passes_waiters) {
  const LockId id = request.id;
  const LockId owner = request.get_owner();
  const auto is_held = [&](const KeyInterval& interval) {
    return queues_.is_held_by(interval.begin, owner);
  };
  const LockRank rank = passes_waiters || request.kind == LockKind::probe ||
                                (request.is_sequencer_turn() && request.kind == LockKind::write) ||
                                std::ranges::all_of(request.intervals, is_held)
                            ? front_rank
                            : back_rank;
  // If it could wait, break_cycle() would let it pass the requests that wait for its owner.
  const bool passes_dependents = !may_wait && request.kind == LockKind::modification;
  const bool is_blocked = queues_.is_blocked(request, rank) &&
                          (!passes_dependents || queues_.has_independent_blocker(request));
  if (is_blocked ? !may_wait : request.kind == LockKind::probe) {
    refuse_lock(id, is_blocked ? LockState::unavailable : LockState::released);
    return;
  }
  events_.push_back({id, is_blocked ? LockState::waiting : LockState::granted, request});
  queues_.insert_lock(std::move(request), is_blocked ? rank : granted_rank);
  if (is_blocked && rank == front_rank) {
    front_ids_.push_back(id);
  }
  owners_to_check_.insert(owner);
  restore_invariants();
  if (const QueuedLock* lock = is_blocked ? queues_.find_lock(id) : nullptr;
      lock != nullptr && !lock->is_granted() && is_small_retry_lock(lock->request)) {
    try_overtake_waiters(*lock);
  }
}

void LockTable::remove_lock(LockId id, LockState state) {
  if (const QueuedLock* lock = queues_.find_lock(id)) {
    std::vector<LockId> waiter_ids;
    if (lock->is_granted() && allows_overtaking(lock->request)) {
      queues_.visit_waiters(*lock, /*includes_indirect=*/true, [&](const QueuedLock& waiter) {
        if (waiter_ids.size() < max_overtaking_candidate_count &&
            is_small_retry_lock(waiter.request)) {
          waiter_ids.push_back(waiter.request.id);
        }
      });
    }
    erase_lock(*lock, state);
    restore_invariants();
    for (const LockId waiter_id : waiter_ids) {
      if (const QueuedLock* waiter = queues_.find_lock(waiter_id);
          waiter != nullptr && !waiter->is_granted()) {
        try_overtake_waiters(*waiter);
      }
    }
  }
}

bool LockTable::prefer_lock(LockId id) {
  const QueuedLock* lock = queues_.find_lock(id);
  if (lock == nullptr || lock->is_granted()) {
    return false;
  }
  if (!preferred_ids_.insert(id).second) {
    return true;
  }
  move_to_front(*lock);
  restore_invariants();
  lock = queues_.find_lock(id);
  return lock != nullptr && !lock->is_granted();
}

// A retry that waits for one of its keys would keep the queues of all others from moving. See
// journal/standard-workloads.md.
void LockTable::try_overtake_waiters(const QueuedLock& lock) {
  if (queues_.is_blocked(lock.request, front_rank)) {
    return;
  }
  std::set<LockId> blocker_ids;
  bool may_overtake = true;
  queues_.visit_blockers(lock, /*visits_only_first=*/false, [&](const LockRequest& blocker) {
    may_overtake = may_overtake && is_small_retry_lock(blocker) &&
                   overtaken_counts_[blocker.id] < max_overtaken_count;
    if (may_overtake) {
      blocker_ids.insert(blocker.id);
    }
  });
  if (may_overtake) {
    for (const LockId id : blocker_ids) {
      ++overtaken_counts_[id];
    }
    grant_lock(lock);
    restore_invariants();
  }
}

void LockTable::erase_lock(const QueuedLock& lock, LockState state) {
  events_.push_back({lock.request.id, state});
  queues_.visit_waiters(lock, /*includes_indirect=*/false,
                        [this](const QueuedLock& waiter) { add_grant_candidate(waiter); });
  overtaken_counts_.erase(lock.request.id);
  preferred_ids_.erase(lock.request.id);
  queues_.erase_lock(lock);
}

std::vector<LockId> LockTable::take_front_ids() {
  std::erase_if(front_ids_, [this](LockId id) {
    const QueuedLock* lock = queues_.find_lock(id);
    return lock == nullptr || lock->rank != front_rank;
  });
  return std::exchange(front_ids_, {});
}

void LockTable::move_to_front(const QueuedLock& lock) {
  queues_.set_rank(lock, front_rank);
  front_ids_.push_back(lock.request.id);
  add_grant_candidate(lock);
  owners_to_check_.insert(lock.request.get_owner());
}

void LockTable::add_grant_candidate(const QueuedLock& lock) {
  const LockRank rank = preferred_ids_.contains(lock.request.id) ? granted_rank : lock.rank;
  grant_candidates_[{rank, lock.arrival_index}] = lock.request.id;
}

void LockTable::restore_invariants() {
  while (!grant_candidates_.empty() || !owners_to_check_.empty()) {
    if (!grant_candidates_.empty()) {
      const QueuedLock* lock =
          queues_.find_lock(grant_candidates_.extract(grant_candidates_.begin()).mapped());
      if (lock->request.kind == LockKind::probe || !queues_.is_still_blocked(*lock)) {
        grant_lock(*lock);
      }
    } else if (const auto cycle = find_cycle(*owners_to_check_.begin()); !cycle.empty()) {
      break_cycle(cycle);
    } else {
      owners_to_check_.erase(owners_to_check_.begin());
    }
  }
}

void LockTable::grant_lock(const QueuedLock& lock) {
  if (lock.request.kind == LockKind::probe) {
    erase_lock(lock, LockState::released);
    return;
  }
  // Requests at the front begin to wait for it only now.
  owners_to_check_.insert(lock.request.get_owner());
  queues_.set_rank(lock, granted_rank);
  events_.push_back({lock.request.id, LockState::granted});
}

// Searches backwards, for those who wait for `owner`: behind a new request there is usually nobody,
// however long the queue in front of it is.
std::vector<LockTable::WaitEdge> LockTable::find_cycle(LockId owner) const {
  if (!queues_.is_waiting(owner)) {
    return {};
  }
  // For each owner found, the first edge of its path to `owner`.
  std::map<LockId, WaitEdge> edges;
  for (std::deque<LockId> frontier{owner}; !edges.contains(owner); frontier.pop_front()) {
    if (frontier.empty()) {
      return {};
    }
    for (const QueuedLock* blocker : queues_.list_locks_of(frontier.front())) {
      queues_.visit_waiters(*blocker, blocker->is_granted(), [&](const QueuedLock& waiter) {
        if (edges.try_emplace(waiter.request.get_owner(), WaitEdge{&waiter, blocker}).second) {
          frontier.push_back(waiter.request.get_owner());
        }
      });
    }
  }
  std::vector<WaitEdge> cycle{edges.at(owner)};
  while (cycle.back().blocker->request.get_owner() != owner) {
    cycle.push_back(edges.at(cycle.back().blocker->request.get_owner()));
  }
  return cycle;
}

// The remedies are in ascending order of harm. Only the last one fails a statement.
void LockTable::break_cycle(const std::vector<WaitEdge>& cycle) {
  for (const auto& [waiter, blocker] : cycle) {
    if (!blocker->is_granted()) {
      move_to_front(*waiter);
      return;
    }
  }
  // Without its references, a transaction may take its locks out of order. It repeats a request
  // that was waiting.
  const auto get_priority = [](const QueuedLock& lock) {
    const bool is_reference = lock.request.kind == LockKind::reference;
    return std::tuple(!is_reference, is_reference && !lock.is_granted(), lock.arrival_index);
  };
  const QueuedLock* latest_implicit = nullptr;
  for (const auto& [waiter, blocker] : cycle) {
    for (const QueuedLock* lock : {waiter, blocker}) {
      if (lock->request.is_preemptible(lock->is_granted()) &&
          (latest_implicit == nullptr || get_priority(*lock) > get_priority(*latest_implicit))) {
        latest_implicit = lock;
      }
    }
  }
  if (latest_implicit != nullptr) {
    erase_lock(*latest_implicit, LockState::lost);
  } else {
    erase_lock(*cycle.front().waiter, LockState::deadlocked);
  }
}

}  // namespace quorate

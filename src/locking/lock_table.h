#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "locking/lock_queues.h"

namespace quorate {

// Grants locks on keys and ranges in the order of arrival, and resolves each deadlock as it forms.
// A request passes earlier ones only if it is preferred or a turn of the sequencer, if they wait
// for its owner, or if all are the implicit locks of retries and its keys would otherwise be idle.
// Performs no I/O and reads no clock, so identical calls produce identical events. Not thread-safe.
class LockTable {
 public:
  // Precondition: request.id is new. With `passes_waiters`, it waits only for holders.
  void acquire_lock(LockRequest request, bool may_wait, bool passes_waiters = false);
  // Ends the request, if it exists, with the final `state`.
  void remove_lock(LockId id, LockState state);
  // Lets a waiting request pass all others. Returns false if it does not wait.
  bool prefer_lock(LockId id);
  // For a request that does not enter the table.
  void refuse_lock(LockId id, LockState state) { events_.push_back({id, state}); }

  // The changes since the last call, in order.
  [[nodiscard]] std::vector<LockEvent> take_events() { return std::exchange(events_, {}); }
  [[nodiscard]] bool has_events() const { return !events_.empty() || !front_ids_.empty(); }
  // The requests that have got front_rank since the last call, and still have it.
  [[nodiscard]] std::vector<LockId> take_front_ids();
  [[nodiscard]] const LockQueues& get_queues() const { return queues_; }

 private:
  struct WaitEdge {
    const QueuedLock* waiter = nullptr;
    const QueuedLock* blocker = nullptr;
  };

  void erase_lock(const QueuedLock& lock, LockState state);
  void move_to_front(const QueuedLock& lock);
  void add_grant_candidate(const QueuedLock& lock);
  // Afterwards every waiting request is blocked, and no owner waits for itself.
  void restore_invariants();
  // Precondition: `lock` is waiting.
  void try_overtake_waiters(const QueuedLock& lock);
  void grant_lock(const QueuedLock& lock);
  // Returns a shortest cycle, starting at a request of `owner`, or nothing.
  [[nodiscard]] std::vector<WaitEdge> find_cycle(LockId owner) const;
  void break_cycle(const std::vector<WaitEdge>& cycle);

  LockQueues queues_;
  std::vector<LockEvent> events_;
  std::vector<LockId> front_ids_;
  // Both are empty between calls. Candidates are in queue order.
  std::map<std::pair<LockRank, std::uint64_t>, LockId> grant_candidates_;
  std::set<LockId> owners_to_check_;
  std::set<LockId> preferred_ids_;
  // How often try_overtake_waiters() has delayed each request.
  std::map<LockId, int> overtaken_counts_;
};

}  // namespace quorate

#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "transaction/locks/held_locks.h"
#include "transaction/locks/lock_requester.h"

namespace quorate {

// The granted locks that the running statement expects to need: those of its discarded run, and
// those that it has requested ahead. Using a key adds it to the transaction's HeldLocks without a
// round trip, and a rollback makes it unused again. The statement may need its keys in another
// order, so it must call release_unused_keys() before it waits. See journal/two-runs.md. Not
// thread-safe.
class ReservedLocks {
 public:
  // The arguments must outlive the object.
  ReservedLocks(LockClient& lock_client, LockRequester& requester, HeldLocks& held_locks)
      : lock_client_(lock_client), requester_(requester), held_locks_(held_locks) {}

  void add_lock(HeldLock lock);
  // Reserves the held locks after `position`, which are then no longer held.
  void reserve_held_locks(std::uint64_t position);

  [[nodiscard]] bool is_empty() const { return locks_.get_locks().empty(); }
  [[nodiscard]] bool covers_keys(const KeyInterval& keys, LockMode mode) const {
    return locks_.find_lock(keys, mode).lock != nullptr;
  }
  [[nodiscard]] bool covers_key(std::string_view key, LockMode mode) const {
    return locks_.holds_key(key, mode);
  }
  // Returns the part of `request` that no reserved lock covers.
  [[nodiscard]] LockRequest find_missing_keys(const LockRequest& request) const;
  // Makes the other part held. Throws ConflictError if its lock is lost.
  void use_keys(const LockRequest& request);

  [[nodiscard]] bool has_unused_keys() const;
  // Takes a round trip if a lock has both used and unused keys. Returns the unused keys of writes.
  LockRequest release_unused_keys();
  // The used keys stay held. So do the unused ones that share a request with them.
  void clear_locks() { locks_.erase_locks_after(0); }

 private:
  // For each lock in order, whether each interval is used.
  [[nodiscard]] std::vector<std::vector<bool>> list_uses() const;
  // Exchanges the request of `lock` for one with only `used_part`, if the sequencer grants that.
  [[nodiscard]] bool try_narrow_lock(HeldLock& lock, LockRequest used_part);

  LockClient& lock_client_;
  LockRequester& requester_;
  HeldLocks& held_locks_;
  HeldLocks locks_;
  // Every use follows this position of held_locks_.
  std::uint64_t start_position_ = 0;
};

}  // namespace quorate

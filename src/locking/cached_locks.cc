// The table locks that a node holds ahead of its blocks. They only spare those blocks a conflict
// with a schema change, so no commit depends on them. See journal/pending-inserts.md.

#include <algorithm>
#include <chrono>

#include <absl/cleanup/cleanup.h>

#include "locking/lock_client.h"

namespace quorate {
namespace {

constexpr Duration cached_lock_lifetime = std::chrono::seconds(10);
// Leaves time for a block's request to arrive before the sequencer ends the cached lock.
constexpr Duration max_cached_lock_age = std::chrono::seconds(8);

}  // namespace

bool LockClient::use_cached_locks(std::span<const std::string> table_keys,
                                  MonotonicTime current_time, absl::FunctionRef<void()> submit) {
  std::vector<CachedLock*> used_locks;
  bool is_cached = false;
  {
    const std::scoped_lock lock(mutex_);
    for (const std::string& key : table_keys) {
      if (const auto entry = cached_locks_.find(key); entry != cached_locks_.end()) {
        CachedLock& cached = entry->second;
        cached.is_recalled |= current_time - cached.request_time >= max_cached_lock_age;
        if (!cached.is_recalled && cached.ticket && cached.ticket->state == LockState::granted) {
          used_locks.push_back(&cached);
        }
      }
    }
    is_cached = used_locks.size() == table_keys.size();
    for (CachedLock* cached : used_locks) {
      cached->user_count += is_cached ? 1 : 0;
    }
  }
  if (!is_cached) {
    release_recalled_locks();
    for (const std::string& key : table_keys) {
      request_cached_lock(key, current_time);
    }
    return false;
  }
  const absl::Cleanup end_use = [&] {
    std::unique_lock lock(mutex_);
    const bool is_recalled = std::ranges::any_of(used_locks, &CachedLock::is_recalled);
    for (CachedLock* cached : used_locks) {
      --cached->user_count;
    }
    lock.unlock();
    if (is_recalled) {
      release_recalled_locks();
    }
  };
  submit();
  return true;
}

void LockClient::request_cached_lock(const std::string& table_key, MonotonicTime current_time) {
  const LockId owner = create_owner();
  {
    const std::scoped_lock lock(mutex_);
    if (table_copy_.is_blocked({table_key, {}}, LockMode::row_exclusive, owner, back_rank) ||
        !cached_locks_.try_emplace(table_key, CachedLock{.request_time = current_time}).second) {
      return;
    }
  }
  std::shared_ptr<const LockTicket> ticket =
      acquire_lock({{.owner_number = owner.number,
                     .kind = LockKind::cached,
                     .mode = LockMode::row_exclusive,
                     .intervals = {KeyInterval::from_keys(table_key, table_key)},
                     .lifetime = cached_lock_lifetime},
                    LockWaitPolicy::no_wait},
                   [](LockState) {});
  {
    const std::scoped_lock lock(mutex_);
    cached_locks_.at(table_key).ticket = std::move(ticket);
  }
  // Its grant and a waiter may have been applied already.
  release_recalled_locks();
}

void LockClient::release_recalled_locks() {
  std::vector<std::uint64_t> numbers;
  {
    const std::scoped_lock lock(mutex_);
    for (auto next = cached_locks_.begin(); next != cached_locks_.end();) {
      const auto entry = next++;
      CachedLock& cached = entry->second;
      if (!cached.ticket) {
        continue;
      }
      cached.is_recalled |= cached.ticket->state > LockState::granted;
      if (const QueuedLock* queued = table_copy_.find_lock({client_id_, cached.ticket->number})) {
        table_copy_.visit_waiters(*queued, /*includes_indirect=*/false,
                                  [&cached](const QueuedLock&) { cached.is_recalled = true; });
      }
      if (cached.is_recalled && cached.user_count == 0) {
        numbers.push_back(cached.ticket->number);
        cached_locks_.erase(entry);
      }
    }
  }
  for (const std::uint64_t number : numbers) {
    release_lock(number);
  }
}

}  // namespace quorate

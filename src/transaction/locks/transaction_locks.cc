#include "transaction/locks/transaction_locks.h"

#include <algorithm>
#include <utility>

namespace quorate {
namespace {

std::vector<KeyInterval> make_intervals(std::span<const std::string> keys) {
  std::vector<KeyInterval> intervals;
  intervals.reserve(keys.size());
  for (const std::string& key : keys) {
    intervals.push_back(KeyInterval::from_read({.key = key}));
  }
  return intervals;
}

}  // namespace

bool TransactionLocks::has_explicit_locks() const {
  const SessionLocks* session = requester_.find_session();
  return !locks_.empty() || (session != nullptr && session->has_advisory_locks());
}

void TransactionLocks::throw_if_lock_lost() {
  const std::uint64_t loss_count = transaction_.services.lock_client.get_loss_count();
  if (loss_count != checked_loss_count_) {
    for (const auto& [number, lock] : locks_) {
      throw_if_lock_failed(lock.handle->get_ticket().state);
    }
    checked_loss_count_ = loss_count;
  }
}

std::unique_ptr<LockHandle> TransactionLocks::acquire_lock(LockAcquisition acquisition,
                                                           bool expects_changes) {
  // A worker whose row has gone must not hold up the workers behind it while it waits for the next
  // row. With several requests, the later ones are probably still to be used.
  if (locks_.size() < 2 || std::next(locks_.rbegin())->first <= retry_position_) {
    erase_unused_locks();
  }
  std::unique_ptr<LockHandle> handle = requester_.submit_request(std::move(acquisition));
  const LockState state = requester_.wait_for_decision(*handle);
  throw_if_lock_failed(state);
  // The statement's earlier locks may have ended during the wait.
  throw_if_lock_lost();
  if (state != LockState::granted) {
    return nullptr;
  }
  transaction_.record_effect(Effect::lock_grant);
  transaction_.lacks_grants = true;
  PendingRefresh& pending_refresh = transaction_.pending_refresh;
  if (handle->get_ticket().has_waited || expects_changes) {
    pending_refresh = PendingRefresh::required;
  } else if (transaction_.isolation_level != IsolationLevel::serializable) {
    pending_refresh = std::max(pending_refresh, PendingRefresh::optional);
  }
  return handle;
}

void TransactionLocks::add_lock(HeldLock lock) {
  const std::uint64_t number = lock.handle->get_number();
  HeldLock& added = locks_[number] = std::move(lock);
  for (const std::string& key : added.keys) {
    locks_by_key_.try_emplace({added.mode, key}, &added);
  }
}

auto TransactionLocks::erase_lock(std::map<std::uint64_t, HeldLock>::iterator lock)
    -> std::map<std::uint64_t, HeldLock>::iterator {
  for (const std::string& key : lock->second.keys) {
    const auto entry = locks_by_key_.find({lock->second.mode, key});
    if (entry != locks_by_key_.end() && entry->second == &lock->second) {
      locks_by_key_.erase(entry);
    }
  }
  table_ranges_.erase(lock->first);
  return locks_.erase(lock);
}

bool TransactionLocks::is_covered_by_table_lock(std::string_view key, LockMode mode) const {
  return std::ranges::any_of(table_ranges_, [&](const auto& entry) {
    const auto& [number, range] = entry;
    return KeyRange{range.begin, range.end}.contains(key) &&
           locks_.at(number).mode >= std::max(mode, LockMode::exclusive);
  });
}

bool TransactionLocks::use_held_lock(std::string_view key, LockMode mode) {
  const auto next = locks_by_key_.upper_bound({mode, key});
  if (next == locks_by_key_.begin()) {
    return false;
  }
  const auto& [start, lock] = *std::prev(next);
  const bool is_held = start.first == mode && (start.second == key || key <= lock->last_key);
  lock->is_used |= is_held;
  return is_held;
}

void TransactionLocks::release_locks_after(std::uint64_t position) {
  retry_position_.reset();
  for (auto lock = locks_.upper_bound(position); lock != locks_.end(); lock = erase_lock(lock)) {
    requester_.get_session().has_unconfirmed_release_ = true;
  }
}

void TransactionLocks::mark_unused_after(std::uint64_t position) {
  retry_position_ = position;
  for (auto lock = locks_.upper_bound(position); lock != locks_.end(); ++lock) {
    lock->second.is_used = false;
  }
}

void TransactionLocks::release_unused_locks() {
  erase_unused_locks();
  retry_position_.reset();
}

void TransactionLocks::erase_unused_locks() {
  if (!retry_position_) {
    return;
  }
  for (auto lock = locks_.upper_bound(*retry_position_); lock != locks_.end();) {
    lock = lock->second.is_used ? std::next(lock) : erase_lock(lock);
  }
}

bool TransactionLocks::is_locked_by_other(std::string_view key, LockMode mode) {
  return !locks_by_key_.contains({mode, key}) && !implicit_locks_.holds_key(key) &&
         transaction_.services.lock_client.is_blocked({key, {}}, mode, requester_.get_owner());
}

bool TransactionLocks::is_contended(std::string_view key, LockMode mode) {
  return !implicit_locks_.holds_key(key) &&
         (implicit_locks_.find_history() != nullptr || is_locked_by_other(key, mode) ||
          transaction_.services.hot_keys.renew_if_hot(key,
                                                      transaction_.snapshot->get_timestamp()) ||
          transaction_.has_row_changed(key));
}

bool TransactionLocks::lock_rows(std::span<const std::string> keys, LockMode mode,
                                 LockWaitPolicy policy) {
  transaction_.record_effect(Effect::row_lock);
  const auto are_rows_unchanged = [&] {
    return std::ranges::none_of(
        keys, [&](const std::string& key) { return transaction_.has_row_changed(key); });
  };
  // Every request that waits for the table would be queued again for each row.
  if (!keys.empty() && is_covered_by_table_lock(keys.front(), mode)) {
    return are_rows_unchanged();
  }
  HeldLock lock{.mode = mode};
  std::ranges::copy_if(keys, std::back_inserter(lock.keys),
                       [&](const std::string& key) { return !use_held_lock(key, mode); });
  if (lock.keys.empty()) {
    return true;
  }
  const bool expects_changes =
      policy == LockWaitPolicy::no_wait || retry_position_ ||
      std::ranges::any_of(lock.keys, [&](const auto& key) { return is_contended(key, mode); });
  LockAcquisition acquisition{{.mode = mode, .intervals = make_intervals(lock.keys)}, policy};
  if (locks_by_key_.size() >= max_locked_row_count) {
    lock.last_key = std::ranges::max(lock.keys);
    lock.keys = {std::ranges::min(lock.keys)};
    acquisition.request.intervals = {KeyInterval::from_keys(lock.keys.front(), lock.last_key)};
  }
  lock.handle = acquire_lock(std::move(acquisition), expects_changes);
  if (!lock.handle) {
    throw LockError("55P03", "could not obtain lock on row");
  }
  add_lock(std::move(lock));
  return are_rows_unchanged();
}

std::vector<std::size_t> TransactionLocks::lock_free_rows(std::span<const std::string> keys,
                                                          std::size_t group_size,
                                                          std::size_t max_group_count,
                                                          LockMode mode) {
  transaction_.record_effect(Effect::row_lock);
  const std::size_t group_count = keys.size() / group_size;
  std::vector<std::size_t> indexes;
  if (locks_by_key_.size() > max_locked_row_count) {
    throw LockError("54000",
                    fmt::format("SKIP LOCKED cannot lock more than {} rows in one transaction",
                                max_locked_row_count));
  }
  HeldLock lock{acquire_lock({{.mode = mode, .intervals = make_intervals(keys)},
                              LockWaitPolicy::skip_locked,
                              static_cast<std::uint32_t>(group_size),
                              static_cast<std::uint32_t>(max_group_count),
                              transaction_.snapshot->get_sequence_number()}),
                mode};
  if (!lock.handle) {
    return indexes;
  }
  std::span selected(lock.handle->get_ticket().selected_intervals);
  for (std::size_t index = 0; index < group_count && !selected.empty(); ++index) {
    const auto group = keys.subspan(index * group_size, group_size);
    if (!std::ranges::equal(group, selected.first(group_size), {}, {}, &KeyInterval::begin)) {
      continue;
    }
    selected = selected.subspan(group_size);
    if (std::ranges::none_of(group,
                             [&](const auto& key) { return transaction_.has_row_changed(key); })) {
      indexes.push_back(index);
      lock.keys.insert(lock.keys.end(), group.begin(), group.end());
    }
  }
  if (!indexes.empty()) {
    add_lock(std::move(lock));
  }
  return indexes;
}

void TransactionLocks::lock_range(KeyRange range, std::string_view identity_key, LockMode mode,
                                  LockWaitPolicy policy) {
  std::unique_ptr<LockHandle> handle =
      acquire_lock({{.mode = mode,
                     .intervals = {{std::string(range.begin), std::string(range.end)},
                                   KeyInterval::from_read({.key = identity_key})}},
                    policy});
  if (!handle) {
    throw LockError("55P03", "could not obtain lock on relation");
  }
  table_ranges_[handle->get_number()] = {std::string(range.begin), std::string(range.end)};
  add_lock({std::move(handle), mode});
  transaction_.refresh_after_grants();
  // Without the refresh, the range may no longer be the table's.
  if (transaction_.pending_refresh != PendingRefresh::none) {
    transaction_.validate_catalog_reads();
  }
}

bool TransactionLocks::lock_advisory_key(const std::string& key, LockMode mode, AdvisoryScope scope,
                                         LockWaitPolicy policy) {
  auto& session_locks = requester_.get_session().advisory_locks_;
  if (scope == AdvisoryScope::transaction ? !use_held_lock(key, mode)
                                          : !session_locks.contains({key, mode})) {
    std::unique_ptr<LockHandle> handle = acquire_lock(
        {{.kind = LockKind::advisory, .mode = mode, .intervals = make_intervals({&key, 1})},
         policy});
    if (!handle) {
      return false;
    }
    if (scope == AdvisoryScope::transaction) {
      add_lock({std::move(handle), mode, {key}});
    } else {
      session_locks[{key, mode}].handle = std::move(handle);
    }
  }
  if (scope == AdvisoryScope::session) {
    ++session_locks[{key, mode}].acquisition_count;
  }
  return true;
}

void TransactionLocks::attach_claim(std::string& read_set, bool is_staged) {
  std::optional<StagedKeys> staged_keys = implicit_locks_.make_staged_keys(is_staged);
  std::vector<std::string> referenced_rows = implicit_locks_.list_referenced_rows();
  if (!has_explicit_locks() && implicit_locks_.get_handles().empty() && !staged_keys &&
      referenced_rows.empty()) {
    return;
  }
  LockClaim claim{.owner = requester_.get_owner(),
                  .staged_keys = std::move(staged_keys),
                  .referenced_rows = std::move(referenced_rows)};
  for (const auto& [number, lock] : locks_) {
    claim.required_numbers.push_back(number);
    lock.handle->stop_reporting_loss();
  }
  claim.released_numbers = claim.required_numbers;
  for (const auto& [key, lock] : requester_.get_session().advisory_locks_) {
    claim.required_numbers.push_back(lock.handle->get_number());
  }
  for (const auto& handle : implicit_locks_.get_handles()) {
    claim.released_numbers.push_back(handle->get_number());
  }
  attach_lock_claim(read_set, claim);
}

void TransactionLocks::wait_for_grants() {
  // A request that has failed makes every wait pointless.
  for (const bool may_wait : {false, true}) {
    for (const auto& [number, lock] : locks_) {
      if (may_wait || lock.handle->get_ticket().state > LockState::granted) {
        throw_if_lock_failed(requester_.wait_for_decision(*lock.handle));
      }
    }
  }
}

void TransactionLocks::finish_commit() {
  for (auto lock = locks_.begin(); lock != locks_.end(); lock = erase_lock(lock)) {
    lock->second.handle->mark_released();
  }
  implicit_locks_.finish_commit();
}

}  // namespace quorate

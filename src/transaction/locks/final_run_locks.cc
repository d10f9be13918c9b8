// The locks of a statement that runs again, and those of a final run's writes. See
// journal/two-runs.md.

#include <algorithm>
#include <utility>

#include "certification/write_set.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate {

ReservedLocks& TransactionLocks::get_reserved_locks() {
  if (!reserved_locks_) {
    reserved_locks_ =
        std::make_unique<ReservedLocks>(transaction_.services.lock_client, requester_, held_locks_);
  }
  return *reserved_locks_;
}

void TransactionLocks::record_expected_keys() {
  if (expected_keys_) {
    return;
  }
  WriteDependencies& dependencies = get_write_dependencies();
  // A run that has written without locks has reported its parents only there.
  if (find_write_dependencies() == nullptr) {
    for (const std::string& key : implicit_locks_.get_referenced_rows().get_ordered_keys()) {
      dependencies.require_lock(key, LockMode::row_share);
    }
  }
  expected_keys_ = std::make_unique<LockRequest>();
  std::ignore = dependencies.make_request(*expected_keys_);
  dependencies.add_table_keys(*expected_keys_);
}

void TransactionLocks::reserve_locks_after(std::uint64_t position) {
  ++retry_count_;
  pipeline_locks_.release_locks();
  pending_inserts_.release_locks_after(position);
  // A transferred lock is the run's last one, and need not be granted yet.
  if (const std::uint64_t number = transfers_.get_last_request_number(); number > position) {
    transfers_.erase_updates_after(position);
    held_locks_.erase_locks_after(number - 1);
  }
  if (held_locks_.get_position() > position) {
    get_reserved_locks().reserve_held_locks(position);
  }
  unchanged_rows_.erase_rows_after(position);
  for (const auto& [key, count] : std::exchange(session_acquisitions_, {})) {
    requester_.get_session().advisory_locks_.at(key).acquisition_count -= count;
  }
}

bool TransactionLocks::is_reservation_blocked(KeyRange keys, LockMode mode,
                                              LockQueues::DependencyCache& cache) {
  const TransactionServices& services = transaction_.services;
  // An earlier sequencer lets only a request that may wait pass the waiters for its owner.
  return services.channel->get_cluster_version() < ClusterVersion::v6
             ? services.lock_client.is_blocked(keys, mode, requester_.get_owner())
             : services.lock_client.has_independent_blocker(keys, mode, requester_.get_owner(),
                                                            cache);
}

void TransactionLocks::try_reserve_keys(LockRequest request) {
  if (std::unique_ptr<LockHandle> handle =
          request.intervals.empty() ? nullptr : request_lock({request, LockWaitPolicy::no_wait})) {
    record_grant(*handle, /*expects_changes=*/true);
    get_reserved_locks().add_lock({std::move(handle), std::move(request)});
  }
}

void TransactionLocks::reserve_expected_keys() {
  if (!expected_keys_) {
    return;
  }
  const LockRequest expected = std::exchange(*expected_keys_, {.kind = LockKind::modification});
  LockRequest request{.kind = LockKind::modification};
  LockQueues::DependencyCache cache;
  for (std::size_t index = 0; index < expected.intervals.size(); ++index) {
    const KeyInterval& keys = expected.intervals[index];
    const LockMode mode = expected.get_mode(index);
    if (held_locks_.find_lock(keys, mode).lock == nullptr &&
        !get_reserved_locks().covers_keys(keys, mode)) {
      const bool is_blocked = is_reservation_blocked(keys.get_range(), mode, cache);
      append_interval(is_blocked ? *expected_keys_ : request, keys, mode);
    }
  }
  try_reserve_keys(std::move(request));
}

void TransactionLocks::release_unused_locks() {
  if (retry_count_ > 0) {
    erase_unused_session_locks();
  }
  if (!has_reserved_locks()) {
    return;
  }
  const LockRequest released = reserved_locks_->release_unused_keys();
  // Without a routine, the plan itself requests its rows ahead.
  if (expected_keys_ && transaction_.is_in_statement() &&
      transaction_.get_statement_effects().contains(Effect::routine_call)) {
    for (std::size_t index = 0; index < released.intervals.size(); ++index) {
      append_interval(*expected_keys_, released.intervals[index], released.get_mode(index));
    }
  }
}

void TransactionLocks::finish_statement() {
  if (std::exchange(retry_count_, 0) > 0) {
    erase_unused_session_locks();
  }
  reserved_locks_.reset();
  expected_keys_.reset();
}

void TransactionLocks::erase_unused_session_locks() {
  std::erase_if(requester_.get_session().advisory_locks_,
                [](const auto& entry) { return entry.second.acquisition_count == 0; });
}

void TransactionLocks::follow_grants() {
  if (is_locking_run() && transaction_.lacks_grants) {
    transaction_.advance_snapshot();
  }
}

bool TransactionLocks::is_row_available(std::string_view key, LockMode mode) const {
  return held_locks_.holds_key(key, mode) || is_uncommitted_key(key) ||
         (reserved_locks_ && reserved_locks_->covers_key(key, mode));
}

void TransactionLocks::acquire_write_locks(LockRequest request) {
  LockQueues::DependencyCache cache;
  // After a wait, the first expected key that the run needs brings the others back.
  if (const KeyInterval& keys = request.intervals.front();
      expected_keys_ && !is_row_available(keys.begin, request.get_mode(0)) &&
      std::ranges::count(expected_keys_->intervals, keys) > 0 &&
      !is_reservation_blocked(keys.get_range(), request.get_mode(0), cache)) {
    reserve_expected_keys();
  }
  write_dependencies_->add_table_keys(request);
  LockAcquisition acquisition{std::move(request)};
  // A final run depends only on the requested keys, which the sequencer certifies itself.
  if (transaction_.services.channel->get_cluster_version() >= ClusterVersion::v6) {
    acquisition.read_set = begin_read_set({transaction_.snapshot->get_sequence_number()});
  }
  std::ignore = acquire_keys(std::move(acquisition));
}

bool TransactionLocks::needs_row_lock(std::string_view key, LockMode mode) const {
  return is_locking_run() && !held_locks_.holds_key(key, mode) && !is_uncommitted_key(key) &&
         transaction_.writes.find(key, transaction_.writes.get_position()) == nullptr;
}

bool TransactionLocks::lock_written_row(const std::string& key, LockMode mode) {
  const bool needs_lock = needs_row_lock(key, mode);
  if (needs_lock) {
    LockRequest request{.kind = LockKind::modification};
    if (is_row_available(key, mode)) {
      append_interval(request, KeyInterval::from_keys(key, key), mode);
    } else {
      request = write_dependencies_->make_key_request({&key, 1}, mode);
    }
    acquire_write_locks(std::move(request));
    follow_grants();
  }
  return needs_lock;
}

bool TransactionLocks::lock_new_keys(std::span<const std::string> keys, LockMode mode) {
  if (!write_dependencies_->has_room_for(keys.size())) {
    has_skipped_new_keys_ = true;
    return false;
  }
  LockRequest request = write_dependencies_->make_key_request(keys, mode);
  if (request.intervals.empty()) {
    return false;
  }
  acquire_write_locks(std::move(request));
  follow_grants();
  return true;
}

void TransactionLocks::reserve_written_rows(std::span<const std::string> keys, LockMode mode) {
  std::vector<std::string> free_keys;
  LockQueues::DependencyCache cache;
  for (const std::string& key : keys) {
    if (key.empty() || !needs_row_lock(key, mode) || is_row_available(key, mode)) {
      continue;
    }
    if (is_locked_by_other(key, mode) && is_reservation_blocked({key, {}}, mode, cache)) {
      break;
    }
    free_keys.push_back(key);
  }
  // lock_written_row() takes one row with as few round trips.
  if (free_keys.size() > 1) {
    LockRequest request = write_dependencies_->make_key_request(free_keys, mode);
    write_dependencies_->add_table_keys(request);
    try_reserve_keys(get_reserved_locks().find_missing_keys(request));
  }
}

std::optional<std::string> TransactionLocks::lock_plan_writes() {
  WriteDependencies& dependencies = get_write_dependencies();
  LockRequest request;
  dependencies.make_plan_request(request);
  if (!request.intervals.empty()) {
    acquire_write_locks(std::move(request));
  } else if (dependencies.add_table_keys(request); !request.intervals.empty()) {
    // A round trip for the table alone would prolong the block's row locks.
    if (get_request_count() > 0 || has_reserved_locks()) {
      announce_table_keys(request);
    } else {
      std::ignore = acquire_keys({std::move(request)});
    }
  }
  dependencies.clear_table_keys();
  // The commit need not wait for rows that the statement locks.
  implicit_locks_.get_referenced_rows() = {};
  implicit_locks_.get_rekeyed_rows() = {};
  transaction_.advance_snapshot();
  return dependencies.finish_plan_request();
}

}  // namespace quorate

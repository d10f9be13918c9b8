#include "transaction/locks/reference_locks.h"

#include <algorithm>
#include <utility>

#include "locking/lock_service.h"

namespace quorate {
namespace {

// Beyond these limits, only the commit waits.
constexpr std::size_t max_request_count = 1024;
constexpr std::size_t max_request_write_count = 1024;

// Of all requests of a transaction. They must leave room for the locks that statements depend on.
std::size_t get_max_written_key_size(std::size_t table_size) {
  if (table_size < max_lock_table_size / 8) {
    return 4096;
  }
  return table_size < max_lock_table_size / 4 ? 128 : 0;
}

}  // namespace

bool ReferenceLocks::submit_request(bool includes_writes) {
  // At READ COMMITTED, the statement itself locks these keys.
  if (transaction_.isolation_level == IsolationLevel::read_committed ||
      locks_.size() >= max_request_count) {
    return false;
  }
  const Progress previous_progress = progress_;
  LockRequest request{.kind = LockKind::reference};
  for (const auto keys = parents_.get_ordered_keys(); progress_.parent_count < keys.size();) {
    if (const auto& key = keys[progress_.parent_count++];
        !transaction_.uncommitted_keys.contains_key(key)) {
      request.intervals.push_back(KeyInterval::from_read({.key = key}));
      request.interval_modes.push_back(LockMode::row_share);
    }
  }
  if (includes_writes) {
    add_unchanged_rows(request);
    add_written_keys(request);
  }
  if (request.intervals.empty()) {
    return false;
  }
  request.mode = std::ranges::max(request.interval_modes);
  const bool is_blocked =
      includes_writes &&
      transaction_.services.lock_client.has_independent_blocker(request, requester_.get_owner());
  std::unique_ptr<LockHandle> handle = requester_.submit_request({request});
  const std::uint64_t position = handle->get_number();
  locks_.push_back({std::move(handle), std::move(request), position, previous_progress});
  return is_blocked;
}

void ReferenceLocks::add_unchanged_rows(LockRequest& request) {
  const std::span<const UnchangedRows::Row> rows = unchanged_rows_.get_rows();
  const auto first = std::ranges::upper_bound(rows, progress_.unchanged_row_position, {},
                                              &UnchangedRows::Row::position);
  for (const UnchangedRows::Row& row : std::span(first, rows.end())) {
    progress_.unchanged_row_position = row.position;
    if (row.keys.is_single_key() &&
        progress_.written_key_size + row.keys.begin.size() <=
            get_max_written_key_size(transaction_.services.lock_client.get_table_size()) &&
        !held_locks_.holds_key(row.keys.begin, LockMode::share_row_exclusive)) {
      progress_.written_key_size += row.keys.begin.size();
      append_interval(request, row.keys, get_write_lock_mode(row.kind));
    }
  }
}

void ReferenceLocks::add_written_keys(LockRequest& request) {
  const WriteBuffer& writes = transaction_.writes;
  const WritePosition start = std::exchange(progress_.write_position, writes.get_position());
  std::vector<const BufferedWrite*> new_writes;
  for (const BufferedWrite* write = writes.get_last_write();
       write != nullptr && write->position >= start.write_count;
       write = writes.load_write(write->previous_write)) {
    if (new_writes.size() == max_request_write_count) {
      return;
    }
    new_writes.push_back(write);
  }
  const std::size_t max_size =
      new_writes.empty()
          ? 0
          : get_max_written_key_size(transaction_.services.lock_client.get_table_size());
  for (const BufferedWrite* write : new_writes) {
    const Mutation& mutation = write->mutation;
    if (write->run_size == 0 && mutation.kind <= MutationKind::remove && is_row_key(mutation.key) &&
        progress_.written_key_size + mutation.key.size() <= max_size &&
        writes.find(mutation.key, writes.get_position()) == write &&
        !transaction_.uncommitted_keys.contains_key(mutation.key) &&
        !held_locks_.holds_key(mutation.key, LockMode::share_row_exclusive)) {
      progress_.written_key_size += mutation.key.size();
      request.intervals.push_back(KeyInterval::from_read({.key = mutation.key}));
      request.interval_modes.push_back(get_write_lock_mode(mutation.kind));
    }
  }
}

bool ReferenceLocks::is_waiting() const {
  return std::ranges::any_of(locks_, [](const Lock& lock) {
    return lock.handle && (lock.handle->get_ticket().state == LockState::waiting ||
                           lock.handle->get_ticket().state == LockState::lost);
  });
}

void ReferenceLocks::wait_for_requests() {
  for (Lock& lock : locks_) {
    if (lock.handle && lock.handle->get_ticket().state == LockState::lost) {
      lock.handle = requester_.submit_request({lock.request});
    }
    if (lock.handle && requester_.wait_for_decision(*lock.handle) != LockState::granted) {
      lock.handle.reset();
    }
  }
}

void ReferenceLocks::release_locks_after(std::uint64_t position) {
  for (; get_position() > position; locks_.pop_back()) {
    const std::size_t parent_count = progress_.parent_count;
    progress_ = locks_.back().previous_progress;
    progress_.parent_count = std::min(progress_.parent_count, parent_count);
  }
}

void ReferenceLocks::roll_back_parents(std::size_t parent_count) {
  parents_.truncate_ordered_keys(parent_count);
  progress_.parent_count = std::min(progress_.parent_count, parent_count);
}

std::vector<LockHandle*> ReferenceLocks::list_handles() const {
  std::vector<LockHandle*> handles;
  for (const Lock& lock : locks_) {
    if (lock.handle) {
      handles.push_back(lock.handle.get());
    }
  }
  return handles;
}

}  // namespace quorate

#include "transaction/locks/deferred_write_locks.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace quorate {
namespace {

// Each request reads the log since the snapshot. Later ones assume an earlier holder instead.
constexpr int max_examined_request_count = 32;

}  // namespace

bool DeferredWriteLocks::lock_writes(WritePosition start, const ChangingRows& changing_rows,
                                     bool is_for_commit) {
  is_incomplete_ |= parents_.is_large();
  if ((is_incomplete_ && unchanged_rows_.is_empty()) || (has_failed_request_ && !is_for_commit)) {
    return false;
  }
  start.write_count = std::max(start.write_count, progress_.write_position.write_count);
  WriteDependencies dependencies(transaction_, held_locks_, start);
  for (const std::string& key : parents_.get_ordered_keys()) {
    dependencies.require_lock(key, LockMode::row_share);
  }
  for (const UnchangedRows::Row& row : unchanged_rows_.get_rows()) {
    dependencies.require_interval_lock(row.keys, row.kind == MutationKind::put
                                                     ? LockMode::share_row_exclusive
                                                     : LockMode::exclusive);
  }
  for (const auto& [key, mode] : changing_rows) {
    dependencies.require_lock(key, mode);
  }
  LockRequest request;
  is_incomplete_ |= !dependencies.make_request(request);
  // Ranges delay the writers of other rows, and a search can be certified instead.
  if (is_incomplete_ && unchanged_rows_.is_empty()) {
    return false;
  }
  if (!request.intervals.empty()) {
    std::unique_ptr<LockHandle> handle = requester_.submit_request({request});
    const LockState state = requester_.wait_for_decision(*handle);
    if (state != LockState::granted && !is_for_commit) {
      has_failed_request_ = true;
      return false;
    }
    throw_if_lock_failed(state);
    if (!is_for_commit && !is_incomplete_ && may_have_earlier_holder(request)) {
      contended_sequence_number_ = transaction_.get_latest_snapshot()->get_sequence_number();
    }
    previous_progress_[handle->get_number()] = {start, progress_.parent_count};
    held_locks_.add_lock({std::move(handle), std::move(request)});
  }
  if (!unchanged_rows_.is_empty()) {
    // The locks that cover them are permanent.
    previous_progress_.clear();
    unchanged_rows_.erase_rows_after(0);
  }
  progress_ = {transaction_.writes.get_position(), parents_.get_ordered_keys().size()};
  return !is_incomplete_;
}

bool DeferredWriteLocks::may_have_earlier_holder(const LockRequest& request) {
  const SequenceNumber snapshot = transaction_.snapshot->get_sequence_number();
  request_count_ =
      std::exchange(counted_sequence_number_, snapshot) == snapshot ? request_count_ + 1 : 1;
  if (request_count_ > max_examined_request_count ||
      transaction_.services.lock_client.has_released_conflict(request,
                                                              transaction_.release_position)) {
    return true;
  }
  // An optimistic writer takes no lock, and a replay could repair the conflict with it.
  for (std::size_t index = 0; index < request.intervals.size(); ++index) {
    if (request.get_mode(index) != LockMode::row_share &&
        transaction_.has_row_changed(request.intervals[index].begin)) {
      return true;
    }
  }
  return transaction_.may_follow_unlocked_holder();
}

bool DeferredWriteLocks::release_undone_locks(std::uint64_t position) {
  const BufferedWrite* last_write = transaction_.writes.get_last_write();
  const std::size_t parent_count = parents_.get_ordered_keys().size();
  progress_.parent_count = std::min(progress_.parent_count, parent_count);
  bool has_released = false;
  while (!previous_progress_.empty()) {
    const auto [lock_position, previous] = *previous_progress_.rbegin();
    if (lock_position <= position || parent_count > previous.parent_count ||
        (last_write != nullptr && last_write->position >= previous.write_position.write_count)) {
      break;
    }
    held_locks_.erase_locks_after(lock_position - 1);
    previous_progress_.erase(lock_position);
    has_released = true;
  }
  return has_released;
}

}  // namespace quorate

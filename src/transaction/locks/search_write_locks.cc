#include "transaction/locks/search_write_locks.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace quorate {
namespace {

// Each request reads the log since the snapshot. Later ones assume an earlier holder instead.
constexpr int max_examined_request_count = 32;

}  // namespace

void SearchWriteLocks::lock_writes(WritePosition start, const ChangingRows& changing_rows) {
  is_incomplete_ |= parents_.is_large();
  if (is_incomplete_) {
    return;
  }
  start.write_count = std::max(start.write_count, progress_.write_position.write_count);
  WriteDependencies dependencies(transaction_, held_locks_, start);
  for (const std::string& key : parents_.get_ordered_keys()) {
    dependencies.require_lock(key, LockMode::row_share);
  }
  LockRequest request;
  if (!dependencies.take_due_locks(changing_rows, request)) {
    // A range could block the writers of unrelated tables.
    is_incomplete_ = true;
    return;
  }
  if (!request.intervals.empty()) {
    std::unique_ptr<LockHandle> handle = requester_.submit_request({request});
    throw_if_lock_failed(requester_.wait_for_decision(*handle));
    const SequenceNumber snapshot = transaction_.snapshot->get_sequence_number();
    request_count_ =
        std::exchange(counted_sequence_number_, snapshot) == snapshot ? request_count_ + 1 : 1;
    if (request_count_ > max_examined_request_count || may_have_earlier_holder(request)) {
      contended_sequence_number_ = transaction_.get_latest_snapshot()->get_sequence_number();
    }
    previous_progress_[handle->get_number()] = {start, progress_.parent_count};
    held_locks_.add_lock({std::move(handle), std::move(request)});
  }
  progress_ = {transaction_.writes.get_position(), parents_.get_ordered_keys().size()};
}

bool SearchWriteLocks::may_have_earlier_holder(const LockRequest& request) const {
  if (transaction_.services.lock_client.has_released_conflict(request,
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

bool SearchWriteLocks::release_undone_locks(std::uint64_t position) {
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

#include "lock_log.h"

#include <algorithm>
#include <iterator>

#include "locking/lock_messages.h"
#include "violation.h"

namespace quorate::simulation {

void LockLog::record_report(Process process, SequenceNumber batch_end, std::string_view payload) {
  if (batch_end > batch_end_) {
    batch_end_ = batch_end;
    first_process_ = process;
  }
  if (batch_end != batch_end_ || process != first_process_) {
    return;
  }
  const LockReport report = decode_lock_report(payload);
  if (report.is_complete) {
    requests_.clear();
  }
  for (const LockEvent& event : report.events) {
    const auto known = std::ranges::find(requests_, event.id, &Request::id);
    if (event.request) {
      QUORATE_EXPECT(known == requests_.end(), "locks", "request {} enters the table twice",
                     event.id.number);
      requests_.push_back({event.id, event.request->epoch,
                           event.state == LockState::granted ? granted_rank : back_rank});
    } else if (known != requests_.end() && event.state == LockState::granted) {
      known->rank = granted_rank;
    } else if (known != requests_.end()) {
      requests_.erase(known);
    }
  }
  for (const LockId id : report.front_ids) {
    const auto waiter = std::ranges::find(requests_, id, &Request::id);
    QUORATE_EXPECT(waiter != requests_.end() && waiter->rank != granted_rank, "locks",
                   "request {} moves to the front without waiting", id.number);
    waiter->rank = front_rank;
  }
}

void LockLog::check_inheritance(std::size_t node_index, SequenceNumber applied_sequence_number,
                                std::span<const QueuedLock> locks) {
  // Such a sequencer has been replaced already.
  if (applied_sequence_number < batch_end_) {
    return;
  }
  if (locks.empty()) {
    discard_count_ += requests_.empty() ? 0 : 1;
    return;
  }
  std::vector<Request> inherited;
  for (const QueuedLock& lock : locks) {
    inherited.push_back(
        {lock.request.id, lock.request.epoch, lock.rank <= front_rank ? lock.rank : back_rank});
  }
  std::vector<Request> expected;
  for (const LockRank rank : {granted_rank, front_rank, back_rank}) {
    std::ranges::copy_if(requests_, std::back_inserter(expected),
                         [rank](const Request& request) { return request.rank == rank; });
  }
  QUORATE_EXPECT(inherited == expected, "inheritance",
                 "n{} inherits {} requests at entry {}, which are not the {} of the log",
                 node_index, inherited.size(), applied_sequence_number, expected.size());
}

}  // namespace quorate::simulation

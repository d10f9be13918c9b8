#include "transaction/admission/admission_queue.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "runtime/one_shot_event.h"
#include "runtime/wait_event.h"
#include "transaction/errors.h"

namespace quorate {
namespace {

// The waiters' timers drive the pacing, and together they fire about this often.
constexpr Duration queue_poll_interval = std::chrono::milliseconds(1);
// Bounds the delay of a cancellation.
constexpr Duration max_waiter_poll_interval = std::chrono::milliseconds(40);
// That of the nodes' load reports.
constexpr Duration staged_commit_interval = std::chrono::milliseconds(25);

}  // namespace

struct AdmissionQueue::Waiter {
  std::size_t byte_count = 0;
  // Signaled under mutex_.
  OneShotEvent admission;
};

void AdmissionQueue::set_cluster_load(ClusterLoad load) {
  const std::scoped_lock lock(mutex_);
  new_data_capacity_ = load.new_data_capacity;
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  pacer_.set_pressure(load.pressure, current_time);
  pacer_.update_routes(load.view_id, load.round_trip_sum, current_time);
  pacer_.set_has_small_commits(load.has_small_commits);
  bulk_threshold_ = pacer_.get_bulk_threshold();
  statistics_.load = std::move(load);
}

void AdmissionQueue::admit_waiters() {
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  while (!waiters_.empty() &&
         pacer_.try_admit(waiters_.begin()->second->byte_count, current_time)) {
    const auto entry = waiters_.extract(waiters_.begin());
    virtual_time_ = entry.key();
    statistics_.admitted_byte_count += entry.mapped()->byte_count;
    entry.mapped()->admission.signal();
  }
  WaiterQueue& commits =
      returning_commit_waiters_.empty() ? staged_commit_waiters_ : returning_commit_waiters_;
  if (!commits.empty() && statistics_.load.pressure < 1 &&
      staged_commit_count_ < max_staged_commit_count && current_time >= next_staged_commit_time_) {
    ++staged_commit_count_;
    next_staged_commit_time_ = current_time + staged_commit_interval;
    commits.extract(commits.begin()).mapped()->admission.signal();
  }
}

MonotonicTime AdmissionQueue::wait_for_admission(WaiterQueue& queue, std::size_t byte_count,
                                                 TransactionClient* client) {
  std::unique_lock lock(mutex_);
  const MonotonicTime start_time = SystemClock().get_monotonic_time();
  const WaitScope wait(WaitEvent::admission);
  Waiter waiter{.byte_count = byte_count};
  const auto entry = queue.emplace(virtual_time_ + byte_count, &waiter);
  for (admit_waiters(); !waiter.admission.is_signaled(); admit_waiters()) {
    const Duration timeout =
        std::min(std::ssize(queue) * queue_poll_interval, max_waiter_poll_interval);
    lock.unlock();
    const bool is_interrupted =
        !waiter.admission.wait_for(timeout) && client != nullptr && client->is_interrupted();
    lock.lock();
    if (is_interrupted && !waiter.admission.is_signaled()) {
      queue.erase(entry);
      lock.unlock();
      client->throw_interruption();
    }
  }
  const MonotonicTime admission_time = SystemClock().get_monotonic_time();
  statistics_.wait_duration += admission_time - start_time;
  return admission_time;
}

AdmissionPermit AdmissionQueue::acquire_staged_commit_permit(TransactionClient* client,
                                                             bool has_waited) {
  wait_for_admission(has_waited ? returning_commit_waiters_ : staged_commit_waiters_, 0, client);
  return {new AdmittedWriteSet, [queue = shared_from_this()](const AdmittedWriteSet* write_set) {
            delete write_set;
            const std::scoped_lock lock(queue->mutex_);
            --queue->staged_commit_count_;
            queue->admit_waiters();
          }};
}

AdmissionPermit AdmissionQueue::acquire_bulk_permit(std::size_t byte_count,
                                                    TransactionClient* client) {
  const MonotonicTime admission_time = wait_for_admission(waiters_, byte_count, client);
  return {new AdmittedWriteSet, [queue = shared_from_this(), byte_count,
                                 admission_time](const AdmittedWriteSet* write_set) {
            queue->release_permit(byte_count, admission_time, write_set->has_committed);
            delete write_set;
          }};
}

void AdmissionQueue::release_permit(std::size_t byte_count, MonotonicTime admission_time,
                                    bool has_committed) {
  const std::scoped_lock lock(mutex_);
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  pacer_.record_outcome(byte_count,
                        has_committed ? std::optional(current_time - admission_time) : std::nullopt,
                        current_time);
  admit_waiters();
}

void AdmissionQueue::require_reserved_disk_space(std::size_t byte_count, bool adds_rows) {
  const std::scoped_lock lock(mutex_);
  const ClusterLoad& load = statistics_.load;
  const std::uint64_t required_size = disk_bytes_per_written_byte * byte_count;
  const std::uint64_t capacity = adds_rows ? load.new_data_capacity : load.log_capacity;
  if (required_size >= capacity) {
    ++statistics_.disk_refusal_count;
    throw DiskFullError(fmt::format(
        "the disk of node {} is full: the transaction needs {} bytes, and {} are free beyond the "
        "reserve",
        load.fullest_node, required_size, capacity));
  }
}

AdmissionStatistics AdmissionQueue::get_statistics() const {
  const std::scoped_lock lock(mutex_);
  AdmissionStatistics statistics = statistics_;
  statistics.waiter_count =
      waiters_.size() + staged_commit_waiters_.size() + returning_commit_waiters_.size();
  statistics.window_size = pacer_.get_window_size();
  return statistics;
}

}  // namespace quorate

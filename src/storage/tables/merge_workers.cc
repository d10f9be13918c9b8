#include "storage/tables/merge_workers.h"

#include <cmath>
#include <utility>

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "common/thread_priority.h"

namespace quorate::tables {
namespace {

constexpr int merge_niceness = 8;
// All rates are of stored bytes.
constexpr double min_bytes_per_second = 24 << 20U;
// Merges write two to three bytes per flushed byte on average, so at the lower limit they run
// most of the time. The upper one applies at the highest urgency. See journal/merge-policy.md.
constexpr double min_merged_bytes_per_flushed_byte = 4;
constexpr double max_merged_bytes_per_flushed_byte = 12;
constexpr double flush_rate_seconds = 30;
// About what one thread merges of compressed index entries.
constexpr double bytes_per_second_per_thread = 40 << 20U;
constexpr std::chrono::seconds failure_retry_interval{2};

}  // namespace

MergeWorkers::MergeWorkers(TableStore& store, WritePacer& pacer, int thread_count)
    : store_(store), pacer_(pacer) {
  for (int index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this] { run_thread(); });
  }
}

void MergeWorkers::poll_backlog(bool is_disk_nearly_full) {
  const std::scoped_lock lock(mutex_);
  const TableStoreStatistics statistics = store_.get_statistics();
  const auto previous_time = std::exchange(poll_time_, std::chrono::steady_clock::now());
  const std::chrono::duration<double> interval = poll_time_ - previous_time;
  const std::uint64_t previous_size = std::exchange(flushed_size_, statistics.flushed_byte_count);
  flush_rate_ = flush_rate_ * std::exp(-interval.count() / flush_rate_seconds) +
                static_cast<double>(flushed_size_ - previous_size) / flush_rate_seconds;
  const double rate =
      is_stopping_ || is_disk_nearly_full || statistics.merge_debt > 0
          ? WritePacer::unlimited_rate
          : std::max(min_bytes_per_second,
                     flush_rate_ * std::lerp(min_merged_bytes_per_flushed_byte,
                                             max_merged_bytes_per_flushed_byte,
                                             compute_merge_urgency(*store_.get_layout())));
  pacer_.set_rate(rate);
  max_active_count_ = rate / bytes_per_second_per_thread;
  may_have_step_ = true;
  changed_.notify_one();
}

void MergeWorkers::request_stop() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  store_.cancel_merges();
  pacer_.set_rate(WritePacer::unlimited_rate);
  changed_.notify_all();
}

void MergeWorkers::run_thread() {
  pthread_setname_np(pthread_self(), "storage-merge");
  lower_thread_priority(merge_niceness);
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] {
      return is_stopping_ || (may_have_step_ && active_count_ < max_active_count_);
    });
    if (is_stopping_) {
      return;
    }
    may_have_step_ = false;
    ++active_count_;
    lock.unlock();
    MergeStep* step = store_.begin_merge_step();
    lock.lock();
    if (step != nullptr) {
      may_have_step_ = true;
      changed_.notify_one();
      lock.unlock();
      const absl::Status status = store_.complete_merge_step(*step);
      lock.lock();
      if (!status.ok() && !is_stopping_) {
        spdlog::warn("storage merge failed: error=\"{}\"", status.ToString());
        changed_.wait_for(lock, failure_retry_interval, [this] { return is_stopping_; });
      }
      may_have_step_ = true;
    }
    --active_count_;
  }
}

}  // namespace quorate::tables

#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "storage/tables/table_store.h"

namespace quorate::tables {

// Runs a store's merge steps, as slowly and on as few threads as its backlog allows, because their
// writes delay the log's syncs. Thread-safe.
class MergeWorkers {
 public:
  // `pacer` is the store's merge_pacer. Both must outlive the workers.
  MergeWorkers(TableStore& store, WritePacer& pacer, int thread_count);
  ~MergeWorkers() { request_stop(); }

  // Adjusts the rate, and looks for new steps. Call it after each flush, and periodically.
  void poll_backlog(bool is_disk_nearly_full);
  // Does not wait.
  void request_stop();

 private:
  void run_thread();

  TableStore& store_;
  WritePacer& pacer_;
  std::mutex mutex_;
  std::condition_variable changed_;
  bool may_have_step_ = false;
  bool is_stopping_ = false;
  double active_count_ = 0;
  double max_active_count_ = 1;
  // A moving average, in bytes per second.
  double flush_rate_ = 0;
  std::uint64_t flushed_size_ = 0;
  std::chrono::steady_clock::time_point poll_time_ = std::chrono::steady_clock::now();
  std::vector<std::jthread> threads_;
};

}  // namespace quorate::tables

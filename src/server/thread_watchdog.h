#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <span>
#include <thread>
#include <vector>

#include "common/executor.h"

namespace quorate {

// Detects event loops that run no task for 10 s, and logs their stacks. It takes no lock that they
// use. A stall ends with the loop's next task. Thread-safe.
class ThreadWatchdog {
 public:
  // Call once. The executors must run until stop(), and stop before the watchdog is destroyed.
  // Once `apply_executor` has stalled for 60 s, `handle_apply_stall` is called twice a second.
  void start_watching(std::span<Executor* const> executors, Executor& apply_executor,
                      std::function<void()> handle_apply_stall);
  void stop() { thread_ = {}; }

  [[nodiscard]] bool has_stalled_thread() const { return stalled_thread_count_ > 0; }

 private:
  struct WatchedThread;

  WatchedThread& watch_executor(Executor& executor);
  void record_heartbeat(Executor& executor, WatchedThread& thread);
  void check_threads();

  std::vector<std::shared_ptr<WatchedThread>> watched_threads_;
  std::atomic<int> stalled_thread_count_ = 0;
  std::jthread thread_;
};

}  // namespace quorate

#pragma once

#include <mutex>
#include <utility>
#include <vector>

#include <absl/functional/any_invocable.h>
#include <absl/status/status.h>

#include "common/executor.h"

namespace quorate {

// Holds events for the next step. If one is scheduled anyway, they cost no wake-up. Thread-safe.
class DeferredEvents {
 public:
  // Returns true if the caller must cause a step.
  [[nodiscard]] bool add_event(Task task) {
    const std::scoped_lock lock(mutex_);
    tasks_.push_back(std::move(task));
    return !is_step_scheduled_;
  }
  // Every step calls this. With `is_step_scheduled`, it commits the caller to another step.
  [[nodiscard]] std::vector<Task> take_events(bool is_step_scheduled) {
    const std::scoped_lock lock(mutex_);
    is_step_scheduled_ = is_step_scheduled;
    return std::exchange(tasks_, {});
  }

 private:
  std::mutex mutex_;
  std::vector<Task> tasks_;
  bool is_step_scheduled_ = false;
};

// The thread that the parts of a replica run on.
struct ProtocolThread {
  // When the current event or step began.
  MonotonicTime current_time;
  // Thread-safe. Runs the task as an event of the replica: the clock is read before it, and all
  // parts act on the new state after it.
  absl::AnyInvocable<void(Task) const> post_event;
  absl::AnyInvocable<void(absl::Status) const> stop_replica;
  mutable DeferredEvents deferred_events;

  // Thread-safe. Runs the task at the start of a step. Under load, it does not wake the thread.
  void post_deferrable_event(Task task) const {
    if (deferred_events.add_event(std::move(task))) {
      post_event([] {});
    }
  }

  // Runs `work` on `executor`, then `complete` with its result as an event.
  template <typename Work, typename Complete>
  void run_async(Executor& executor, Work work, Complete complete) const {
    executor.post([this, work = std::move(work), complete = std::move(complete)]() mutable {
      post_event([result = work(), complete = std::move(complete)]() mutable {
        complete(std::move(result));
      });
    });
  }
};

}  // namespace quorate

#pragma once

#include <utility>

#include <absl/functional/any_invocable.h>
#include <absl/status/status.h>

#include "common/executor.h"

namespace quorate {

using TimedTask = absl::AnyInvocable<void(MonotonicTime)>;

// The thread that the parts of a replica run on.
struct ProtocolThread {
  // When the current event or step began.
  MonotonicTime current_time;
  // Thread-safe. Runs the task as an event of the replica: the clock is read before it, and all
  // parts act on the new state after it.
  absl::AnyInvocable<void(Task) const> post_event;
  absl::AnyInvocable<void(absl::Status) const> stop_replica;
  // Like post_event, but under load the task may wait a fraction of a batch interval for another
  // event. It receives the time of this call.
  absl::AnyInvocable<void(TimedTask) const> post_deferrable_event = [this](TimedTask task) {
    post_event([this, task = std::move(task)]() mutable { task(current_time); });
  };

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

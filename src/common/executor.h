#pragma once

#include <absl/functional/any_invocable.h>

#include "common/time.h"

namespace quorate {

using Task = absl::AnyInvocable<void()>;

// Runs tasks one at a time, in posting order, never inside the posting call. Thread-safe.
// A burst of posts costs at most one thread wake-up. Tasks pending at shutdown are destroyed.
class Executor {
 public:
  virtual ~Executor() = default;
  virtual void post(Task task) = 0;
  virtual void post_after(Duration delay, Task task) = 0;
  // Like post_after(), but it may discard the task of the previous call, and rounds no delay up.
  // Precondition: called by a task of this executor.
  virtual void replace_timer(Duration delay, Task task) { post_after(delay, std::move(task)); }
};

}  // namespace quorate

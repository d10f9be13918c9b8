#pragma once

#include <mutex>
#include <utility>
#include <vector>

#include "common/executor.h"

namespace quorate {

// Events that wait for the protocol thread's next step. While one is due soon anyway, they cost no
// wake-up. Thread-safe.
class DeferredEvents {
 public:
  // Returns true if the caller must cause a step.
  [[nodiscard]] bool add_event(Task task) {
    const std::scoped_lock lock(mutex_);
    tasks_.push_back(std::move(task));
    return !std::exchange(is_step_due_, true);
  }
  // Every step begins with this call and ends with the next.
  [[nodiscard]] std::vector<Task> begin_step() {
    const std::scoped_lock lock(mutex_);
    is_step_due_ = true;
    return std::exchange(tasks_, {});
  }
  // Returns true if the caller must cause a step.
  [[nodiscard]] bool finish_step(bool is_next_step_due_soon) {
    const std::scoped_lock lock(mutex_);
    is_step_due_ = is_next_step_due_soon || !tasks_.empty();
    return !is_next_step_due_soon && !tasks_.empty();
  }

 private:
  std::mutex mutex_;
  std::vector<Task> tasks_;
  bool is_step_due_ = false;
};

}  // namespace quorate

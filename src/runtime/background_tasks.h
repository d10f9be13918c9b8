#pragma once

// The process's threads for bulk work. They have a lower priority than those that commit. See
// journal/parallel-scans.md.

#include <cstddef>
#include <cstdint>
#include <exception>
#include <functional>
#include <memory>

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

namespace quorate {

// Only the first call has an effect. Without one, the first use starts four threads.
void start_background_threads(std::size_t thread_count);
[[nodiscard]] std::size_t get_background_thread_count();

struct TaskCancelledError : std::exception {
  [[nodiscard]] const char* what() const noexcept override { return "the task was cancelled"; }
};

// A sequence of tasks that run concurrently, and whose results their owner takes in order. A lane
// is a fiber on a background thread that runs one task after another, so a task that waits for a
// OneShotEvent or reads through a Transaction leaves its thread to other lanes. Only the methods
// marked so are thread-safe.
class BackgroundTasks {
 public:
  // No two tasks with one lane_index run at once, and they start in the order of submission.
  using Function = absl::AnyInvocable<void(std::size_t lane_index)>;

  // The lanes share at most max_thread_count threads. Precondition: both are positive.
  explicit BackgroundTasks(std::size_t lane_count, std::size_t max_thread_count = SIZE_MAX);
  // Cancels the tasks, and waits for those that have started.
  ~BackgroundTasks();
  BackgroundTasks(const BackgroundTasks&) = delete;
  BackgroundTasks& operator=(const BackgroundTasks&) = delete;

  void submit_task(Function function);
  // The tasks that have been submitted and not yet waited for.
  [[nodiscard]] std::size_t get_pending_count() const;
  // Suspends the fiber, or blocks the thread, and rethrows the task's exception. What the task has
  // allocated counts as the caller's from now on. `check_interrupts` may be empty; it is called at
  // least once and every 10 ms, and may throw. Precondition: get_pending_count() > 0.
  void wait_for_oldest_task(const std::function<void()>& check_interrupts);

  // For tasks to call every few microseconds; thread-safe. Lets other lanes of the thread run, and
  // throws TaskCancelledError if is_cancelled().
  void check_cancellation() const;
  // Thread-safe. True once the destructor has begun, or after cancel_tasks().
  [[nodiscard]] bool is_cancelled() const;
  void cancel_tasks();

 private:
  struct State;

  std::shared_ptr<State> state_;
};

// Calls `task` once for each index below task_count, on `lane_count` lanes, and waits. The first
// exception cancels the other tasks, and is rethrown.
void run_background_tasks(
    std::size_t task_count, std::size_t lane_count,
    absl::FunctionRef<void(std::size_t task_index, const BackgroundTasks& tasks)> task,
    const std::function<void()>& check_interrupts, std::size_t max_thread_count = SIZE_MAX);

}  // namespace quorate

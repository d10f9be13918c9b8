#include "runtime/background_tasks.h"

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <deque>
#include <mutex>
#include <utility>
#include <vector>

#include "common/thread_priority.h"
#include "runtime/epoll_loop.h"
#include "runtime/fiber.h"
#include "runtime/one_shot_event.h"
#include "runtime/thread_allocations.h"

namespace quorate {
namespace {

// Below merges, whose debt slows writes.
constexpr int background_niceness = 10;
constexpr std::size_t default_thread_count = 4;
constexpr Duration poll_interval = std::chrono::milliseconds(10);

struct BackgroundThread {
  BackgroundThread() {
    loop.post([] { lower_thread_priority(background_niceness); });
  }

  EpollLoop loop{"background"};
  // The BackgroundTasks objects that have chosen this thread.
  std::atomic<std::size_t> user_count = 0;
};

// Never destroyed, so that no lane outlives its loop at the process's exit.
std::vector<BackgroundThread>& get_threads(std::size_t thread_count = default_thread_count) {
  static auto* const threads = new std::vector<BackgroundThread>(thread_count);
#if __has_feature(address_sanitizer)
  // LeakSanitizer cannot scan the stack of a thread that is still running a fiber at the exit.
  [[maybe_unused]] static const int registration_result = std::atexit([] {
    for (BackgroundThread& thread : *threads) {
      thread.loop.stop();
    }
  });
#endif
  return *threads;
}

struct PendingTask {
  BackgroundTasks::Function function;
  std::exception_ptr exception;
  std::int64_t allocated_size = 0;
  OneShotEvent completion;
};

}  // namespace

struct BackgroundTasks::State {
  // Null if there is none, which ends the lane.
  PendingTask* take_queued_task(std::size_t lane_index) {
    const std::lock_guard lock(mutex);
    if (queued_tasks.empty()) {
      is_lane_running[lane_index] = false;
      return nullptr;
    }
    PendingTask* task = queued_tasks.front();
    queued_tasks.pop_front();
    return task;
  }

  void run_lane(std::size_t lane_index) {
    while (PendingTask* task = take_queued_task(lane_index)) {
      const std::int64_t initial_size = get_fiber_allocated_size();
      try {
        task->function(lane_index);
      } catch (...) {
        task->exception = std::current_exception();
      }
      task->allocated_size = get_fiber_allocated_size() - initial_size;
      task->completion.signal();
      check_time_slice();
    }
  }

  // Precondition: every lower lane has had a thread.
  BackgroundThread& choose_thread(std::size_t lane_index) {
    if (lane_index == threads.size() && lane_index < max_thread_count) {
      threads.push_back(&*std::ranges::min_element(get_threads(), {}, [&](auto& thread) {
        return std::pair(std::ranges::count(threads, &thread), thread.user_count.load());
      }));
      ++threads.back()->user_count;
    }
    return *threads[lane_index % max_thread_count];
  }

  // Only the owner uses these three.
  std::size_t max_thread_count = 0;
  std::vector<BackgroundThread*> threads;
  std::deque<PendingTask> pending_tasks;

  std::atomic<bool> is_cancelled = false;
  std::mutex mutex;
  // The last of pending_tasks, which have not started.
  std::deque<PendingTask*> queued_tasks;
  std::vector<bool> is_lane_running;
};

void start_background_threads(std::size_t thread_count) {
  get_threads(thread_count);
}

std::size_t get_background_thread_count() {
  return get_threads().size();
}

BackgroundTasks::BackgroundTasks(std::size_t lane_count, std::size_t max_thread_count)
    : state_(std::make_shared<State>()) {
  state_->max_thread_count = std::min(max_thread_count, get_background_thread_count());
  state_->is_lane_running.resize(lane_count);
}

BackgroundTasks::~BackgroundTasks() {
  State& state = *state_;
  state.is_cancelled = true;
  std::unique_lock lock(state.mutex);
  const std::size_t started_count = state.pending_tasks.size() - state.queued_tasks.size();
  state.queued_tasks.clear();
  lock.unlock();
  for (std::size_t index = 0; index < started_count; ++index) {
    state.pending_tasks[index].completion.wait();
  }
  for (const PendingTask& task : state.pending_tasks) {
    add_thread_allocated_size(task.allocated_size);
  }
  state.pending_tasks.clear();
  for (BackgroundThread* thread : state.threads) {
    --thread->user_count;
  }
}

void BackgroundTasks::submit_task(Function function) {
  State& state = *state_;
  PendingTask& task = state.pending_tasks.emplace_back();
  task.function = std::move(function);
  std::unique_lock lock(state.mutex);
  state.queued_tasks.push_back(&task);
  const auto idle_lane =
      std::find(state.is_lane_running.begin(), state.is_lane_running.end(), false);
  if (idle_lane == state.is_lane_running.end()) {
    return;
  }
  *idle_lane = true;
  const auto lane_index = static_cast<std::size_t>(idle_lane - state.is_lane_running.begin());
  lock.unlock();
  spawn_fiber(state.choose_thread(lane_index).loop,
              [shared_state = state_, lane_index] { shared_state->run_lane(lane_index); });
}

std::size_t BackgroundTasks::get_pending_count() const {
  return state_->pending_tasks.size();
}

void BackgroundTasks::wait_for_oldest_task(const std::function<void()>& check_interrupts) {
  PendingTask& task = state_->pending_tasks.front();
  do {
    if (check_interrupts) {
      check_interrupts();
    }
  } while (!task.completion.is_signaled() && !task.completion.wait_for(poll_interval));
  add_thread_allocated_size(task.allocated_size);
  const std::exception_ptr exception = task.exception;
  state_->pending_tasks.pop_front();
  if (exception) {
    std::rethrow_exception(exception);
  }
}

void BackgroundTasks::check_cancellation() const {
  check_time_slice();
  if (is_cancelled()) {
    throw TaskCancelledError();
  }
}

bool BackgroundTasks::is_cancelled() const {
  return state_->is_cancelled;
}

void BackgroundTasks::cancel_tasks() {
  state_->is_cancelled = true;
}

void run_background_tasks(
    std::size_t task_count, std::size_t lane_count,
    absl::FunctionRef<void(std::size_t task_index, const BackgroundTasks& tasks)> task,
    const std::function<void()>& check_interrupts, std::size_t max_thread_count) {
  std::atomic<bool> has_failed = false;
  std::exception_ptr first_exception;
  BackgroundTasks tasks(lane_count, max_thread_count);
  for (std::size_t index = 0; index < task_count; ++index) {
    tasks.submit_task([&, index](std::size_t) {
      try {
        tasks.check_cancellation();
        task(index, tasks);
      } catch (...) {
        if (!has_failed.exchange(true)) {
          first_exception = std::current_exception();
        }
        tasks.cancel_tasks();
      }
    });
  }
  while (tasks.get_pending_count() > 0) {
    tasks.wait_for_oldest_task(check_interrupts);
  }
  if (first_exception) {
    std::rethrow_exception(first_exception);
  }
}

}  // namespace quorate

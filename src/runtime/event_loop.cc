#include "runtime/event_loop.h"

#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "runtime/io_context.h"
#include "runtime/thread_name.h"

namespace quorate {

struct EventLoop::State {
  void run_pending_tasks() {
    {
      const std::lock_guard lock(mutex);
      running_tasks.swap(pending_tasks);
    }
    for (Task& task : running_tasks) {
      std::exchange(task, nullptr)();
    }
    running_tasks.clear();
  }

  // Declared first so that tasks which own sockets or timers are destroyed before it.
  boost::asio::io_context io_context{1};
  std::mutex mutex;
  // Non-empty exactly while one call of run_pending_tasks() is queued in io_context.
  std::vector<Task> pending_tasks;
  std::vector<Task> running_tasks;
  std::thread thread;
};

EventLoop::EventLoop(std::string thread_name) : state_(std::make_unique<State>()) {
  state_->thread = std::thread([state = state_.get(), name = std::move(thread_name)] {
    set_thread_name(name);
    const auto work_guard = boost::asio::make_work_guard(state->io_context);
    state->io_context.run();
  });
}

EventLoop::~EventLoop() {
  stop();
  // A task's destructor may post another task.
  while (!state_->pending_tasks.empty()) {
    std::exchange(state_->pending_tasks, {}).clear();
  }
}

void EventLoop::post(Task task) {
  State& state = *state_;
  // Held throughout, because the loop may be destroyed as soon as the task has run.
  const std::lock_guard lock(state.mutex);
  state.pending_tasks.push_back(std::move(task));
  if (state.pending_tasks.size() == 1) {
    boost::asio::post(state.io_context, [&state] { state.run_pending_tasks(); });
  }
}

void EventLoop::post_after(Duration delay, Task task) {
  auto timer = std::make_unique<boost::asio::steady_timer>(state_->io_context, delay);
  boost::asio::steady_timer& started_timer = *timer;
  started_timer.async_wait([timer = std::move(timer), task = std::move(task)](
                               const boost::system::error_code& error) mutable {
    if (!error) {
      task();
    }
  });
}

void EventLoop::stop() {
  if (state_->thread.joinable()) {
    state_->io_context.stop();
    state_->thread.join();
  }
}

bool EventLoop::is_current_thread() const {
  return state_->io_context.get_executor().running_in_this_thread();
}

boost::asio::io_context& get_io_context(EventLoop& loop) {
  return loop.get_state().io_context;
}

}  // namespace quorate

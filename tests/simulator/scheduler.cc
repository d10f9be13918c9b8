#include "scheduler.h"

#include "violation.h"

namespace quorate::simulation {

void Scheduler::schedule(Duration delay, Task task) {
  std::size_t task_index = tasks_.size();
  if (free_task_indexes_.empty()) {
    tasks_.push_back(std::move(task));
  } else {
    task_index = free_task_indexes_.back();
    free_task_indexes_.pop_back();
    tasks_[task_index] = std::move(task);
  }
  events_.push({time_ + std::max(delay, Duration(0)), next_order_++, task_index});
}

void Scheduler::run_for(Duration duration) {
  constexpr std::uint64_t max_event_count = 20'000'000;
  const Duration end_time = time_ + duration;
  while (!events_.empty() && events_.top().time <= end_time) {
    const Event event = events_.top();
    events_.pop();
    time_ = event.time;
    add_to_fingerprint(event.time.count());
    Task task = std::move(tasks_[event.task_index]);
    free_task_indexes_.push_back(event.task_index);
    task();
    current_node_ = {};
    ++event_count_;
    QUORATE_EXPECT(event_count_ < max_event_count, "progress", "more than {} events",
                   max_event_count);
  }
  time_ = end_time;
}

void SimulatedExecutor::post(Task task) {
  if (const Duration delay = scheduler_.get_blocked_duration(); delay > Duration(0)) {
    post_after(delay, std::move(task));
  } else if (!is_stopped_) {
    tasks_.push_back(std::move(task));
    schedule_next_task();
  }
}

void SimulatedExecutor::post_after(Duration delay, Task task) {
  scheduler_.schedule(delay, [self = shared_from_this(), task = std::move(task)]() mutable {
    self->dispatch(std::move(task));
  });
}

void SimulatedExecutor::dispatch(Task task) {
  if (is_stopped_ || is_blocked_ || !tasks_.empty() || scheduler_.get_time() < idle_time_) {
    post(std::move(task));
    return;
  }
  run_task(task);
}

void SimulatedExecutor::run_task(Task& task) {
  scheduler_.set_current_node(node_name_);
  if (sync_duration_ == Duration(0)) {
    task();
    return;
  }
  const std::function<Duration()> meter = [this, start_count = count_syncs_()] {
    return sync_duration_ * static_cast<Duration::rep>(count_syncs_() - start_count);
  };
  scheduler_.set_blocking_meter(&meter);
  task();
  scheduler_.set_blocking_meter(nullptr);
  idle_time_ = scheduler_.get_time() + meter();
}

void SimulatedExecutor::set_blocked(bool is_blocked) {
  is_blocked_ = is_blocked;
  schedule_next_task();
}

void SimulatedExecutor::stop() {
  is_stopped_ = true;
  tasks_.clear();
}

void SimulatedExecutor::schedule_next_task() {
  if (!is_scheduled_ && !is_blocked_ && !tasks_.empty()) {
    is_scheduled_ = true;
    scheduler_.schedule(std::max(latency_.draw_latency(scheduler_.get_random()),
                                 idle_time_ - scheduler_.get_time()),
                        [self = shared_from_this()] { self->run_next_task(); });
  }
}

void SimulatedExecutor::run_next_task() {
  // Half of the backlog per step, so that a slow thread catches up.
  for (std::size_t count = (tasks_.size() + 1) / 2;
       count > 0 && !is_blocked_ && !tasks_.empty() && scheduler_.get_time() >= idle_time_;
       --count) {
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    run_task(task);
  }
  is_scheduled_ = false;
  schedule_next_task();
}

}  // namespace quorate::simulation

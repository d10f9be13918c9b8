#include "runtime/epoll_loop.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include "common/assert.h"
#include "common/prefetch.h"
#include "runtime/fiber.h"
#include "runtime/thread_name.h"

namespace quorate {
namespace {

// Shorter computations overtake a queued slice for at most this long.
constexpr Duration max_overtaking_duration = std::chrono::milliseconds(10);
// A saturated loop spends this many times longer on events and tasks than on long computations.
constexpr int short_work_weight = 8;
// Smaller turns would gain less than the switches between their fibers cost.
constexpr std::size_t min_staged_work_count = 8;
constexpr std::size_t stage_batch_size = 16;
constexpr std::size_t prefetched_handler_size = 128;

thread_local EpollLoop* current_loop = nullptr;

}  // namespace

EpollLoop::EpollLoop(std::string thread_name)
    : epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      wake_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  // Edge-triggered: every write is reported, so the counter is never read.
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
  QUORATE_ASSERT(epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, wake_descriptor_, &event) == 0,
                 "cannot create the event loop of thread_name={}: errno={}", thread_name, errno);
  thread_ = std::thread([this, name = std::move(thread_name)] {
    set_thread_name(name);
    current_loop = this;
    run_loop();
  });
}

EpollLoop::~EpollLoop() {
  stop();
  long_tasks_.clear();
  timer_task_ = nullptr;
  // A task's destructor may post another task.
  while (!pending_tasks_.empty() || !delayed_tasks_.empty()) {
    std::exchange(pending_tasks_, {}).clear();
    std::exchange(delayed_tasks_, {}).clear();
  }
  while (waker_count_ > 0) {
    std::this_thread::yield();
  }
  close(wake_descriptor_);
  close(epoll_descriptor_);
}

void EpollLoop::post(Task task) {
  std::unique_lock lock(mutex_);
  pending_tasks_.push_back(std::move(task));
  wake_and_unlock(lock);
}

void EpollLoop::post_after(Duration delay, Task task) {
  const MonotonicTime deadline = SystemClock().get_monotonic_time() + delay;
  std::unique_lock lock(mutex_);
  const auto position = delayed_tasks_.emplace(deadline, std::move(task));
  if (position == delayed_tasks_.begin()) {
    wake_and_unlock(lock);
  }
}

void EpollLoop::replace_timer(Duration delay, Task task) {
  timer_deadline_ = SystemClock().get_monotonic_time() + delay;
  timer_task_ = std::move(task);
}

void EpollLoop::post_long_task(Duration run_time, Task task) {
  long_tasks_.emplace(
      SystemClock().get_monotonic_time() + std::min(run_time, max_overtaking_duration),
      std::move(task));
}

void EpollLoop::post_at_turn_end(Task task) {
  turn_end_tasks_.push_back(std::move(task));
}

void EpollLoop::set_min_wake_interval(Duration interval, MonotonicTime end_time) {
  min_wake_interval_ = interval;
  wake_interval_end_time_ = end_time;
}

bool EpollLoop::watch_descriptor(int descriptor, std::uint32_t events,
                                 DescriptorHandler& handler) const {
  epoll_event event{.events = events, .data = {.ptr = &handler}};
  return epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, descriptor, &event) == 0;
}

void EpollLoop::unwatch_descriptor(int descriptor) const {
  epoll_ctl(epoll_descriptor_, EPOLL_CTL_DEL, descriptor, nullptr);
}

void EpollLoop::stop() {
  if (!thread_.joinable()) {
    return;
  }
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  wake_and_unlock(lock);
  thread_.join();
}

bool EpollLoop::is_current_thread() const {
  return current_loop == this;
}

EpollLoop* EpollLoop::get_current() {
  return current_loop;
}

void EpollLoop::wake_and_unlock(std::unique_lock<std::mutex>& lock) {
  if (!std::exchange(is_waiting_, false)) {
    lock.unlock();
    return;
  }
  ++waker_count_;
  lock.unlock();
  eventfd_write(wake_descriptor_, 1);
  --waker_count_;
}

// Returns true if the loop has a minimum wake interval and had no work. No post() ends this sleep,
// because is_waiting_ is false.
bool EpollLoop::sleep_for_wake_interval() {
  if (min_wake_interval_ == Duration::zero() || !long_tasks_.empty()) {
    return false;
  }
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  if (current_time >= wake_interval_end_time_) {
    min_wake_interval_ = Duration::zero();
    return false;
  }
  if (const std::lock_guard lock(mutex_); is_stopping_ || !pending_tasks_.empty()) {
    return false;
  }
  std::this_thread::sleep_for(last_wake_time_ + min_wake_interval_ - current_time);
  return true;
}

// Returns the timeout for epoll_wait() in milliseconds.
int EpollLoop::prepare_wait() {
  const std::lock_guard lock(mutex_);
  if (is_stopping_ || !pending_tasks_.empty() || !long_tasks_.empty()) {
    return 0;
  }
  is_waiting_ = true;
  if (delayed_tasks_.empty()) {
    return -1;
  }
  const auto delay = std::chrono::ceil<std::chrono::milliseconds>(
      delayed_tasks_.begin()->first - SystemClock().get_monotonic_time());
  return static_cast<int>(std::clamp<std::int64_t>(delay.count(), 0, 3'600'000));
}

int EpollLoop::wait_for_events(std::span<epoll_event> events) {
  const int timeout_ms = prepare_wait();
  const auto capacity = static_cast<int>(events.size());
  if (timer_task_ && timeout_ms != 0) {
    const Duration delay =
        std::max(timer_deadline_ - SystemClock().get_monotonic_time(), Duration::zero());
    if (timeout_ms < 0 || delay < std::chrono::milliseconds(timeout_ms)) {
      const timespec timeout{.tv_sec = delay.count() / 1'000'000,
                             .tv_nsec = delay.count() % 1'000'000 * 1000};
      // epoll_pwait2() would need Linux 5.11.
      pollfd descriptor{.fd = epoll_descriptor_, .events = POLLIN};
      return ppoll(&descriptor, 1, &timeout, nullptr) > 0
                 ? epoll_wait(epoll_descriptor_, events.data(), capacity, 0)
                 : 0;
    }
  }
  return epoll_wait(epoll_descriptor_, events.data(), capacity, timeout_ms);
}

// Returns false once the loop is stopping.
bool EpollLoop::take_ready_tasks(std::vector<Task>& tasks) {
  const std::lock_guard lock(mutex_);
  is_waiting_ = false;
  if (is_stopping_) {
    return false;
  }
  tasks.swap(pending_tasks_);
  if (timer_task_ && timer_deadline_ <= SystemClock().get_monotonic_time()) {
    tasks.push_back(std::exchange(timer_task_, nullptr));
  }
  if (!delayed_tasks_.empty()) {
    const MonotonicTime current_time = SystemClock().get_monotonic_time();
    while (!delayed_tasks_.empty() && delayed_tasks_.begin()->first <= current_time) {
      tasks.push_back(std::move(delayed_tasks_.extract(delayed_tasks_.begin()).mapped()));
    }
  }
  return true;
}

// Runs at least one. Precondition: !long_tasks_.empty().
void EpollLoop::run_long_tasks(Duration min_duration) {
  const MonotonicTime end_time = SystemClock().get_monotonic_time() + min_duration;
  do {
    long_tasks_.extract(long_tasks_.begin()).mapped()();
  } while (!long_tasks_.empty() && SystemClock().get_monotonic_time() < end_time);
}

void EpollLoop::wait_for_stage(TurnStage stage) {
  const auto stage_index = static_cast<std::size_t>(stage);
  if (current_loop != nullptr && stage_index >= current_loop->next_stage_index_ &&
      get_current_fiber() != nullptr) {
    current_loop->stage_queues_[stage_index].push_back(get_current_fiber());
    suspend_fiber();
  }
}

void EpollLoop::run_stages() {
  while (next_stage_index_ < stage_queues_.size()) {
    std::vector<Fiber*>& fibers = stage_queues_[next_stage_index_++];
    for (Fiber* fiber : fibers) {
      resume_fiber(*fiber);
    }
    fibers.clear();
  }
}

void EpollLoop::run_turn_end_tasks() {
  // NOLINTNEXTLINE(modernize-loop-convert): a task may append another.
  for (std::size_t index = 0; index < turn_end_tasks_.size(); ++index) {
    std::exchange(turn_end_tasks_[index], nullptr)();
  }
  turn_end_tasks_.clear();
}

void EpollLoop::run_loop() {
  std::array<epoll_event, 128> events{};
  std::vector<Task> tasks;
  while (true) {
    const bool was_idle = sleep_for_wake_interval();
    const int event_count = wait_for_events(events);
    // Their misses overlap with each other, and with the work until each one's call.
    for (int index = 0; index < event_count; ++index) {
      prefetch_bytes(events[index].data.ptr, prefetched_handler_size);
    }
    if (was_idle) {
      last_wake_time_ = SystemClock().get_monotonic_time();
    }
    if (!take_ready_tasks(tasks)) {
      return;
    }
    const bool has_long_tasks = !long_tasks_.empty();
    const auto start_time = has_long_tasks ? SystemClock().get_monotonic_time() : MonotonicTime();
    const auto handler_count = static_cast<std::size_t>(std::max(event_count, 0));
    const std::size_t work_count = handler_count + tasks.size();
    // Handlers run first: a task may destroy a handler that has an event in this array.
    for (std::size_t index = 0; index < work_count;) {
      next_stage_index_ = work_count >= min_staged_work_count ? 0 : stage_queues_.size();
      for (const std::size_t end = std::min(index + stage_batch_size, work_count); index < end;
           ++index) {
        if (index >= handler_count) {
          std::exchange(tasks[index - handler_count], nullptr)();
        } else if (auto* handler = static_cast<DescriptorHandler*>(events[index].data.ptr)) {
          handler->handle_events(events[index].events);
        }
      }
      run_stages();
    }
    tasks.clear();
    if (has_long_tasks) {
      run_long_tasks((SystemClock().get_monotonic_time() - start_time) / short_work_weight);
    }
    run_turn_end_tasks();
  }
}

}  // namespace quorate
